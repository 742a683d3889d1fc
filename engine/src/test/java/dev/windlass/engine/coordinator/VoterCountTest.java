package dev.windlass.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.protocol.Voters;
import org.junit.jupiter.api.Test;

class VoterCountTest {
    private final long[] echoes = {9, 9, 9, 9, 9};
    private final VoterCount count = new VoterCount(() -> 10, voter -> echoes[voter]);

    @Test
    void theNewVotersCountAloneOnlyOnceMostOfTheFormerHaveHeardOfThem() {
        Voters growing = count.after(Voters.of(3), 5);
        assertThat(growing).isEqualTo(new Voters(3, 5));
        assertThat(count.after(growing, 5)).isEqualTo(growing);

        echoes[2] = echoes[3] = echoes[4] = 10;
        assertThat(count.after(growing, 5)).isEqualTo(growing);

        echoes[0] = 11;
        assertThat(count.after(growing, 5)).isEqualTo(Voters.of(5));
    }

    @Test
    void aCoordinatorThatHasMissedTheGrowthDoesNotUndoIt() {
        assertThat(count.after(Voters.of(5), 3)).isEqualTo(Voters.of(5));
    }

    @Test
    void everyQuorumDuringAGrowthMeetsEveryQuorumBeforeAndAfterIt() {
        for (int former = 1; former <= 5; former++) {
            for (int present = former; present <= 5; present++) {
                Voters growing = new Voters(former, present);
                assertThat(growing.hasQuorumIn((1 << present) - 1)).isTrue();
                for (int some = 0; some < 1 << 5; some++) {
                    boolean restIsQuorum = Voters.of(former).hasQuorumIn(~some)
                            || Voters.of(present).hasQuorumIn(~some);
                    assertThat(growing.hasQuorumIn(some) && restIsQuorum).isFalse();
                }
            }
        }
    }
}
