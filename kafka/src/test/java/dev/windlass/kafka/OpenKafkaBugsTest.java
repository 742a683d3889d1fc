package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.knownbugs.KnownBug;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each test asserts what should happen. */
class OpenKafkaBugsTest {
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
