package dev.windlass.engine.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Channel;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.engine.Limit;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Network;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class SortingOutboxTest {
    @Test
    void burstsForOnePartitionAreAllPostedAndCounted() {
        Mail mail = new Mail(1 << 30, MemoryAccount.unlimited(), () -> null, _ -> {});
        SortingOutbox outbox = new SortingOutbox(Channel.byAddress("ends", 1), 0, 4, new Mailbox(mail, 0), 16 << 10);

        for (int message = 0; message < 20_000; message++) {
            outbox.send(Keys.address(message / 1_500 % 4, message));
        }

        assertThat(outbox.flush()).isEqualTo(20_000);
        BitSet received = new BitSet();
        for (Mail.Parcel parcel : mail.takeAll(_ -> true)) {
            Rows messages = parcel.contents().get();
            for (int row = 0; row < messages.size(); row++) {
                assertThat(Keys.addressPartition(messages.get(row, 0))).isEqualTo(parcel.partition());
                received.flip(Keys.addressIndex(messages.get(row, 0)));
            }
        }
        assertThat(received.cardinality()).isEqualTo(20_000);
    }

    @Test
    void aHubsMessagesFitInFramesHoweverManyPartitionsThereAre() {
        int partitions = 4_096;
        Mail mail = new Mail(1 << 30, MemoryAccount.unlimited(), () -> null, _ -> {});
        SortingOutbox outbox = new SortingOutbox(
                Channel.byKey("texts", 1),
                0,
                partitions,
                new Mailbox(mail, 0),
                (long) partitions * Limit.PARCEL_BYTES.standard());
        byte[] text = new byte[100_000];

        for (int message = 0; message < 1_100; message++) {
            outbox.send(7);
            outbox.appendBytes(text, 0, text.length);
        }

        assertThat(outbox.flush()).isEqualTo(1_100);
        assertThat(mail.takeAll(_ -> true))
                .allSatisfy(parcel ->
                        assertThat(parcel.contents().get().encodedBytes()).isLessThan(Network.MAX_FRAME_BYTES / 2));
    }
}
