package dev.windlass.engine.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.health.Health.Event;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The laws of the table, which together fix every one of its cells. */
class HealthTest {
    @ParameterizedTest
    @EnumSource
    void aNodeThatIsLostIsDownWhateverItWas(Health state) {
        assertThat(state.after(Event.LOST)).isEqualTo(Health.DOWN);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNKNOWN", "DOWN"})
    void onlyAnAnswerBringsANodeBackAndItGetsNoWorkBeforeItIsJudged(Health state) {
        assertThat(state.keepsWork()).isFalse();
        assertThat(state.after(Event.ANSWERED)).isEqualTo(Health.RESTING);
        assertThat(Arrays.stream(Event.values()).filter(event -> event != Event.ANSWERED && event != Event.LOST))
                .allMatch(event -> state.after(event) == state);
    }

    @ParameterizedTest
    @EnumSource(names = {"RESTING", "FIT", "AILING", "UNFIT"})
    void aNodeThatAnswersIsWhatItWasLastJudgedToBe(Health state) {
        assertThat(state.after(Event.ANSWERED)).isEqualTo(state);
        assertThat(state.after(Event.WELL)).isEqualTo(Health.RESTING);
        assertThat(state.after(Event.RESTED)).isEqualTo(Health.FIT);
        assertThat(state.after(Event.LACKED_TOO_LONG)).isEqualTo(Health.UNFIT);
    }

    @ParameterizedTest
    @EnumSource(names = {"RESTING", "FIT", "AILING", "UNFIT"})
    void aFreshLackCostsNoWorkButNeitherDoesItCureAnOldOne(Health state) {
        assertThat(state.after(Event.LACKING)).isEqualTo(state == Health.UNFIT ? Health.UNFIT : Health.AILING);
    }

    @ParameterizedTest
    @EnumSource
    void whoGetsWorkKeepsItAndWhoKeepsItAnswers(Health state) {
        assertThat(state.getsWork()).isEqualTo(state == Health.FIT);
        assertThat(state.keepsWork()).isEqualTo(state.answers() && state != Health.UNFIT);
    }
}
