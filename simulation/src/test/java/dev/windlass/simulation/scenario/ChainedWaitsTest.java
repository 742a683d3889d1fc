package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WindowSummary;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.scenario.NeverLateTest.Failure;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Topology;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node fails after another, so that a request may meet each of them, and no node ever sees it. */
class ChainedWaitsTest {
    private static final int GRACE_MILLIS = 1_000;

    private final Scenario s = new Scenario(1);
    private long window;
    private long end;

    /** The client takes the nodes in turn, and each fails just before it is called. */
    @ParameterizedTest
    @CsvSource({"POWER_CUT,6000,4200,5", "POWER_CUT,6000,4200,12", "CRASH,2000,500,30"})
    void aClientMayMeetOneFailureAfterAnother(Failure failure, long periodMillis, int downMillis, int failures) {
        run(() -> {
            sleepUntil(end + GRACE_MILLIS - 120);
            for (int turn = 0; turn < failures; turn++) {
                failLater(turn % s.nodes, failure, turn * periodMillis, downMillis);
            }
            s.world.sleep(100);

            assertOnTimeFrom(0);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3_200, 4_000})
    void aClientMayMeetABriefCrashAndThenANodeThatHasLongBeenSilent(int downMillis) {
        s.nodes = 7;
        run(() -> {
            s.cluster.process(6).kill();
            sleepUntil(end + GRACE_MILLIS - 3_000);
            failLater(5, Failure.CRASH, 0, downMillis);
            sleepUntil(end + GRACE_MILLIS - 20);

            assertOnTimeFrom(5);
        });
    }

    /** Each silence outlasts the client's time-out. A second record is queued behind the first. */
    @Test
    void aQueueMayMeetOnePausedNodeAfterAnotherFor78Seconds() {
        run(() -> {
            sleepUntil(end + GRACE_MILLIS - 120);
            for (int turn = 0; turn < 13; turn++) {
                failLater(turn % s.nodes, Failure.PAUSE, turn * 6_000L, 4_200);
            }
            s.world.sleep(100);
            Writer writer = s.clients.newSlowestWriter(0);

            assertThat(writer.submitAt(end - 2).accepts(end - 2)).isTrue();
            assertThat(writer.submitAt(end - 1).accepts(end - 1))
                    .as("the queued record is accepted")
                    .isTrue();
            assertThat(now() - end).isGreaterThan(78_000);
        });
    }

    /** No node sees any of its tries but the last. */
    @Test
    void aClientMayMeetOneCutOffNodeAfterAnotherFor78Seconds() {
        run(() -> {
            sleepUntil(end + GRACE_MILLIS - 120);
            for (int turn = 0; turn < 13; turn++) {
                failLater(turn % s.nodes, Failure.CUT_OFF_FROM_PEERS, turn * 6_000L, 4_200);
            }
            s.world.sleep(78_100);

            assertOnTimeFrom(13 % s.nodes);
        });
    }

    /** The cluster could take the record at any other node, and a run without this client looks the same to it. */
    @Test
    @KnownBug(fails = "the record is accepted")
    void aClientMayMeetOneFailureAfterAnotherUntilTheBound() {
        run(() -> {
            sleepUntil(end + GRACE_MILLIS - 120);
            for (int turn = 0; turn < 16; turn++) {
                failLater(turn % s.nodes, Failure.POWER_CUT, turn * 6_000L, 4_200);
            }
            s.world.sleep(100);

            assertOnTimeFrom(0);
        });
    }

    /** The request hangs at that port for a time-out, so the first that any node sees of it is its retry. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aClientMayMeetANodeThatIsCutOffOnlyOnItsClientPort(int node) {
        run(() -> {
            Topology topology = s.cluster.site().topology();
            sleepUntil(end - 2_000);
            topology.cutPort(Topology.Port.CLIENTS, s.cluster.nodes(), List.of(node));
            sleepUntil(end + GRACE_MILLIS + 6_000);
            assertOnTimeFrom(1);

            topology.mendPorts();
            s.clients.publish(window + 1);
            assertThat(s.cluster
                            .engine(0)
                            .summary(window + 1, Duration.ofSeconds(5))
                            .retryWaitMillis())
                    .isZero();
        });
    }

    @Test
    void aClientMayStillBeTimingOutWhenSuchACutHeals() {
        run(() -> {
            Topology topology = s.cluster.site().topology();
            sleepUntil(end - 5_000);
            topology.cutPort(Topology.Port.CLIENTS, s.cluster.nodes(), List.of(3));
            sleepUntil(end + 3_300);
            topology.mendPorts();
            sleepUntil(end + 5_700);
            assertOnTimeFrom(1);
        });
    }

    @Test
    void aClientMayMeetTwoClientPortsThatWereJustCut() {
        run(() -> {
            sleepUntil(end - 5_000);
            s.cluster.site().topology().cutPort(Topology.Port.CLIENTS, s.cluster.nodes(), List.of(0, 3));
            sleepUntil(end + 11_300);
            assertOnTimeFrom(1);
        });
    }

    @Test
    void portsThatAreCutAgainSoonAfterTheyHealedAddUpAgain() {
        run(() -> {
            sleepUntil(end - 35_000);
            cutClientPorts(List.of(0, 3));
            sleepUntil(end - 7_000);
            s.cluster.site().topology().mendPorts();
            sleepUntil(end - 4_000);
            cutClientPorts(List.of(0, 3));
            sleepUntil(end + GRACE_MILLIS + 12_000);
            assertOnTimeFrom(1);
        });
    }

    @Test
    @KnownBug(fails = "the record is accepted")
    void aClientMayMeetTwoClientPortsThatHaveLongBeenCut() {
        run(() -> {
            sleepUntil(end - 30_000);
            cutClientPorts(List.of(0, 3));
            sleepUntil(end + GRACE_MILLIS + 12_000);
            assertOnTimeFrom(1);
        });
    }

    @Test
    void aQueueIsWaitedForBehindABatchThatMetACutPort() {
        run(() -> {
            sleepUntil(end - 30_000);
            cutClientPorts(List.of(3));
            sleepUntil(end + GRACE_MILLIS + 6_000);
            for (int batch = 0; batch < 4; batch++) {
                assertOnTimeFrom(1);
                s.world.sleep(900);
            }
        });
    }

    /** The coordinator that saw the cut fails just after it has healed. */
    @Test
    void aSuccessorKnowsOfACutPortThatHasHealed() {
        run(() -> {
            int coordinator = s.clients.status().coordinator();
            sleepUntil(end - 5_000);
            cutClientPorts(List.of((coordinator + 2) % s.nodes));
            sleepUntil(end + GRACE_MILLIS);
            s.cluster.site().topology().mendPorts();
            s.cluster.crash(coordinator);
            sleepUntil(end + GRACE_MILLIS + 6_000);
            assertOnTimeFrom((coordinator + 1) % s.nodes);
        });
    }

    /** Clients may pass a firewall that keeps the nodes out. */
    @Test
    void portsThatHaveLongBeenCutCountAsOne() {
        run(() -> {
            cutClientPorts(s.cluster.nodes());
            sleepUntil(end);
            s.clients.publish(window);

            assertThat(now() - end).isLessThan(GRACE_MILLIS + 7_000);
        });
    }

    /** That is how lost packets look to the nodes. No cut is long enough for a client to time out. */
    @Test
    @KnownBug(fails = "the time from the window's end to its result")
    void portsThatAreCutBrieflyAgainAndAgainDoNotTakeAWindowToTheBound() {
        run(() -> {
            sleepUntil(end - 10_000);
            for (int turn = 0; turn < 20; turn++) {
                s.world.after(
                        turn * 5_000_000L,
                        () -> cutClientPorts(s.cluster.nodes().subList(1, s.nodes)));
                s.world.after(
                        turn * 5_000_000L + 2_500_000,
                        () -> s.cluster.site().topology().mendPorts());
            }
            sleepUntil(end + 30_000);
            s.clients.publish(window);

            assertThat(now() - end)
                    .as("the time from the window's end to its result")
                    .isLessThan(45_000);
        });
    }

    /** No request goes from a time-out at a node straight back to it, so there is no chain. */
    @Test
    void oneNodeThatFailsAgainAndAgainDoesNotTakeAWindowToTheBound() {
        run(() -> {
            sleepUntil(end);
            for (int turn = 0; turn < 20; turn++) {
                failLater(3, Failure.POWER_CUT, turn * 6_000L, 4_200);
            }
            s.clients.publish(window);

            assertThat(now() - end).isLessThan(30_000);
        });
    }

    /** The window waits until the bound, which the short failover of each kill does not put off. */
    @Test
    void aWindowIsPublishedWithin90SecondsWhileANodeIsKilledEvery4Seconds() {
        assertPublishedInTimeThroughKills(() -> {});
    }

    @Test
    void repeatsAndStragglersAmongThoseKillsDoNotChangeThat() {
        assertPublishedInTimeThroughKills(() -> {
            IntStream.range(0, 300)
                    .forEach(_ -> s.world.start(() -> s.clients.writer().submitAt(end - 1)));
            while (true) {
                s.world.sleep(500);
                s.world.start(() -> s.clients.writer().repeatAny());
                s.world.start(() -> s.clients.writer().submitAt(now(), now(), end - 1));
                s.world.start(() -> s.clients.writer().submitAt(now() - 3_600_000));
            }
        });
    }

    @Test
    void windowsArePublishedWithin90SecondsWhileOneNodeAfterAnotherIsPaused() {
        assertPublishedInTimeThrough(Failure.PAUSE);
    }

    /** No node can know that no client is meeting each cut in turn, so the windows wait until the bound. */
    @Test
    @KnownBug(fails = "the time from a window's end to its result")
    void windowsArePublishedWithin90SecondsWhileOneNodeAfterAnotherIsCutOff() {
        assertPublishedInTimeThrough(Failure.CUT_OFF_FROM_PEERS);
    }

    /** The coordinator comes to wait such silences out, so a loop gets on only between two of them. */
    private void assertPublishedInTimeThrough(Failure failure) {
        run(() -> {
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(150));
            int coordinator = s.clients.status().coordinator();
            sleepUntil(end - 1_000);
            for (int turn = 0; turn < 35; turn++) {
                failLater((coordinator + 1 + turn % (s.nodes - 1)) % s.nodes, failure, turn * 4_000L, 3_400);
            }
            s.clients.writer().submitAt(end - 1, end + 1);
            sleepUntil(end + 140_000);
            s.clients.publish(window + 1);

            assertThat(List.of(window, window + 1)).allSatisfy(each -> {
                WindowSummary summary = s.cluster.engine(0).summary(each, Duration.ofSeconds(5));
                assertThat(summary.publishedAt() - summary.dueAt() + GRACE_MILLIS)
                        .as("the time from a window's end to its result")
                        .isLessThan(90_000);
            });
        });
    }

    private void assertPublishedInTimeThroughKills(Runnable sender) {
        run(() -> {
            sleepUntil(end - 1_000);
            s.world.start(sender);
            sleepUntil(end);
            for (int turn = 0; turn < 30; turn++) {
                failLater(turn % s.nodes, Failure.CRASH, turn * 4_000L, 1_200);
                // A real process opens its port some time before it reports.
                failLater(turn % s.nodes, Failure.PAUSE, turn * 4_000L + 1_201, 2_000);
            }
            s.world.sleep(80_000);
            s.clients.publish(window);

            assertThat(now() - end)
                    .as("the time from the window's end to its result")
                    .isLessThan(90_000);
        });
    }

    /** It is the only client, so no other's batch keeps the window open. */
    private void assertOnTimeFrom(int firstNode) {
        assertThat(s.clients.newSlowestWriter(firstNode).submitAt(end - 1).accepts(end - 1))
                .as("the record is accepted")
                .isTrue();
    }

    private void cutClientPorts(List<Integer> nodes) {
        s.cluster.site().topology().cutPort(Topology.Port.CLIENTS, s.cluster.nodes(), nodes);
    }

    private void failLater(int node, Failure failure, long afterMillis, long forMillis) {
        s.world.after(afterMillis * 1_000, () -> {
            s.world.logFault(failure + " on node " + node + " for " + forMillis + " ms");
            failure.strike.accept(s, node);
        });
        s.world.after((afterMillis + forMillis) * 1_000, () -> failure.undo(s, node));
    }

    private void run(Runnable script) {
        s.clock = ClockMode.WALL;
        s.windowMillis = 20_000;
        s.grace = Duration.ofMillis(GRACE_MILLIS);
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            window = s.cluster.settings().windowOf(now()) + 2;
            end = s.cluster.settings().startOf(window + 1);
            script.run();
        });
    }

    private void sleepUntil(long time) {
        s.world.sleep(Math.max(0, time - now()));
    }

    private long now() {
        return s.clients.watermark().now();
    }
}
