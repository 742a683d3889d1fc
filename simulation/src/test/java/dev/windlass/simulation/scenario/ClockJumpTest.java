package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.protocol.Retries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a clock that jumps nor an old message about the time gets an honest record rejected. */
class ClockJumpTest {
    private static final long TWO_DAYS_MILLIS = Duration.ofDays(2).toMillis();
    private static final long START_AND_PUBLISH_MILLIS = 100 + 600;

    private Scenario s = new Scenario(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void recordsStampedJustAfterAPauseOfAllNodesAreNotFuture(int seed) {
        s = new Scenario(seed);
        s.clock = ClockMode.WALL;
        s.run(() -> {
            // A node that is paused a moment before the others has their messages waiting when it wakes.
            for (int node : s.cluster.nodes().reversed()) {
                s.cluster.process(node).pause();
                s.world.sleep(150);
            }
            s.world.sleep(12_000);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).resume());
            List<CompletableFuture<Void>> senders = new ArrayList<>();
            for (int batch = 0; batch < 200; batch++) {
                senders.add(s.world.fork(this::assertThatARecordOfNowIsAccepted));
                s.world.sleep(2);
            }
            senders.forEach(CompletableFuture::join);
        });
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,-1", "3,1", "3,-1"})
    void clocksThatAreWrongFor3SecondsCloseAndExpireNothingExtra(int nodes, int direction) {
        run(nodes, () -> {
            long first = s.cluster.settings().windowOf(s.clients.watermark().now());
            assertThatARecordOfNowIsAccepted();
            setClockErrors(direction * TWO_DAYS_MILLIS);
            s.world.sleep(3_000);
            assertThat(s.clients.status().blockedBy()).contains("clock of node 0", "172800 s");
            assertThatARecordOfNowIsAccepted();

            setClockErrors(0);
            s.world.sleep(3_000);
            assertThatARecordOfNowIsAccepted();
            assertThat(s.clients.status().blockedBy()).doesNotContain("clock");
            assertThat(s.clients.status().firstOpenWindow()).isBetween(first + 4, first + 6);
            s.clients.readWhole(first);
            s.clients.verify(3);
        });
    }

    @ParameterizedTest
    @CsvSource({"1,0", "3,0", "3,5000"})
    void anOrderedChangeAfterAJumpThatLastsGetsNoWindowThatHasEnded(int nodes, long sentAfterMillis) {
        run(nodes, () -> {
            setClockErrors(20_000);
            s.world.sleep(sentAfterMillis);
            long sent = s.clients.watermark().now() + 20_000;

            assertThat(startOfOrderedChange() + s.windowMillis).isGreaterThan(sent);
        });
    }

    @Test
    void aJumpThatIsTakenBackDatesNoOrderedChangeAhead() {
        run(3, () -> {
            setClockErrors(TWO_DAYS_MILLIS);
            CompletableFuture<Void> sender = s.world.fork(() -> assertThat(startOfOrderedChange())
                    .isLessThanOrEqualTo(s.clients.watermark().now()));
            s.world.sleep(8_000);
            setClockErrors(0);
            sender.join();
        });
    }

    @Test
    void aDoubtOfSomeSecondsHoldsUpNoOrderedChange() {
        run(3, () -> {
            setClockErrors(-40_000);
            s.world.sleep(3_000);
            long sent = s.clients.watermark().now();

            assertThat(startOfOrderedChange() + s.windowMillis).isGreaterThan(sent - 40_000);
            assertThat(s.clients.watermark().now()).isLessThan(sent + 2_000);
        });
    }

    private long startOfOrderedChange() {
        Submission change = Submission.ordered("change", 1, new Rows(LinkRows.WIDTH), new byte[0]);
        return BackupTest.call(s, node -> node.submit(change)).fromTime();
    }

    /** The engine is asked directly, since the clients' checks take the simulated time to be the true one. */
    @Test
    void aJumpThatLastsIsFollowedAndRecordsOfTheNewTimeAreAcceptedMeanwhile() {
        run(1, () -> {
            setClockErrors(TWO_DAYS_MILLIS);
            s.world.sleep(290_000);
            long now = s.clients.watermark().now();
            Verdict verdict = submitDirectly();
            assertThat(verdict.accepts(now) && verdict.accepts(now + TWO_DAYS_MILLIS))
                    .isTrue();

            s.world.sleep(20_000);
            assertThat(s.cluster.engine(0).status().published())
                    .isGreaterThan(s.cluster.settings().windowOf(now + TWO_DAYS_MILLIS));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void twoStartsWithAllClocksAheadCloseNothing(int nodes) {
        run(nodes, () -> {
            long first = s.cluster.settings().windowOf(s.clients.watermark().now());
            assertThatARecordOfNowIsAccepted();
            for (int start = 0; start < 2; start++) {
                restartWithClockErrors(TWO_DAYS_MILLIS);
                assertThat(s.cluster.engine(0).status().blockedBy()).contains("clock", "no window closes");
            }

            restartWithClockErrors(0);
            assertThatARecordOfNowIsAccepted();
            s.clients.readWhole(first);
            s.clients.verify(3);
        });
    }

    @ParameterizedTest
    @CsvSource({"1,50,0", "3,50,0", "3,2880,60", "1,2880,300"})
    void afterAGapWindowsCloseAtOnceUnlessItIsLong(int nodes, int gapMinutes, int doubtSeconds) {
        run(nodes, () -> {
            long gapMillis = gapMinutes * 60_000L;
            long present = s.cluster.settings().windowOf(s.clients.watermark().now() + gapMillis);
            restartWithClockErrors(gapMillis);
            sleepThroughDoubt(doubtSeconds);

            assertThat(s.cluster.engine(0).status().published()).isGreaterThan(present);
        });
    }

    @Test
    void aStartOfAllNodesWithTheirClocksAheadExpiresNothing() {
        run(3, () -> {
            long first = s.cluster.settings().windowOf(s.clients.watermark().now());
            assertThatARecordOfNowIsAccepted();

            restartWithClockErrors(TWO_DAYS_MILLIS);
            sleepThroughDoubt(60);

            assertThat(s.cluster.engine(0).status().published()).isGreaterThan(first + s.keptWindows);
            assertThat(s.cluster.nodes())
                    .allMatch(node -> s.cluster.engine(node).kept().firstInput() <= first);
            s.clients.readWhole(first);
        });
    }

    /** On two nodes, each pause ends the term of the coordinator. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void pausesDoNotProlongTheWaitAfterALongGap(int nodes) {
        run(nodes, () -> {
            long present = s.cluster.settings().windowOf(s.clients.watermark().now() + TWO_DAYS_MILLIS);
            restartWithClockErrors(TWO_DAYS_MILLIS);
            for (int pause = 0; pause < 3; pause++) {
                var coordinator = s.cluster.process(s.clients.status().coordinator());
                coordinator.pause();
                s.world.sleep(15_000);
                coordinator.resume();
                s.world.sleep(85_000);
            }

            assertThat(s.cluster.engine(0).status().published()).isGreaterThan(present);
        });
    }

    /** The sender has got no batch through while the clock was in doubt, as when the cluster is full until a window closes. */
    @Test
    void theWaitAfterALongGapDoesNotCountAgainstTheGrace() {
        s.grace = Duration.ofSeconds(10);
        run(1, () -> {
            long time = s.clients.watermark().now() + TWO_DAYS_MILLIS;
            restartWithClockErrors(TWO_DAYS_MILLIS);
            s.world.sleep(275_000);

            assertThat(submitDirectly().accepts(time)).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoFastClocksAmongTheThreeVotersThatAreUpCloseNothing(boolean isNew) {
        s.clock = ClockMode.WALL;
        s.runFromTheStart(() -> {
            s.world.sleep(isNew ? 0 : 10_000);
            for (int node : s.cluster.nodes()) {
                s.crash(s.cluster.process(node), node < 3 ? 100 : 20_000);
                s.cluster.process(node).machine().setClockErrorMillis(node < 2 ? 1_800_000 : 0);
            }
            s.world.sleep(50_000);

            assertThatARecordOfNowIsAccepted();
        });
    }

    /** The nodes start with their clocks wrong, so that no jump is in doubt. The time of a silent voter may be any. */
    @Test
    void twoSlowClocksAmongTheFourVotersThatAreUpMakeNoRecordFuture() {
        run(5, () -> {
            restartWithClockError(0, -30_000);
            restartWithClockError(1, -30_000);
            s.cluster.crash(4);
            s.world.sleep(60_000);

            assertThat(submitDirectly().accepts(s.clients.watermark().now())).isTrue();
        });
    }

    /** Most voters have been running for long, but not most of those whose clocks say so. */
    @Test
    void aSecondClockThatStartsAheadIsDoubtedAlthoughTheFirstHasLasted() {
        run(3, () -> {
            restartWithClockError(1, TWO_DAYS_MILLIS);
            s.world.sleep(300_000);
            restartWithClockError(2, TWO_DAYS_MILLIS);
            restartWithClockError(2, 0);

            assertThatARecordOfNowIsAccepted();
        });
    }

    /** The first plan waits for the node that starts last, and so nothing has been closed for good before. */
    @Test
    void aNewClusterGoesByTheClocksOfAllThatJoinIt() {
        s.clock = ClockMode.WALL;
        s.runFromTheStart(() -> {
            s.cluster.process(0).machine().setClockErrorMillis(-TWO_DAYS_MILLIS);
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), node < 3 ? 100 : 3_000));
            long time = s.clients.watermark().now();
            s.world.sleep(3_100);

            Verdict verdict = s.clients.writer().submitAt(time);
            assertThat(verdict.accepts(time)).isTrue();
            assertThat(verdict.accepts(time - 10_000)).isFalse();
        });
    }

    private Verdict submitDirectly() {
        Rows none = new Rows(s.cluster.plan().inputWidth());
        return s.cluster.engine(0).submit(new Submission("key", 1, none, new byte[0]));
    }

    private void restartWithClockError(int node, long millis) {
        s.crash(s.cluster.process(node), 100);
        s.cluster.process(node).machine().setClockErrorMillis(millis);
        s.world.sleep(30_000);
    }

    private void restartWithClockErrors(long millis) {
        s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
        setClockErrors(millis);
        s.world.sleep(30_000);
    }

    /** Nobody watches for absent nodes during the doubt, so one detour follows it. 30 s have passed since the restart. */
    private void sleepThroughDoubt(int seconds) {
        s.world.sleep(Math.max(0, seconds * 1_000L + Retries.DETOUR_MILLIS + START_AND_PUBLISH_MILLIS - 30_000));
    }

    private void run(int nodes, Runnable script) {
        s.nodes = nodes;
        s.clock = ClockMode.WALL;
        s.run(() -> {
            s.world.sleep(5_000);
            script.run();
        });
    }

    private void setClockErrors(long millis) {
        s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setClockErrorMillis(millis));
    }

    private void assertThatARecordOfNowIsAccepted() {
        long now = s.clients.watermark().now();
        assertThat(s.clients.writer().submitAt(now).accepts(now)).isTrue();
    }
}
