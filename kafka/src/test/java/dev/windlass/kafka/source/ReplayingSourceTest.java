package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.server.backup.SavedTurns;
import java.time.Duration;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.junit.jupiter.api.Test;

/** In a restored cluster a source must only send marks. The model cluster refuses a watermark from it, which would stop the source. */
class ReplayingSourceTest extends SourceFixture {
    @Test
    void aSourceLeavesTheClosingToTheCluster() throws Exception {
        cluster.restore(0, SavedTurns.NONE);
        cluster.awaitsSenders = true;
        cluster.windowOfOthers = 3;
        produce(0, 0, 2, 5_500);

        start(Duration.ZERO, NEVER);
        await(() -> cluster.latestMarkedWindow() == 5);
        assertThat(cluster.firstOpenWindow()).isOne();

        cluster.awaitsSenders = false;
        assertThat(cluster.firstOpenWindow()).isEqualTo(3);
        assertThat(cluster.accepted()).isEqualTo(ids(2));
    }

    @Test
    void aGroupOfHistoryEndsOnceItHasNoMoreAndComesBackForNewRecords() throws Exception {
        cluster.restore(0, SavedTurns.NONE);
        produce(0, 0, 2, 5_500);

        start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() == 2 && !cluster.isHeld() && cluster.firstOpenWindow() >= 5);
        assertThat(cluster.firstOpenWindow()).isEqualTo(5);

        produce(0, 2, 4, 7_500);
        await(() -> cluster.firstOpenWindow() > 5);
        assertThat(cluster.firstOpenWindow()).isEqualTo(7);
        assertThat(cluster.accepted()).isEqualTo(ids(4));
    }

    @Test
    void aGroupOfALiveClusterMovesItsMarkToThePresentOnceItHasNoMore() throws Exception {
        long present = System.currentTimeMillis() / ModelCluster.WINDOW_MILLIS;
        cluster.restore(0, SavedTurns.NONE.ofLiveCluster());
        produce(0, 0, 2, 5_500);

        start(Duration.ZERO, NEVER);

        await(() -> cluster.latestMarkedWindow() >= present && !cluster.caughtUp.isEmpty());
        assertThat(cluster.accepted()).isEqualTo(ids(2));
    }

    @Test
    void noPartitionIsGivenUpWhateverTheLongestHoldAndThoughTheClusterGoesLive() throws Exception {
        cluster.restore(0, SavedTurns.NONE.ofLiveCluster());
        try (KafkaProducer<String, String> stuck = openTransactionWith(link(4, 1_500))) {
            produce(0, 0, 2, 5_500);
            start(Duration.ZERO, /* maxHold= */ Duration.ZERO);
            await(() -> cluster.accepted().size() == 2);

            cluster.useWallClock();
            produce(0, 2, 4, 6_500);
            await(() -> committedOffsets() == 4);
            assertThat(cluster.caughtUp).isEmpty();
            stuck.commitTransaction();
        }

        await(() -> !cluster.caughtUp.isEmpty());
        assertThat(cluster.accepted()).isEqualTo(ids(5));
    }

    /** The cluster's clock is set back to the links' times, so that an idle group's mark stays before the later ones. */
    @Test
    void anotherGroupOfTheTopicHoldsItsWindowsOnceItsIdleSourceHasStopped() throws Exception {
        cluster.clockLeadMillis = 1_500 - System.currentTimeMillis();
        cluster.restore(0, SavedTurns.NONE.ofLiveCluster());
        produce(0, 0, 2, 1_500);
        Running idle = start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() == 2 && !cluster.caughtUp.isEmpty());
        idle.stop();
        long stoppedAt = cluster.firstOpenWindow();
        cluster.clockLeadMillis = 0;
        produce(0, 2, 4, (stoppedAt + 1) * ModelCluster.WINDOW_MILLIS);
        produce(0, 4, 6, (stoppedAt + 4) * ModelCluster.WINDOW_MILLIS);
        group = topic + "-devices";
        start(Duration.ZERO, NEVER);
        await(() -> cluster.latestMarkedWindow() > stoppedAt + 4);
        assertThat(cluster.firstOpenWindow()).isEqualTo(stoppedAt);

        group = topic;
        start(Duration.ZERO, NEVER);

        await(() -> committedOffsets() == 6 && cluster.firstOpenWindow() > stoppedAt + 4);
        assertThat(cluster.accepted())
                .filteredOn(id -> Integer.parseInt(id) >= 2)
                .hasSize(8);
    }

    /** A mark never moves back. If a wrong reset of the offsets had advanced it, a later correct reset would come too late. */
    @Test
    void aSourceThatStopsAtAWrongResetHasNotMovedItsMark() throws Exception {
        produce(0, 0, 2, 1_000);
        cluster.restore(0, SavedTurns.NONE.ofLiveCluster());
        commit(2, "");

        assertThatItStops(start(Duration.ZERO, Duration.ZERO)).hasMessageContaining("lacks records from offset 0");

        assertThat(cluster.isHeld()).isTrue();
        assertThat(cluster.firstOpenWindow()).isOne();
    }
}
