package dev.windlass.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollTest {
    private static final Standing SOUND = new Standing(0, 20, 20, 1, false, null, false, List.of());
    private static final Standing ACTIVE = new Standing(1, 20, 20, 1, true, null, false, List.of());
    private static final Standing EMPTY = new Standing(2, 0, 0, 0, false, null, false, List.of());
    private static final Standing DAMAGED = new Standing(3, 10, 21, 1, false, null, false, List.of());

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
    void onlyMemoryOrAQuorumShowsThatASilentVoterHasNothingNewer() {
        List<Standing> restarted = List.of(voter(0, false), voter(1, false), voter(2, true), voter(3, true));
        List<Standing> running = List.of(voter(0, false), voter(1, true), voter(2, true), voter(3, true));

        assertThat(new Poll(5, false, restarted, false).isEnough()).isFalse();
        assertThat(new Poll(5, false, restarted, true).isEnough()).isTrue();
        assertThat(new Poll(5, false, running, false).isEnough()).isTrue();
    }

    @Test
    void theOperatorsWordCountsOnlyForTheVotersThatItNamesAndBesideAMajorityOfSoundDisks() {
        Standing excusing = voter(0, false, 3, 4);
        List<Standing> three = List.of(excusing, voter(1, false), voter(2, false));

        assertThat(new Poll(5, false, three, false).isEnough()).isTrue();
        assertThat(new Poll(5, true, three, false).isEnough()).isFalse();
        assertThat(new Poll(5, false, List.of(excusing, voter(1, false), voter(3, false)), false).isEnough())
                .isFalse();
        assertThat(new Poll(5, false, List.of(excusing, voter(1, false), EMPTY), false).isEnough())
                .isFalse();
    }

    private static Standing voter(int id, boolean remembers, Integer... excused) {
        return new Standing(id, 20, 20, 1, false, null, remembers, List.of(excused));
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
