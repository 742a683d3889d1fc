package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.server.backup.SavedTurns;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** After a restore, a change of a tag gets the window in which it was written. */
class RestoredTagsTest extends SourceFixture {
    /** The first cluster's manual clock followed the present, which its backup does not tell. */
    @Test
    void aChangeIsNotDatedBackAfterABackupOfTheManualClock() throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        producer.send(new ProducerRecord<>(topic, 0, 1_000L, null, "+1")).get();
        producer.send(new ProducerRecord<>(topic, 0, 9_000L, null, "+9")).get();
        cluster.restore(0, SavedTurns.NONE);

        start(NEVER, NEVER);
        await(() -> committedOffsets() > 0);

        assertThat(cluster.accepted()).as("the changes in window 1").containsExactly("+1");
    }
}
