package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollTest {
    private static final Standing SOUND = new Standing(0, 20, 20, 1, false, null);
    private static final Standing ACTIVE = new Standing(1, 20, 20, 1, true, null);
    private static final Standing EMPTY = new Standing(2, 0, 0, 0, false, null);
    private static final Standing DAMAGED = new Standing(3, 10, 21, 1, false, null);

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "3, 3", "4, 3", "5, 4"})
    void itAllowsForOneBadDiskAndNeverNeedsMoreVotersThanExist(int voters, int needed) {
        assertThat(new Poll(voters, false, List.of(SOUND), false).answersNeeded())
                .isEqualTo(needed);
        assertThat(new Poll(voters, false, List.of(EMPTY), false).answersNeeded())
                .isEqualTo(needed);
    }

    @Test
    void aSecondBadDiskNeedsAnotherAnswerUnlessTheOthersHaveAQuorum() {
        assertThat(new Poll(5, false, List.of(SOUND, EMPTY, DAMAGED), false).answersNeeded())
                .isEqualTo(5);
        assertThat(new Poll(5, false, List.of(SOUND, EMPTY, DAMAGED), true).answersNeeded())
                .isEqualTo(4);
        assertThat(new Poll(5, false, List.of(EMPTY, EMPTY, EMPTY), false).answersNeeded())
                .isEqualTo(4);
    }

    @Test
    void aFourthVoterNeedsAllThreeOthersOnlyUntilItHasTheirHistory() {
        assertThat(new Poll(4, true, List.of(SOUND, EMPTY), false).answersNeeded())
                .isEqualTo(4);
        assertThat(new Poll(4, true, List.of(SOUND, EMPTY), true).answersNeeded())
                .isEqualTo(3);
        assertThat(new Poll(4, true, List.of(SOUND, SOUND), false).answersNeeded())
                .isEqualTo(3);
    }

    @Test
    void aChangeOfVotersExplainsOnlyAsManyEmptyDisksAsItCanHaveAddedAndOneMore() {
        assertThat(new Poll(4, true, List.of(SOUND, EMPTY, EMPTY, EMPTY), false).isMostlyEmpty())
                .isTrue();
        assertThat(new Poll(5, true, List.of(SOUND, EMPTY, EMPTY, EMPTY, EMPTY), false).isMostlyEmpty())
                .isTrue();
        assertThat(new Poll(5, true, List.of(SOUND, SOUND, EMPTY, EMPTY, EMPTY), false).isMostlyEmpty())
                .isFalse();
        assertThat(new Poll(5, false, List.of(SOUND, SOUND, EMPTY, EMPTY, EMPTY), false).isMostlyEmpty())
                .isTrue();
    }

    @Test
    void aBarrierIsNeededWhileWritesMayBeUnderWay() {
        assertThat(new Poll(3, false, List.of(SOUND, ACTIVE), false).needsBarrier())
                .isTrue();
        assertThat(new Poll(3, false, List.of(SOUND, ACTIVE), true).needsBarrier())
                .isFalse();
        assertThat(new Poll(3, false, List.of(SOUND, EMPTY), false).needsBarrier())
                .isFalse();
    }

    @Test
    void aWriteThatOnlyAMinorityCanHaveHeldWasNeverConfirmed() {
        assertThat(new Poll(3, false, List.of(SOUND, SOUND, DAMAGED), false).showsLoss())
                .isFalse();
        assertThat(new Poll(3, false, List.of(SOUND, EMPTY, DAMAGED), false).showsLoss())
                .isTrue();
    }
}
