package dev.windlass.engine.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Channel;
import dev.windlass.engine.Limit;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Network;
import org.junit.jupiter.api.Test;

class SortingOutboxTest {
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
