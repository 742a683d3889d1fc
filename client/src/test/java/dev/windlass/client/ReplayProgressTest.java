package dev.windlass.client;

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
    private int warnings;
    private final ReplayProgress progress = new ReplayProgress(() -> now, () -> warnings++);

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
    void aProgramThatSendsLinksOfThePresentIsToldOnceThatWindowsWait() {
        begin(now - HOUR, now - HOUR, now).accept(true);
        assertThat(warnings).isZero();

        begin(now - HOUR, now, now).accept(true);
        begin(now).accept(true);
        now += HOUR;
        assertThat(warnings).isOne();
        assertThat(progress.isBehind()).isTrue();
    }

    @Test
    void aProgramMayCatchUpBeforeItHasHeardOfTheReplay() {
        var early = new ReplayProgress(() -> now, () -> {});
        early.noteCaughtUp();
        early.learn(/* isReplaying= */ true);

        assertThat(early.isBehind()).isFalse();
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
