package dev.windlass.engine.closing;

import static dev.windlass.engine.closing.Absence.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The window here ends at 60,000 and is due at 65,000. */
class DelaysTest {
    private static final long WINDOW = 7;

    private final Delays delays = none();

    /** Release 0.5.0 takes a batch without an age for one of the largest window. */
    @Test
    void aStoredHeadWithoutAWindowIsDropped() {
        var stored = new Queues.Saved(List.of(new Queues.Head(Long.MAX_VALUE, 1, 1, 0)), 0, 0, null);

        assertThat(new Queues(stored).save().heads()).isEmpty();
    }

    @Test
    void outagesDoNotCountAsTimeInWhichIngestWasUp() {
        delays.noteOutage(1_000, 2_000);
        delays.noteOutage(5_000, 6_000);
        delays.noteOutage(5_500, 8_000);

        assertThat(delays.upSince(9_000, 1_000)).isEqualTo(8_000);
        assertThat(delays.upSince(9_000, 2_000)).isEqualTo(4_000);
        assertThat(delays.upSince(9_000, 4_500)).isEqualTo(500);
    }

    @Test
    void manyShortOutagesDoNotMakeALongOneCountAsTimeInWhichIngestWasUp() {
        delays.noteOutage(10_000, 600_000);
        for (long from = 600_100; from < 620_000; from += 200) {
            delays.noteOutage(from, from + 100);
        }

        assertThat(delays.upSince(620_000, 20_000)).isLessThan(10_000);
    }

    @Test
    void onlyARefusedClientPortSparesTheTimeOut() {
        Absence absence = new Absence(3, 64_000, NEVER, NEVER);
        delays.noteAbsence(absence);
        assertThat(lastArrival()).isEqualTo(71_250);

        delays.noteAbsence(absence.withRefusedAt(64_100));
        assertThat(lastArrival()).isEqualTo(67_250);

        delays.noteAbsence(absence.withRefusedAt(66_000));
        assertThat(lastArrival()).isEqualTo(68_250);
    }

    @ParameterizedTest
    @CsvSource({"20,45000", "21,45000", "67,45000", "333,45000"})
    void theWaitForNodesThatHaveLongBeenDeadStopsGrowing(int nodes, long waitMillis) {
        for (int node = 0; node < nodes; node++) {
            delays.noteAbsence(new Absence(node, 1_000, 1_100, NEVER));
        }

        assertThat(lastArrival()).isEqualTo(65_000 + waitMillis);
    }

    @Test
    void aQueueMovesTheWaitOn() {
        delays.noteAbsence(new Absence(3, 63_000, NEVER, NEVER));
        delays.noteSighting(WINDOW + 1, 66_000);
        assertThat(lastArrival()).isEqualTo(71_250);

        delays.noteSighting(WINDOW, 66_000);
        assertThat(lastArrival()).isEqualTo(72_250);

        delays.noteSighting(WINDOW, 70_000);
        assertThat(lastArrival()).isEqualTo(76_250);
    }

    @Test
    void recentSilencesAddUpAndLongOnesCountAsOne() {
        for (int node = 0; node < 20; node++) {
            delays.noteAbsence(new Absence(node, 1_000 + node, NEVER, NEVER));
        }
        assertThat(lastArrival()).isEqualTo(71_250);

        delays.noteAbsence(new Absence(20, 60_000, NEVER, NEVER));
        assertThat(lastArrival()).isEqualTo(77_500);
    }

    @Test
    void portsThatHaveLongBeenClosedCostARetryEach() {
        for (int node = 0; node < 20; node++) {
            delays.noteAbsence(new Absence(node, 1_000 + node, 2_000, NEVER));
            assertThat(lastArrival()).isEqualTo(65_000 + (node + 1) * 2_250L);
        }
    }

    @Test
    void theClosedPortsOfNodesThatReportAddUpOnlyWhileTheyAreRecent() {
        for (int node = 0; node < 20; node++) {
            delays.noteAbsence(Absence.ofPort(node, 1_000, 1_000));
        }
        assertThat(lastArrival()).isEqualTo(65_000 + 3 * 2_250);

        delays.noteAbsence(Absence.ofPort(20, 60_000, NEVER));
        assertThat(lastArrival()).isEqualTo(65_000 + 3 * 2_250 + 6_250);
        assertThat(delays.away()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 3_000})
    void aLongSilentPortAndOneThatRefusesAddUpInEitherOrder(long silentSince) {
        delays.noteAbsence(Absence.ofPort(0, silentSince, NEVER));
        delays.noteAbsence(Absence.ofPort(1, 2_000, 2_000));

        assertThat(lastArrival()).isEqualTo(65_000 + 6_250 + 2_250);
    }

    @Test
    void whatIsSavedStaysSmallAndForgetsNoWaitHoweverManyWindowsAreOpen() {
        delays.queues().noteStopped(80_000, 0, 85_000);
        for (int window = 0; window < 10_000; window++) {
            delays.noteSighting(window, window);
            delays.queues().noteHead(window, window + 5_000);
        }

        Delays.Saved saved = delays.save(0, 0, 0);
        assertThat(saved.sightings().size() + saved.queues().heads().size()).isLessThan(1_000);
        for (int window = 0; window < 10_000; window += 100) {
            assertThat(delays.lastArrival(window, 0, 0)).isGreaterThanOrEqualTo(window + 5_000);
        }
    }

    @Test
    void aRequestMayMeetANodeThatIsBackBeforeOneThatHasLongBeenSilent() {
        delays.noteAbsence(new Absence(1, 1_000, NEVER, NEVER));
        delays.noteAbsence(new Absence(2, 62_000, 62_000, 68_000));

        assertThat(lastArrival()).isEqualTo(73_500);
    }

    /** The chain begins after the window is due, with a batch for one that has closed. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingIsForgottenThatAChainOfWaitsStartsFrom(boolean headsAQueue) {
        if (headsAQueue) {
            delays.queues().noteStopped(10_000, 0, 85_000);
            delays.queues().noteHead(WINDOW - 1, 70_000);
        } else {
            delays.noteSighting(WINDOW - 1, 70_000);
        }
        for (int turn = 0; turn < 10; turn++) {
            long from = 70_000 + 6_000L * turn;
            delays.noteAbsence(new Absence(turn % 2, from, NEVER, from + 10_000));
        }

        delays.forget(WINDOW, 60_000, 130_000);

        assertThat(lastArrival()).isEqualTo(132_500);
    }

    @Test
    void pastAbsencesDoNotPileUpBehindAHeldWindow() {
        for (int turn = 0; turn < 1_000; turn++) {
            long from = 70_000 + 6_000L * turn;
            delays.noteAbsence(new Absence(turn % 2, from, NEVER, from + 10_000));
            delays.forget(WINDOW, 60_000, from);
        }
        assertThat(delays.save(0, 0, 0).absences()).hasSizeLessThan(300);

        delays.forget(WINDOW + 1, 7_000_000, 7_000_000);
        assertThat(delays.save(0, 0, 0).absences()).isEmpty();
    }

    @Test
    void shortPausesOfOneNodeAfterAnotherDoNotAddUp() {
        for (int node = 0; node < 20; node++) {
            long from = 64_500 + 900L * node;
            delays.noteAbsence(new Absence(node, from, NEVER, NEVER).endedAt(from + 1_000, 1_000));
        }

        assertThat(lastArrival()).isEqualTo(66_500);
    }

    @Test
    void aSuccessorWaitsAsLongAndNoLaterWindowIsReadySooner() {
        Random random = new Random(1);
        for (int run = 0; run < 2_000; run++) {
            Delays drawn = none();
            for (int node = 0; node < random.nextInt(5); node++) {
                long from = random.nextLong(30_000);
                Absence absence = new Absence(node, from, random.nextBoolean() ? NEVER : from + 300, NEVER);
                long away = random.nextLong(400, 12_000);
                drawn.noteAbsence(random.nextBoolean() ? absence : absence.endedAt(from + away, away));
                drawn.noteSighting(random.nextInt(30), random.nextLong(30_000));
                drawn.queues().noteStopped(random.nextLong(5_000), from, 85_000);
                drawn.queues().noteHead(random.nextInt(30), random.nextLong(30_000));
            }
            Delays inherited = new Delays(drawn.save(30_000, 0, 0));
            long grace = random.nextLong(6_000);
            long earlier = Long.MIN_VALUE;
            for (long window = 0; window < 30; window++) {
                long end = 1_000 * (window + 1);
                long arrival = Math.max(end + grace, drawn.lastArrival(window, end, end + grace));
                assertThat(arrival)
                        .isGreaterThanOrEqualTo(earlier)
                        .isEqualTo(Math.max(end + grace, inherited.lastArrival(window, end, end + grace)));
                earlier = arrival;
            }
        }
    }

    private long lastArrival() {
        return delays.lastArrival(WINDOW, 60_000, 65_000);
    }

    private static Delays none() {
        return new Delays(new Delays.Saved(0, 0, 0, List.of(), List.of(), List.of(), Queues.Saved.NONE, List.of()));
    }
}
