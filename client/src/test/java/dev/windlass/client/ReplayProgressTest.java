package dev.windlass.client;

import static dev.windlass.client.ReplayProgress.SETTLING_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cluster's time is the client's own, and its grace is 5 s. */
class ReplayProgressTest {
    private static final Progress.Timing TIMING = new Progress.Timing(0, 1_000, 5_000);
    private static final long HOUR = 3_600_000;

    private long now = 2 * HOUR;
    private final ReplayProgress progress = new ReplayProgress(() -> now);

    @BeforeEach
    void hearOfTheReplay() {
        progress.learn(/* isReplaying= */ true);
    }

    @Test
    void timeAloneDoesNotMakeAProgramCatchUp() {
        begin(now - HOUR).accept(true);
        now += HOUR;

        assertThat(progress.isBehind()).isTrue();
        assertThat(progress.isInterrupted()).isFalse();
    }

    @Test
    void itHasCaughtUpOnceItHasSentOnlyLinksOfThePresentForAWhile() {
        begin(now).accept(true);
        now += SETTLING_MILLIS - 1;
        begin(now - HOUR, now - HOUR, now).accept(true);
        now += SETTLING_MILLIS;
        assertThat(progress.isBehind()).isTrue();

        begin(now - HOUR, now, now).accept(true);
        assertThat(progress.isBehind()).isTrue();
        now += SETTLING_MILLIS;
        assertThat(progress.isBehind()).isFalse();
    }

    @Test
    void anOldBatchOfAnotherThreadKeepsItBehind() {
        Consumer<Boolean> old = begin(now - HOUR);
        begin(now).accept(true);
        now += HOUR;
        progress.noteEnded();
        assertThat(progress.isBehind()).isTrue();
        assertThat(progress.isInterrupted()).isTrue();

        old.accept(/* hasVerdict= */ false);
        assertThat(progress.isBehind()).isTrue();
        assertThat(progress.isInterrupted()).isTrue();
    }

    @Test
    void anAdminCanEndTheWaitForAnIdleProgram() {
        progress.noteEnded();

        assertThat(progress.isBehind()).isFalse();
    }

    private Consumer<Boolean> begin(long... times) {
        return progress.beginBatch(() -> LongStream.of(times), TIMING);
    }
}
