package dev.windlass.simulation.scenario;

import dev.windlass.knownbugs.KnownBug;
import dev.windlass.simulation.Rounds;
import dev.windlass.simulation.scenario.NeverLateTest.Failure;
import dev.windlass.simulation.scenario.SlowPartTest.Role;
import dev.windlass.simulation.world.SimulationFailure;
import dev.windlass.simulation.world.Slowness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Bugs that other tests show on a few seeds in a hundred, and that no script brings about yet. Each search begins with a round
 * that fails. A change to the engine can move the failure to other rounds, so the search goes on until it has found one.
 */
@SuppressWarnings("JUnitMethodInvoked") // The point is to run those very tests, which have no set-up methods.
class UnluckySeedsTest {
    private static final int ROUNDS = 500;

    private static final String FOUND_TWICE = "the warnings of a slow node";
    private static final String LONG_LAG = "the lag behind stragglers";
    private static final String IDLE_NODE = "the nodes without work";
    private static final String CALLED_SLOW = "no restoring node is called slow";

    @Test
    @KnownBug(fails = FOUND_TWICE)
    void aNarrowLinkIsFoundOnce() {
        search(
                1002,
                FOUND_TWICE,
                () -> new SlowPartTest()
                        .itIsNamedLosesItsWorkStaysOutAndReturnsOnceItIsFast(
                                Slowness.NARROW_LINK, Role.METADATA_LEADER));
    }

    @Test
    @KnownBug(fails = LONG_LAG)
    void aShortCutHoldsAWindowForUnder10Seconds() {
        search(
                1005,
                LONG_LAG,
                () -> new NeverLateTest()
                        .stragglersHoldAWindowOnlyWhileAFailureMayBeDelayingThem(
                                Failure.CUT_OFF_FROM_PEERS, 4_500, false, 6_000));
    }

    @Test
    @KnownBug(fails = IDLE_NODE)
    void aWorkerThatHasReturnedHasWork() {
        search(1005, IDLE_NODE, () -> new LargeClusterTest().staysExactWhileWorkersAndCoordinatorsAreKilled(40));
    }

    @Test
    @KnownBug(fails = CALLED_SLOW)
    void aRestoringNodeIsNotCalledSlow() {
        search(1007, CALLED_SLOW, () -> new StartOfAllTest().nodesThatAreTheLastToRestoreKeepTheirPartitions());
    }

    /** Throws the first failure that has the text. If there is none, it throws the first of another kind. */
    private static void search(long firstRound, String text, Runnable test) {
        List<SimulationFailure> others = new ArrayList<>();
        for (long round = firstRound; round < firstRound + ROUNDS; round++) {
            try {
                Rounds.runIn(round, test);
            } catch (SimulationFailure failure) {
                if (String.valueOf(failure.getMessage()).contains(text)) {
                    throw failure;
                }
                others.add(failure);
            }
        }
        if (!others.isEmpty()) {
            throw others.getFirst();
        }
    }
}
