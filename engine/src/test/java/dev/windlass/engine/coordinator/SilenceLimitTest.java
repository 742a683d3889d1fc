package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.protocol.Directive;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilenceLimitTest {
    private long round;
    private final SilenceLimit patience = new SilenceLimit(() -> round, 5, Directive.Starvation.NONE);

    @Test
    void aNewCoordinatorIsQuickOnlyOnceItHasSeenPromptAnswers() {
        assertThat(patience.rounds()).isEqualTo(8);
        pass(60);
        assertThat(patience.rounds()).isEqualTo(5);
    }

    @Test
    void oneLateAnswerIsRememberedForFiveMinutes() {
        pass(60);
        patience.noteAnswer(1, 3);
        pass(1_199);
        assertThat(patience.rounds()).isEqualTo(8);
        pass(1);
        assertThat(patience.rounds()).isEqualTo(5);
    }

    @Test
    void aNodeThatReturnsFromAFailureTeachesNothing() {
        pass(60);
        IntStream.range(0, 5).forEach(node -> patience.noteAnswer(node, 40));
        assertThat(patience.rounds()).isEqualTo(5);
    }

    @Test
    void itTakesThreeNodesToShowStarvationAndItIsThenWaitedOutTwiceOver() {
        IntStream.range(0, 10).forEach(turn -> patience.noteAnswer(turn % 2, 12));
        assertThat(patience.rounds()).isEqualTo(8);
        patience.noteAnswer(2, 12);
        assertThat(patience.rounds()).isEqualTo(24);
        pass(241);
        assertThat(patience.rounds()).isEqualTo(8);
    }

    @Test
    void aSuccessorGoesOnFromItsPredecessorsEvidence() {
        patience.noteAnswer(0, 12);
        patience.noteAnswer(1, 12);
        SilenceLimit successor = new SilenceLimit(() -> 0, 5, patience.describe());
        successor.noteAnswer(2, 12);
        assertThat(successor.rounds()).isEqualTo(24);
    }

    @Test
    void manyNodesThatFallSilentTogetherAreWaitedForOnlyTwiceAsLong() {
        pass(60);
        patience.startRound(IntStream.of(1, 1, 100, 100, 100));
        assertThat(patience.rounds()).isEqualTo(10);
    }

    @Test
    void aThirdNodeThatFallsSilentSoonAfterTwoOthersIsWaitedForTwiceAsLong() {
        patience.noteAnswer(0, 12);
        patience.noteAnswer(1, 12);

        patience.startRound(IntStream.of(1, 6, 1, 1, 1));
        assertThat(patience.rounds()).isEqualTo(8);
        patience.startRound(IntStream.of(1, 1, 6, 1, 1));
        assertThat(patience.rounds()).isEqualTo(16);
        round += 60;
        patience.startRound(IntStream.of(1, 1, 6, 1, 1));
        assertThat(patience.rounds()).isEqualTo(8);
    }

    @Test
    void stallsThatNodesReportThemselvesCountIfTheyAreRecent() {
        patience.noteSilence(0, 12, 10);
        patience.noteSilence(1, 12, 50);
        patience.noteSilence(2, 12, 70);
        assertThat(patience.rounds()).isEqualTo(8);
        patience.noteSilence(3, 12, 30);
        assertThat(patience.rounds()).isEqualTo(24);
    }

    private void pass(int rounds) {
        round += rounds;
        patience.startRound(IntStream.of(1, 1, 1, 1, 1));
    }
}
