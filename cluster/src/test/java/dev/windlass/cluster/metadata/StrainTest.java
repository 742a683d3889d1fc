package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StrainTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    @Test
    void waitsDoubleFromTheSecondSilenceUpToALimitThatFollowsTheClustersSize() {
        Strain strain = new Strain(1_000, () -> 1);
        assertThat(IntStream.range(0, 8).mapToObj(_ -> {
                    strain.noteSilence();
                    return strain.stretch(SECOND).toSeconds();
                }))
                .containsExactly(1L, 2L, 4L, 8L, 16L, 20L, 20L, 20L);
    }

    @Test
    void onlyPromptAnswersShortenThemAgain() {
        Strain strain = new Strain(200, () -> 1);
        IntStream.range(0, 100).forEach(_ -> strain.noteSilence());
        strain.noteAnswer(Duration.ofMillis(900));
        assertThat(strain.stretch(SECOND)).hasSeconds(4);
        strain.noteAnswer(Duration.ofMillis(5));
        strain.noteAnswer(Duration.ofMillis(5));
        assertThat(strain.stretch(SECOND)).hasSeconds(1);
    }

    @Test
    void lateAnswersAndItsOwnStarvationMakeAnyClientWaitLonger() {
        Strain strain = new Strain(1, () -> 2);
        assertThat(strain.stretch(SECOND)).hasSeconds(2);

        strain.noteAnswer(Duration.ofMillis(1_700));
        assertThat(strain.stretch(SECOND)).hasSeconds(4);

        strain.noteAnswer(Duration.ofMillis(5));
        assertThat(strain.stretch(SECOND)).hasSeconds(3);
    }

    @Test
    void silenceAloneNeverMakesASmallClusterWaitLonger() {
        Strain strain = new Strain(16, () -> 1);
        IntStream.range(0, 100).forEach(_ -> strain.noteSilence());
        assertThat(strain.stretch(SECOND)).hasSeconds(1);
    }
}
