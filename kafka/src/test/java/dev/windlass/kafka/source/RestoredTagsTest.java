package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.server.backup.SavedTurns;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** After a restore, a change of a tag gets the window in which it was written. */
class RestoredTagsTest extends SourceFixture {
    /** The backed-up cluster was on the manual clock but followed the present, which its backup does not show. */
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

    @Test
    void norDoesItComeLateThoughTheLinksAreFarAhead() throws Exception {
        restoreWithChanges(SavedTurns.NONE);
        cluster.windowOfOthers = 50;
        cluster.awaitsSenders = false;

        await(() -> cluster.accepted().size() == 4 && cluster.firstOpenWindow() == 50);

        assertThat(cluster.stamps()).containsExactly("+3@3000", "+7@7000", "-3@9000", "+20@20000");
    }

    @Test
    void changesCloseNoWindowOfAHistoryThatMayGoOn() throws Exception {
        restoreWithChanges(SavedTurns.NONE);
        cluster.windowOfOthers = 8;
        cluster.awaitsSenders = false;
        await(() -> cluster.accepted().size() == 2 && cluster.firstOpenWindow() == 8);

        assertThat(cluster.holds()).as("the writers").isEmpty();

        cluster.useWallClock();
        await(() -> cluster.accepted().size() == 4 && !cluster.isHeld());
    }

    @Test
    void afterALiveClusterTheyGetTheirWindowsEvenWithoutLinks() throws Exception {
        restoreWithChanges(SavedTurns.NONE.ofLiveCluster());
        cluster.awaitsSenders = false;

        await(() -> cluster.accepted().size() == 4 && !cluster.isHeld());

        assertThat(cluster.stamps()).containsExactly("+3@3000", "+7@7000", "-3@9000", "+20@20000");
    }

    /** Restores a cluster and starts a source of tag changes. It returns before an admin has confirmed that all senders are there. */
    private void restoreWithChanges(SavedTurns backup) throws Exception {
        tagParser = new ContentsTest.SignedAccounts();
        producer.send(new ProducerRecord<>(topic, 0, 3_500L, null, "+3")).get();
        producer.send(new ProducerRecord<>(topic, 1, 7_000L, null, "+7")).get();
        producer.send(new ProducerRecord<>(topic, 0, 9_999L, null, "-3")).get();
        producer.send(new ProducerRecord<>(topic, 1, 20_000L, null, "+20")).get();
        cluster.awaitsSenders = true;
        cluster.restore(0, backup);
        Running running = start(NEVER, NEVER);
        await(() -> running.source().stats().partitions() == PARTITIONS);
    }
}
