package dev.windlass.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.client.Batch;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A history stands in window 5, and leaps to window 900. The links for window 6 behind that are refused at first, so they stay undelivered. */
class FastClockTest extends SourceFixture {
    private static final int RUN = 4 * Batch.SAFE_LINKS;

    private final CompletableFuture<Void> checkMayEnd = new CompletableFuture<>();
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

    @Test
    void aPartitionSendsNoMoreUntilItsLeapIsChecked() throws Exception {
        try {
            startWithASlowCheck(NEVER);
            Thread.sleep(3_000);
            assertThat(cluster.accepted().size()).isLessThanOrEqualTo((1 + Bookmark.MAX_INTENTS) * Batch.SAFE_LINKS);
        } finally {
            checkMayEnd.complete(null);
        }

        await(() -> committedOffsets() == links);
        assertThat(cluster.accepted().size()).isEqualTo(links);
    }

    @Test
    void theWaitForACheckDoesNotUseUpTheLongestHold() throws Exception {
        try {
            startWithASlowCheck(Duration.ofSeconds(1));
            produce(1, links, links + 2, 950_000);
            await(() -> cluster.accepted().contains(Integer.toString(links + 1)));
            Thread.sleep(3_000);
            assertThat(cluster.firstOpenWindow()).isLessThanOrEqualTo(900);
        } finally {
            checkMayEnd.complete(null);
        }
    }

    /** Returns once the check of the partition's first time has begun. */
    private void startWithASlowCheck(Duration maxHold) throws Exception {
        append(2 * Bookmark.MAX_INTENTS * Batch.SAFE_LINKS, 900_000);
        parser = (value, timestamp) -> {
            if (!checkMayEnd.isDone() && isInCheck()) {
                checkMayEnd.join();
            }
            return parse(value, timestamp);
        };
        start(Duration.ZERO, maxHold);
        await(() -> checkMayEnd.getNumberOfDependents() > 0);
    }

    private static boolean isInCheck() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(Sequel.class.getName())));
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
