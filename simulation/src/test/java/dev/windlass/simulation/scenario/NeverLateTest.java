package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Slowness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A record that is sent, or queued behind one that was sent, before its window is due is never late through a failure. Every
 * client here is as slow as that promise allows. The window waits no longer than they need.
 */
class NeverLateTest {
    private static final int GRACE_MILLIS = 5_000;

    /** What the cluster allows for a time-out and a retry. */
    private static final int DETOUR_MILLIS = 6_250;

    /** The same for a retry alone. */
    private static final int RETRY_MILLIS = 2_250;

    private static final int PUBLISH_MILLIS = 600;

    /** Of that, the time from a close with no wait to the result. */
    private static final int RUN_MILLIS = 150;

    /** A coordinator saves every 400 ms, at its next tick of 100 ms. Its successor cannot know that ingest was up since. */
    private static final int UNSAVED_MILLIS = 500;

    /** For so long after a window is due, {@link #straggle} sends batches for it. */
    private static final int STRAGGLING_MILLIS = 12_000;

    private final List<CompletableFuture<Void>> senders = new ArrayList<>();
    private Scenario s = new Scenario(1);
    private long window;
    private long end;
    private long due;
    private long epochAtStrike;

    private int late;
    private long lastVerdictAt;

    /** What befalls a node for good, and how long after it was sent a request that meets the node may come back. */
    enum Failure {
        CRASH(2_000, (s, node) -> s.cluster.crash(node)),
        PAUSE(6_000, (s, node) -> s.cluster.process(node).pause()),
        POWER_CUT(6_000, (s, node) -> s.cluster.process(node).kill()),
        REFUSES_PEERS_WHILE_CLIENTS_HANG(6_000, (s, node) -> {
            s.cluster.process(node).pause();
            s.cluster.site().refuseConnections(s.cluster.nodes(), node);
        }),
        CUT_OFF_FROM_PEERS(6_000, (s, node) -> {
            s.cluster.site().topology().cut(List.of(node), peersOf(s, node));
            s.cluster.site().topology().cut(peersOf(s, node), List.of(node));
        });

        final int retryMillis;

        @SuppressWarnings("ImmutableEnumChecker") // The lambdas capture nothing.
        final BiConsumer<Scenario, Integer> strike;

        Failure(int retryMillis, BiConsumer<Scenario, Integer> strike) {
            this.retryMillis = retryMillis;
            this.strike = strike;
        }

        void undo(Scenario s, int node) {
            switch (this) {
                case CRASH, POWER_CUT -> s.cluster.start(node);
                case PAUSE -> s.cluster.process(node).resume();
                case CUT_OFF_FROM_PEERS -> {
                    s.cluster.site().topology().mend(List.of(node), peersOf(s, node));
                    s.cluster.site().topology().mend(peersOf(s, node), List.of(node));
                }
                case REFUSES_PEERS_WHILE_CLIENTS_HANG -> throw new IllegalArgumentException("That lasts for good");
            }
        }
    }

    static Stream<Arguments> failuresAndTimes() {
        return Arrays.stream(Failure.values())
                .flatMap(failure -> IntStream.of(4_500, 1_000, 100)
                        .boxed()
                        .flatMap(beforeDue ->
                                Stream.of(false, true).map(leader -> Arguments.of(failure, beforeDue, leader))));
    }

    @ParameterizedTest
    @MethodSource("failuresAndTimes")
    void whatIsSentInTheGraceOutlastsAFailure(Failure failure, int beforeDueMillis, boolean ofCoordinator) {
        run(() -> {
            strike(failure, due - beforeDueMillis, ofCoordinator);
            sleepUntil(due - 20);
            IntStream.range(0, 20).forEach(_ -> send(s.clients.newSlowestWriter(), end - 1));

            assertThat(lagMillis()).isLessThan(boundAfterDelayedBatches(failure, beforeDueMillis));
            assertNoneIsLate();
        });
    }

    /**
     * A batch that has lost one detour may head a queue, whose next batch may be the first of its sender's to meet the node. So
     * may the retry of a batch that was refused until the cluster was back.
     */
    private long boundAfterDelayedBatches(Failure failure, int beforeDueMillis) {
        if (failure == Failure.CRASH) {
            return 10_000;
        }
        long sentBy = Math.max(beforeDueMillis + DETOUR_MILLIS, recoveryMillis() - beforeDueMillis + RETRY_MILLIS);
        return sentBy + DETOUR_MILLIS + PUBLISH_MILLIS;
    }

    private long recoveryMillis() {
        return s.clients.status().failures().stream()
                .flatMap(failure -> Stream.ofNullable(failure.cost().recoveryMillis()))
                .reduce(0L, Math::max);
    }

    static Stream<Arguments> failuresAndSeeds() {
        return Arrays.stream(Failure.values())
                .filter(failure -> failure != Failure.REFUSES_PEERS_WHILE_CLIENTS_HANG)
                .flatMap(failure -> IntStream.range(0, 4).mapToObj(seed -> Arguments.of(failure, seed)));
    }

    @ParameterizedTest
    @MethodSource("failuresAndSeeds")
    void whatIsSentAtAnyTimeOutlastsAFailureOfAnyLength(Failure failure, int seed) {
        s = new Scenario(seed);
        run(() -> {
            RandomGenerator random = s.world.random();
            long struckAt = due - random.nextInt(9_000);
            for (int sender = 0; sender < 40; sender++) {
                long sentAt = due - 20 - random.nextInt(sender % 2 == 0 ? 9_000 : 500);
                senders.add(s.world.fork(() -> {
                    sleepUntil(sentAt);
                    submit(s.clients.newSlowestWriter(), end - 1);
                }));
            }
            int victim = strike(failure, struckAt, seed % 2 == 0);
            s.world.after(random.nextInt(100, 12_000) * 1_000L, () -> failure.undo(s, victim));

            assertNoneIsLate();
        });
    }

    @ParameterizedTest
    @MethodSource("failuresAndTimes")
    void aFailureCostsNoMoreThanOneRetry(Failure failure, int beforeDueMillis, boolean ofCoordinator) {
        run(() -> {
            s.clients.writer().submitAt(end - 1);
            strike(failure, due - beforeDueMillis, ofCoordinator);

            long downMillis = millisUntilIngestIsBack();

            // Clients that have timed out meanwhile may meet the silent node only with their retry.
            boolean timedOut = failure != Failure.CRASH && downMillis > 3_500;
            assertThat(lagMillis())
                    .isLessThan(PUBLISH_MILLIS
                            + (timedOut
                                    ? downMillis - beforeDueMillis + RETRY_MILLIS + DETOUR_MILLIS
                                    : Math.max(failure.retryMillis, downMillis)));
            assertThat(lagWithoutRetryWaitMillis())
                    .isLessThan(Math.max(downMillis, 1_000) + (ofCoordinator ? UNSAVED_MILLIS + RUN_MILLIS : 500));
        });
    }

    @ParameterizedTest
    @EnumSource
    void aNodeThatHasBeenAwayForLongCostsOneRetry(Failure failure) {
        run(() -> {
            strike(failure, due - 10_500, false);

            assertThat(lagMillis() - failure.retryMillis).isBetween(0L, 550L);
        });
    }

    @ParameterizedTest
    @CsvSource({"9000,false", "5100,false", "3000,false", "1000,false", "1000,true"})
    void aWindowTellsHowMuchOfItsLagAfterACrashWasTheWaitForRetries(int beforeDueMillis, boolean ofCoordinator) {
        run(() -> {
            strike(Failure.CRASH, due - beforeDueMillis, ofCoordinator);
            long downMillis = millisUntilIngestIsBack();
            s.clients.publish(window);

            WindowSummary summary = s.cluster.engine(s.nodes - 1).summary(window, Duration.ZERO);
            assertThat(summary.publishedAt() - due).isBetween(2_000L, Math.max(2_000, downMillis) + 600);
            assertThat(summary.publishedAt() - due - summary.retryWaitMillis()).isBetween(0L, downMillis + 600);
        });
    }

    /** The node is no voter, so the metadata store has no leader to elect. */
    @ParameterizedTest
    @ValueSource(ints = {9_000, 5_100, 3_000, 1_000})
    void butForThatWaitAWorkersCrashCostsAboutASecondAtMost(int beforeDueMillis) {
        s.nodes = 7;
        run(() -> {
            strike(Failure.CRASH, due - beforeDueMillis, false);

            assertThat(lagMillis()).isLessThan(2_600);
            assertThat(lagWithoutRetryWaitMillis()).isLessThan(1_500);
        });
    }

    @Test
    void theWaitBeforeAnotherNodesShortPauseIsCountedToo() {
        s.nodes = 8;
        run(() -> {
            strike(Failure.CRASH, due - 800, false);
            sleepUntil(due + 1_300);
            s.cluster.process(5).pause();
            s.world.sleep(700);
            s.cluster.process(5).resume();

            assertThat(lagWithoutRetryWaitMillis()).isBetween(0L, 1_000L);
        });
    }

    /** One window waits for retries, and then two nodes are missing until 5 s after the next one is due. */
    @Test
    void aWindowIsNotCreditedWithTheWaitFromBeforeItWasDue() {
        run(() -> {
            submit(s.clients.writer(), end - 1);
            strike(Failure.PAUSE, due - 100, false);
            submit(s.clients.writer(), end);
            sleepUntil(due + 5_000);
            s.cluster.crash(2);
            restartAllLater();
            sleepUntil(due + 24_000);
            boolean isUp = s.clients
                    .reader()
                    .status(s.nodes - 1)
                    .filter(ClusterStatus::ready)
                    .isPresent();
            s.clients.publish(window + 1);

            WindowSummary next = s.cluster.engine(s.nodes - 1).summary(window + 1, Duration.ofMinutes(1));
            assertThat(next.retryWaitMillis())
                    .isBetween(0L, Math.max(0, next.closedAt() - due - (isUp ? 20_000 : 25_000)));
        });
    }

    @Test
    void stragglersAfterAWorkersCrashAddOnlyToThatWait() {
        s.nodes = 7;
        run(() -> {
            strike(Failure.CRASH, due - 3_000, false);
            sleepUntil(due - 500);
            IntStream.range(0, 3).forEach(_ -> send(s.clients.writer(), end - 1));

            assertThat(lagWithoutRetryWaitMillis()).isLessThan(1_500);
            assertNoneIsLate();
        });
    }

    /** The window is due while the batch waits in one node for an owner that it cannot reach, and then that node is paused. */
    @Test
    void aBatchThatWasWaitingInANodeWhenThatFellSilentIsWaitedFor() {
        run(() -> {
            sleepUntil(due - 300);
            s.cluster.site().topology().cut(List.of(3), List.of(1, 2, 4));
            IntStream.range(0, 30).forEach(_ -> send(s.clients.newSlowestWriter(), end - 1));
            sleepUntil(due + 600);
            s.cluster.process(3).pause();

            assertNoneIsLate();
        });
    }

    @Test
    void whatANewClusterRefusesWhileItWaitsForANodeIsNotLate() {
        s.clock = ClockMode.WALL;
        s.runFromTheStart(() -> {
            s.cluster.crash(4);
            send(s.clients.newSlowestWriter(), now());

            assertNoneIsLate();
        });
    }

    @Test
    void aClientMayMeetTwoNodesThatHaveCrashed() {
        run(() -> {
            strike(Failure.CRASH, due - 4_000, false);
            sleepUntil(due - 1_000);
            s.cluster.crash(2);
            restartAllLater();
            sleepUntil(due - 20);
            IntStream.range(0, 20).forEach(_ -> send(s.clients.newSlowestWriter(), end - 1));

            assertNoneIsLate();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"CRASH", "PAUSE"})
    void aNewCoordinatorKnowsForHowLongANodeHasBeenGone(Failure first) {
        run(() -> {
            strike(first, due - 15_000, false);
            strike(Failure.CRASH, due - 1_000, true);
            restartAllLater();
            long downMillis = millisUntilIngestIsBack();
            // Ingest may be back although some partition's state has two of its three copies on those nodes.
            boolean[] needsThem = {false};
            s.await("publish", () -> {
                needsThem[0] |= s.clients
                        .reader()
                        .status(s.nodes - 1)
                        .filter(status -> status.blockedBy().contains("could not reach enough nodes"))
                        .isPresent();
                return s.clients.reader().latest(s.nodes - 1).orElse(0L) >= window;
            });
            downMillis = needsThem[0] ? Math.max(downMillis, 20_000) : downMillis;

            // A request may meet both nodes, and if ingest has had to wait for them, hang in one as it
            // starts.
            long waitMillis = downMillis < 20_000
                    ? Math.max(first.retryMillis + RETRY_MILLIS, downMillis)
                    : downMillis - 1_000 + DETOUR_MILLIS;
            assertThat(lagMillis()).isLessThan(waitMillis + 600);
        });
    }

    @Test
    void aNewCoordinatorGoesOnWaitingForASilentNode() {
        run(() -> {
            strike(Failure.PAUSE, due - 3_000, false);
            sleepUntil(due - 1_500);
            IntStream.range(0, 20).forEach(_ -> send(s.clients.newSlowestWriter(), end - 1));
            strike(Failure.CRASH, due + 1_000, true);
            restartAllLater();

            assertNoneIsLate();
        });
    }

    /** The queue holds a hundredth of the input, and is still behind when the next window is due. */
    @Test
    void aSmallQueueThatDrainsSlowlyIsWaitedFor() {
        run(() -> {
            long start = now();
            s.world.after(5_000_000, () -> s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 20_000)));
            senders.add(s.world.fork(() -> {
                Writer writer = s.clients.newSlowestWriter();
                for (long time = start; time < start + 75_000; time += 500) {
                    sleepUntil(Math.max(time, now() + 300));
                    if (!writer.submitAt(time).accepts(time)) {
                        late++;
                    }
                }
            }));
            while (now() < start + 75_000) {
                long[] times = new long[100];
                Arrays.fill(times, now());
                s.world.start(() -> s.clients.writer().submitAt(times));
                s.world.sleep(500);
            }

            assertNoneIsLate();
        });
    }

    /** Without the outage each record would be sent as it is made. The sender is never faster than one batch in that gap. */
    @ParameterizedTest
    @ValueSource(ints = {1_500, 3_000, 4_500})
    void aQueueMayPauseBetweenItsBatchesForAsLongAsTheGrace(int gapMillis) {
        run(() -> {
            long start = now();
            s.world.after(5_000_000, () -> s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 20_000)));
            Writer writer = s.clients.newSlowestWriter();
            for (long time = start; time < start + 100_000; time += gapMillis * 5L / 4) {
                sleepUntil(Math.max(time, now() + gapMillis));
                submit(writer, time);
            }

            assertNoneIsLate();
        });
    }

    /** Without the failure the last batch of each queue would be sent half a second before the window is due. */
    @ParameterizedTest
    @EnumSource
    void aQueueWithPausesOutlastsAFailureInTheGrace(Failure failure) {
        run(() -> {
            strike(failure, due - 2_100, false);
            sleepUntil(due - 2_000);
            IntStream.range(0, 20)
                    .forEach(_ -> senders.add(s.world.fork(() -> {
                        Writer writer = s.clients.newSlowestWriter();
                        submit(writer, end - 1);
                        s.world.sleep(1_500);
                        submit(writer, end - 1);
                    })));

            long lagMillis = lagMillis();
            assertNoneIsLate();
            // A queue may have lost all the time from the failure to its last batch, and its next may still meet the
            // node.
            long lostMillis = lastVerdictAt - (due - 2_100);
            assertThat(lagMillis)
                    .isLessThan(failure == Failure.CRASH ? 10_000 : lostMillis + DETOUR_MILLIS + PUBLISH_MILLIS);
        });
    }

    static Stream<Arguments> failuresAndReturns() {
        return failuresAndTimes()
                .map(Arguments::get)
                .filter(given -> given[0] != Failure.REFUSES_PEERS_WHILE_CLIENTS_HANG)
                .flatMap(given -> IntStream.of(6_000, 8_500, 60_000)
                        .mapToObj(awayMillis -> Arguments.of(given[0], given[1], given[2], awayMillis)));
    }

    @ParameterizedTest
    @MethodSource("failuresAndReturns")
    void stragglersHoldAWindowOnlyWhileAFailureMayBeDelayingThem(
            Failure failure, int beforeDueMillis, boolean ofCoordinator, int awayMillis) {
        run(() -> {
            CompletableFuture<Void> stragglers = s.world.fork(this::straggle);
            int victim = strike(failure, due - beforeDueMillis, ofCoordinator);
            s.world.after(awayMillis * 1_000L, () -> failure.undo(s, victim));

            // They may be a queue that keeps meeting the node. The last one may itself lose 3.4 s at a silent one.
            int untilTheyEnd = STRAGGLING_MILLIS
                    + GRACE_MILLIS
                    + (failure == Failure.CRASH ? RETRY_MILLIS : 3_400 + DETOUR_MILLIS);
            // Its return is seen up to a round later.
            int untilItIsBack = awayMillis - beforeDueMillis + 250 + DETOUR_MILLIS;
            // A node that is cut off takes calls until it loses contact, and the last of them may cost a detour too.
            long leastBound = failure == Failure.CUT_OFF_FROM_PEERS
                    ? TimeLimits.CONTACT_MILLIS + DETOUR_MILLIS + PUBLISH_MILLIS
                    : 10_000;
            assertThat(lagMillis())
                    .as("the lag behind stragglers")
                    .isLessThan(Math.max(leastBound, Math.min(untilTheyEnd, untilItIsBack) + PUBLISH_MILLIS));
            stragglers.join();
        });
    }

    @ParameterizedTest
    @EnumSource
    void behindASlowNodeStragglersHoldAWindowOnlyWhileTheyKeepComing(Slowness slowness) {
        run(() -> {
            var _ = slowness.inflictOn(s.world, s.cluster.process(3).machine());
            window += 2;
            end += 2L * s.windowMillis;
            due += 2L * s.windowMillis;
            s.world.start(() -> {
                while (now() < due - 10_000) {
                    s.world.start(() -> s.clients.writer().submitAt(now() - 6_000));
                    s.world.sleep(100);
                }
            });
            CompletableFuture<Void> stragglers = s.world.fork(this::straggle);

            assertThat(lagMillis()).isLessThan(STRAGGLING_MILLIS + GRACE_MILLIS + RETRY_MILLIS + PUBLISH_MILLIS);
            stragglers.join();
        });
    }

    @Test
    void stragglersHoldNoWindowWithoutAFailureNorLongAfterOne() {
        run(() -> {
            s.world.start(() -> {
                while (now() < due + 2L * s.windowMillis) {
                    s.world.start(() -> s.clients.writer().submitAt(now() - 4_500));
                    s.world.sleep(200);
                }
            });
            assertThat(lagMillis()).isLessThan(300);

            int victim = strike(Failure.PAUSE, due + 1_000, false);
            s.world.sleep(8_000);
            s.cluster.process(victim).resume();
            window += 2;
            due += 2L * s.windowMillis;

            assertThat(lagMillis()).isLessThan(300);
        });
    }

    /** They may head a queue that has lost one detour, and whose next batch finds the port closed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void batchesThatAreHoursLateRaiseNoSetbackWhileANodeIsDown(int freshRecords) {
        run(() -> {
            strike(Failure.CRASH, due - 20_000, false);
            sleepUntil(due);
            s.world.start(() -> {
                while (now() < due + 3L * s.windowMillis) {
                    long[] times = new long[3 + freshRecords];
                    Arrays.fill(times, now());
                    Arrays.fill(times, 0, 3, now() - 3_600_000);
                    s.world.start(() -> s.clients.writer().submitAt(times));
                    s.world.sleep(1_000);
                }
            });
            window += 2;
            due += 2L * s.windowMillis;

            assertThat(lagMillis()).isLessThan(DETOUR_MILLIS + RETRY_MILLIS + PUBLISH_MILLIS);
        });
    }

    /** The other sender keeps the setback up, but moves on from window to window. A late batch must not stand for the first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchesThatAreHoursLateOrEmptyHoldNoWindowBesideASenderThatIsBehind(boolean empty) {
        int behindMillis = GRACE_MILLIS + 1_000;
        run(() -> {
            strike(Failure.CRASH, due - 20_000, false);
            s.world.start(() -> {
                while (now() < due + 4L * s.windowMillis) {
                    long[] times = empty ? new long[0] : new long[] {now() - 3_600_000};
                    s.world.start(() -> s.clients.writer().submitAt(times));
                    s.world.start(() -> s.clients.writer().submitAt(now() - behindMillis));
                    s.world.sleep(1_000);
                }
            });
            window += 2;
            due += 2L * s.windowMillis;

            assertThat(lagMillis()).isLessThan(behindMillis + DETOUR_MILLIS + RETRY_MILLIS + PUBLISH_MILLIS);
        });
    }

    @Test
    void justAfterACrashBatchesThatAreHoursLateDoNotGetTheSetbackOfTheAbsentNode() {
        int behindMillis = GRACE_MILLIS + 1_000;
        run(() -> {
            s.world.start(() -> {
                while (now() < due + 4L * s.windowMillis) {
                    s.world.start(() -> s.clients.writer().submitAt(now() - 3_600_000));
                    s.world.start(() -> s.clients.writer().submitAt(now() - behindMillis));
                    s.world.sleep(1_000);
                }
            });
            strike(Failure.CRASH, end - 3_000, false);

            assertThat(lagMillis()).isLessThan(behindMillis + DETOUR_MILLIS + RETRY_MILLIS + PUBLISH_MILLIS);
        });
    }

    /** As when its guard cannot check tokens. Whoever causes such refusals need not be a client, so they hold little. */
    @Test
    void aBatchThatANodeTurnsAwayUnseenIsWaitedForButNotForEver() {
        run(() -> {
            Writer writer = s.clients.newSlowestWriter();
            sleepUntil(due - 20);
            senders.add(s.world.fork(() -> {
                s.world.sleep(6_000);
                submit(writer, end - 1);
            }));
            s.world.start(() -> {
                while (now() < due + 20_000) {
                    s.cluster.process(2).start(() -> s.cluster.engine(2).noteTurnedAway());
                    s.world.sleep(2_000);
                }
            });

            assertThat(lagMillis()).isLessThan(10_000);
            assertNoneIsLate();
        });
    }

    /** A node is gone, stragglers keep coming, and one batch is turned away again and again. Each wait leads to the next. */
    @Test
    void waitsThatChainForEverTakeNoWindowPast90Seconds() {
        run(() -> {
            strike(Failure.PAUSE, due - 15_000, false);
            long firstEnd = end;
            s.world.start(() -> {
                while (true) {
                    s.cluster.process(2).start(() -> s.cluster.engine(2).notePushBack("never read"));
                    s.world.start(() -> s.clients.writer().submitAt(now(), Math.min(now(), firstEnd - 1)));
                    s.world.sleep(1_000);
                }
            });
            for (int turn = 0; turn < 3; turn++) {
                sleepUntil(end + 80_000);
                assertThat(lagMillis() + GRACE_MILLIS).isBetween(85_000L, 85_000L + PUBLISH_MILLIS);
                window++;
                end += s.windowMillis;
                due += s.windowMillis;
            }
        });
    }

    @Test
    void anOutageAmongSuchWaitsPutsTheBoundOffByJustItsLength() {
        run(() -> {
            strike(Failure.PAUSE, due - 15_000, false);
            s.world.start(() -> {
                while (true) {
                    s.cluster.process(2).start(() -> s.cluster.engine(2).notePushBack("never read"));
                    s.world.start(() -> s.clients.writer().submitAt(now(), Math.min(now(), end - 1)));
                    s.world.sleep(1_000);
                }
            });
            sleepUntil(end + 20_000);
            var running = s.cluster.nodes().stream()
                    .map(s.cluster::process)
                    .filter(process -> process.isRunning())
                    .toList();
            running.forEach(process -> process.pause());
            s.world.sleep(12_000);
            running.forEach(process -> process.resume());
            sleepUntil(end + 80_000);

            assertThat(lagMillis() + GRACE_MILLIS).isBetween(97_000L, 97_000L + PUBLISH_MILLIS);
        });
    }

    /** The coordinator does not miss a node for so short a time. The node takes a moment to read what has arrived. */
    @Test
    void aBatchThatWaitsOutAShortPauseIsNotLate() {
        run(() -> {
            sleepUntil(due - 30);
            s.cluster.process(3).pause();
            s.world.sleep(230);
            s.cluster.process(3).resume();
            s.world.sleep(50);
            send(s.clients.newSlowestWriter(), end - 1);

            assertNoneIsLate();
        });
    }

    /** The owners take input all along, so all of the lag is the wait for the old coordinator's own clients. */
    @Test
    void aChangeOfCoordinatorThatKeepsThePlanGivesNoGraceBack() {
        run(() -> {
            int coordinator = SuccessionTest.relieveCoordinator(s);
            strike(Failure.CRASH, due - 4_500, true);
            s.clients.publish(window);

            assertThat(s.clients.status().coordinator()).isNotEqualTo(coordinator);
            assertThat(s.clients.status().epoch()).isEqualTo(epochAtStrike);
            assertThat(lagWithoutRetryWaitMillis()).isLessThan(RUN_MILLIS);
        });
    }

    /** Sends batches that are 4.5 s old, and from the close on ones for its window, until that is published. */
    private void straggle() {
        sleepUntil(due - 10_000);
        while (now() < due + STRAGGLING_MILLIS) {
            s.world.start(() -> s.clients.writer().submitAt(Math.min(end - 1, now() - 4_500)));
            s.world.sleep(100);
        }
    }

    private void run(Runnable script) {
        s.clock = ClockMode.WALL;
        s.windowMillis = 20_000;
        s.grace = Duration.ofMillis(GRACE_MILLIS);
        s.workload = new Sums(40, 1, 2, false);
        s.run(() -> {
            window = s.cluster.settings().windowOf(now()) + 1;
            end = s.cluster.settings().startOf(window + 1);
            due = end + GRACE_MILLIS;
            script.run();
        });
    }

    private int strike(Failure failure, long time, boolean ofCoordinator) {
        sleepUntil(time - 50);
        ClusterStatus[] before = new ClusterStatus[1];
        s.await("name the coordinator", () -> {
            before[0] = s.clients.reader().recentStatus(s.nodes - 1).orElse(null);
            return before[0] != null && before[0].coordinator() >= 0;
        });
        epochAtStrike = before[0].epoch();
        int victim = ofCoordinator ? before[0].coordinator() : s.nodes - 2;
        sleepUntil(time);
        s.world.logFault(failure + " on node " + victim);
        failure.strike.accept(s, victim);
        return victim;
    }

    private static List<Integer> peersOf(Scenario s, int node) {
        return s.cluster.nodes().stream().filter(other -> other != node).toList();
    }

    /** Two nodes may hold two of a ledger's three copies, and then the cluster waits for one of them. */
    private void restartAllLater() {
        s.world.after(
                20_000_000,
                () -> s.cluster.nodes().forEach(node -> {
                    if (!s.cluster.process(node).isRunning()) {
                        s.cluster.crash(node);
                        s.cluster.start(node);
                    }
                }));
    }

    /** That time does not count against the grace. It is longest if the metadata store has lost its leader. */
    private long millisUntilIngestIsBack() {
        long start = now();
        s.await(
                "take input again",
                () -> s.clients
                        .reader()
                        .status(s.nodes - 1)
                        .filter(status -> status.ready() && status.epoch() > epochAtStrike)
                        .isPresent());
        return now() - start;
    }

    private void send(Writer writer, long time) {
        senders.add(s.world.fork(() -> submit(writer, time)));
    }

    private void submit(Writer writer, long time) {
        if (!writer.submitAt(time).accepts(time)) {
            late++;
        }
        lastVerdictAt = now();
    }

    /** Waits until the last node, which no failure here strikes, shows the window. */
    private long lagMillis() {
        s.world.sleep(Math.max(0, due - now()));
        s.await("publish", () -> s.clients.reader().latest(s.nodes - 1).orElse(0L) >= window);
        return now() - due;
    }

    private long lagWithoutRetryWaitMillis() {
        WindowSummary summary = s.cluster.engine(s.nodes - 1).summary(window, Duration.ofMinutes(1));
        return summary.publishedAt() - due - summary.retryWaitMillis();
    }

    private void assertNoneIsLate() {
        s.clients.expect("get all verdicts", () -> senders.forEach(CompletableFuture::join));
        assertThat(late).as("late records").isZero();
    }

    private void sleepUntil(long time) {
        s.world.sleep(Math.max(0, time - now()));
    }

    private long now() {
        return s.clients.watermark().now();
    }
}
