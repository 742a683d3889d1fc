package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A history stands in window 5, and leaps to window 900. The links for window 6 behind that are refused at first, so they stay undelivered. */
class FastClockTest extends SourceFixture {
    private static final int RUN = 4 * Batch.SAFE_LINKS;

    private int links;

    @Test
    void aRunFromAFastClockMakesNoneOfTheFewLinksBehindItLate() throws Exception {
        append(RUN, 5_000);
        append(RUN, 900_000);
        append(20, 6_000);
        append(RUN, 901_000);

        assertThatWindowSixWaitsForItsLinks(RUN + RUN / 2);
    }

    @Test
    void aRunThatIsLongerThanWhatIsAlwaysReadMakesNothingLate() throws Exception {
        append(RUN, 5_000);
        append(3 * Sequel.NEAR_OFFSETS, 900_000);
        append(Sequel.NEAR_OFFSETS, 6_000);

        assertThatWindowSixWaitsForItsLinks(3 * Sequel.NEAR_OFFSETS);
    }

    @Test
    void aRunAtTheStartOfAPartitionMakesNothingLate() throws Exception {
        append(RUN, 900_000);
        append(RUN, 6_000);

        assertThatWindowSixWaitsForItsLinks(RUN / 2);
    }

    @Test
    void aSourceThatTakesOverInTheRunMakesNothingLate() throws Exception {
        append(RUN, 5_000);
        append(RUN, 900_000);
        append(RUN, 900_001);
        append(20, 6_000);
        append(RUN, 901_000);
        cluster.refusesTime = time -> time == 900_001 || time == 6_000;
        Running first = start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() >= RUN + RUN / 2);
        first.stop();

        assertThatWindowSixWaitsForItsLinks(2 * RUN + RUN / 2);
    }

    @Test
    void aRunThatOnlyALookAheadHasSeenMakesNothingLate() throws Exception {
        append(RUN, 5_000);
        readUpTo(RUN);
        append(2 * RUN, 900_000);
        append(20, 6_000);
        cluster.isOutOfMemory = true;

        assertThatWindowSixWaitsForItsLinks(RUN);
    }

    @Test
    void windowsCloseAfterAQuietPeriodThoughAStragglerIsUndelivered() throws Exception {
        append(RUN, 5_000);
        append(RUN, 900_000);
        append(1, 6_000);
        append(RUN, 901_000);
        cluster.refusesTime = time -> time == 6_000;

        start(Duration.ZERO, NEVER);

        await(() -> cluster.firstOpenWindow() > 6);
        assertThat(cluster.firstOpenWindow()).isGreaterThanOrEqualTo(900);
    }

    private void append(int count, long time) {
        produce(0, links, links + count, time);
        links += count;
    }

    private void assertThatWindowSixWaitsForItsLinks(long deliveredFirst) throws Exception {
        cluster.refusesTime = time -> time == 6_000;
        start(Duration.ZERO, NEVER);
        await(() -> committedOffsets() >= deliveredFirst && cluster.firstOpenWindow() >= 6);
        Thread.sleep(1_000);
        assertThat(cluster.firstOpenWindow()).isEqualTo(6);

        cluster.refusesTime = _ -> false;
        cluster.isOutOfMemory = false;
        await(() -> committedOffsets() == links);
        assertThat(cluster.accepted().size()).isEqualTo(links);
    }
}
