package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.knownbugs.KnownBug;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each test asserts what should happen. */
class OpenKafkaBugsTest extends SourceFixture {
    @Test
    @KnownBug(fails = "links that the cluster counts")
    void linksCountOnceAfterTheOffsetsAreReset() throws Exception {
        produce(0, 0, 10, 0);
        readUpTo(10);
        assertThat(cluster.accepted()).isEqualTo(ids(10));

        commit(0, "");
        readUpTo(10);

        assertThat(cluster.accepted()).as("links that the cluster counts").isEqualTo(ids(10));
    }

    @Test
    @KnownBug(fails = "links that the cluster counts")
    void anUnfinishedBatchCountsOnceAfterAllSourcesWereDownForHours() throws Exception {
        produce(0, 0, 1, 0);
        leaveUnfinished(1);
        cluster.clockLeadMillis = Duration.ofHours(2).toMillis();
        cluster.forgetKeys();

        readUpTo(1);

        assertThat(cluster.accepted()).as("links that the cluster counts").isEqualTo(ids(1));
    }

    @Test
    @KnownBug(fails = "the time that the partition has reached")
    void aLongRunFromAFastClockDoesNotMoveItsPartitionPastTheLinksBehindIt() {
        RecentTimes recent = new RecentTimes();
        assertThat(recent.add(run(5))).hasValue(5);

        long reached = LongStream.of(900, 6)
                .flatMap(time -> recent.add(run(time)).stream())
                .max()
                .orElse(5);

        assertThat(reached).as("the time that the partition has reached").isLessThanOrEqualTo(6);
    }

    private static long[] run(long time) {
        return LongStream.generate(() -> time).limit(RecentTimes.WITNESSES).toArray();
    }
}
