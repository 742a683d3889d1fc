package dev.windlass.engine.loop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.engine.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MailTest {
    @Test
    void smallBatchesForOnePartitionAndChannelBecomeFewParcels() {
        Mail mail = new Mail(1 << 30, MemoryAccount.unlimited(), () -> null, _ -> {});
        Random random = new Random(1);
        List<String> sent = new ArrayList<>();
        for (int batch = 0; batch < 3_000; batch++) {
            Rows messages = new Rows(2);
            for (int left = random.nextInt(1, 12); left > 0; left--) {
                messages.add(random.nextLong(), batch);
                messages.appendBytes("abcdefg".getBytes(UTF_8), 0, batch % 3 == 0 ? 0 : random.nextInt(4) * 2);
            }
            int partition = random.nextInt(2);
            int channel = random.nextInt(3);
            list(partition, channel, messages, sent);
            mail.post(partition, channel, messages);
        }

        List<Mail.Parcel> parcels = mail.takeAll(_ -> true);

        List<String> received = new ArrayList<>();
        parcels.forEach(parcel ->
                list(parcel.partition(), parcel.channel(), parcel.contents().get(), received));
        assertThat(received.stream().sorted().toList())
                .isEqualTo(sent.stream().sorted().toList());
        assertThat(parcels).hasSizeBetween(12, 24);
    }

    private static void list(int partition, int channel, Rows messages, List<String> out) {
        for (int row = 0; row < messages.size(); row++) {
            out.add(partition + " " + channel + " " + messages.get(row, 0) + " " + messages.get(row, 1) + " "
                    + new String(messages.copyBytes(row), UTF_8));
        }
    }
}
