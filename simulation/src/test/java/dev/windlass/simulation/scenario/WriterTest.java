package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.protocol.Retries;
import dev.windlass.engine.protocol.WriterCalls;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.scenario.NeverLateTest.Failure;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Topology;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How named writers register, close windows, lapse and end, and what they cost. */
class WriterTest {
    private static final WriterTerms USUAL = WriterTerms.UNCHANGED;
    private static final WriterTerms AN_HOUR = WriterTerms.lasting(Duration.ofHours(1));

    private final Scenario s = new Scenario(1);

    @BeforeEach
    void waitOnlyForWriters() {
        s.clock = ClockMode.WALL;
        s.grace = Duration.ZERO;
        s.maxRetryWait = Duration.ZERO;
        s.workload = new Sums(40, 1, 2, false);
    }

    @Test
    void aWindowClosesOnceEveryMarkHasReachedItsEnd() {
        s.run(() -> {
            WriterState first = mark("a", 0, AN_HOUR);
            long window = first.firstOpenWindow();
            long end = s.cluster.settings().startOf(window + 1);
            mark("b", end + 2_000, AN_HOUR);
            WriterState second = mark("a", end - 1, USUAL);
            s.world.sleep(200_000);

            assertThat(List.of(first.registered(), second.registered())).containsExactly(true, false);
            assertThat(firstOpen()).isEqualTo(window);
            assertThat(s.clients.status().blockedBy()).contains("Window " + window, "writer 'a'");

            mark("a", end + 9_000, USUAL);
            assertThat(mark("a", end, USUAL).mark()).isEqualTo(end + 9_000);
            s.world.sleep(100);
            assertThat(firstOpen()).isEqualTo(window + 3);
            assertThat(s.clients.writer().writers())
                    .containsExactly(new WriterMark("a", end + 9_000), new WriterMark("b", end + 2_000));
        });
    }

    @Test
    void aMarkClosesNoWindowBeforeItsEndAndItsGrace() {
        s.grace = Duration.ofSeconds(3);
        s.run(() -> {
            mark("a", now() + 60_000, AN_HOUR);
            s.world.sleep(10_500);

            assertThat(firstOpen()).isEqualTo(windowOf(now() - 3_000));
        });
    }

    @Test
    void onTheManualClockAMarkNeitherClosesNorHolds() {
        s.clock = ClockMode.MANUAL;
        s.run(() -> {
            mark("ahead", 50_000, AN_HOUR);
            s.world.sleep(1_000);
            assertThat(firstOpen()).isZero();

            mark("behind", 0, AN_HOUR);
            s.clients.publish(3);
        });
    }

    /** The window closes at the very moment at which the writers register, each a millisecond after the last. */
    @Test
    void theFirstOpenWindowOfTheReplyStaysOpen() {
        s.run(() -> {
            for (int offset = -12; offset <= 12; offset++) {
                s.world.sleep(s.cluster.settings().startOf(windowOf(now()) + 2) + offset - now());
                long promised = mark("a", 0, USUAL).firstOpenWindow();
                s.world.sleep(300);

                assertThat(firstOpen()).isEqualTo(promised);
                s.clients.writer().endWriter("a");
            }
        });
    }

    @Test
    void aSilentWriterLapsesAfterItsTimeOutAndItsNextCallRegistersItAgain() {
        s.run(() -> {
            long window = mark("a", 0, USUAL).firstOpenWindow();
            s.world.sleep(9_950);
            assertThat(firstOpen()).isEqualTo(window);

            s.world.sleep(400);
            assertThatWindowsFollowTheClock();
            assertThat(s.clients.writer().writers()).isEmpty();
            assertThat(s.clients.status().writers().recentLapses()).isOne();

            WriterState again = mark("a", 0, USUAL);
            assertThat(again.registered()).isTrue();
            assertThat(again.promisedFromWindow()).isGreaterThanOrEqualTo(window + 10);
        });
    }

    /** The coordinator stays in office, but two nodes cannot store three copies. */
    @Test
    void timeInWhichIngestIsDownDoesNotCountAndAClientGetsTimeToRetryAfterIt() {
        s.nodes = 3;
        s.run(() -> {
            long window =
                    mark("a", 0, WriterTerms.lasting(Duration.ofSeconds(3))).firstOpenWindow();
            s.crash(s.cluster.process((s.clients.status().coordinator() + 1) % s.nodes), 50_000);
            s.world.sleep(50_000);
            s.await("take input again", () -> s.clients.status().ready());
            s.world.sleep(5_500);
            assertThat(firstOpen()).isEqualTo(window);

            s.world.sleep(2_000);
            assertThatWindowsFollowTheClock();
        });
    }

    @ParameterizedTest
    @CsvSource({"PAUSE,2", "PAUSE,3", "POWER_CUT,3"})
    void aWriterWhoseCallMeetsOneSilentNodeAfterAnotherDoesNotLapse(Failure failure, int silent) {
        s.nodes = 9;
        s.run(() -> {
            for (int node = 5; node < 5 + silent; node++) {
                failure.strike.accept(s, node);
                s.world.sleep(20_000);
            }
            long window = mark("a", 0, USUAL).promisedFromWindow();
            s.world.sleep(1_000);

            assertThat(s.clients.newSlowestWriter(5).mark("a", 0, USUAL).promisedFromWindow())
                    .isEqualTo(window);
            s.world.sleep(4_000 + silent * Retries.DETOUR_MILLIS);
            assertThat(s.clients.writer().writers()).isEmpty();
        });
    }

    /** Its call hangs at each port for a time-out. The cuts may heal while it does so at the last. */
    @ParameterizedTest
    @CsvSource({"2,0,false", "2,30000,false", "3,30000,false", "2,30000,true"})
    void aWriterWhoseCallMeetsOneCutClientPortAfterAnotherDoesNotLapse(int ports, long cutMillis, boolean heals) {
        s.run(() -> {
            Topology topology = s.cluster.site().topology();
            topology.cutPort(
                    Topology.Port.CLIENTS, s.cluster.nodes(), s.cluster.nodes().subList(1, 1 + ports));
            s.world.sleep(cutMillis);
            long window = mark("a", 0, USUAL).promisedFromWindow();
            s.world.sleep(1_000 + ports * 6_000L - 5_000);
            if (heals) {
                topology.mendPorts();
            }
            s.world.sleep(5_000);

            assertThat(mark("a", 0, USUAL).promisedFromWindow()).isEqualTo(window);
            s.world.sleep(4_000 + ports * Retries.DETOUR_MILLIS);
            assertThat(s.clients.writer().writers()).isEmpty();
        });
    }

    @Test
    void aTimeOutThatIsNamedHoldsThoughNodesAreSilent() {
        s.nodes = 9;
        s.run(() -> {
            s.clients.leaveOut(Set.of(5, 6));
            for (int node : List.of(5, 6)) {
                s.cluster.process(node).pause();
                s.world.sleep(20_000);
            }
            mark("a", 0, WriterTerms.lasting(Duration.ofSeconds(10)));
            s.world.sleep(10_400);

            assertThat(s.clients.writer().writers()).isEmpty();
        });
    }

    @Test
    void aMarkThatIsLostWithTwoNodesOnlyKeepsWindowsOpenUntilTheNext() {
        s.nodes = 7;
        s.run(() -> {
            long window = mark("a", 0, AN_HOUR).promisedFromWindow();
            long time = now() + 2_000;
            onNode(6, node -> s.cluster.engine(node).mark("a", time, USUAL));
            s.cluster.crash(s.clients.status().coordinator());
            s.cluster.crash(6);
            s.world.sleep(30_000);
            assertThat(firstOpen()).isBetween(window, windowOf(time));

            assertThat(mark("a", now() + 60_000, USUAL).promisedFromWindow()).isEqualTo(window);
            s.world.sleep(500);
            assertThatWindowsFollowTheClock();
        });
    }

    @Test
    void batchesThatNameAWriterKeepItAlive() {
        s.run(() -> {
            long time = now();
            mark("a", time, WriterTerms.lasting(Duration.ofSeconds(3)));
            Writer client = s.clients.newWriter();
            client.sayWriter("a");
            for (int batch = 0; batch < 15; batch++) {
                s.world.sleep(2_000);
                assertThat(client.submitAt(time).accepts(time)).isTrue();
            }
        });
    }

    @Test
    void aWriterLivesWhileItsBatchArrivesAndItsTimeOutRunsFromTheVerdict() {
        s.run(() -> {
            long time = now();
            mark("a", time, WriterTerms.lasting(Duration.ofSeconds(3)));
            CompletableFuture<Void> ended = new CompletableFuture<>();
            s.cluster.process(1).start(() -> {
                try (BatchArrival arrival = s.cluster.engine(1).expectBatch("slow")) {
                    arrival.noteWriter("a");
                    s.world.sleep(30_000);
                }
                ended.complete(null);
            });
            s.await("end the upload", ended::isDone);
            s.world.sleep(2_900);
            assertThat(firstOpen()).isEqualTo(windowOf(time));

            s.world.sleep(1_000);
            assertThatWindowsFollowTheClock();
        });
    }

    /** The node has only just relayed another writer's sign of life. */
    @Test
    void aBatchAtTheEndOfTheTimeOutCounts() {
        s.run(() -> {
            WriterTerms brief = WriterTerms.lasting(Duration.ofSeconds(2));
            mark("other", 0, AN_HOUR);
            mark("a", 0, brief);
            s.world.sleep(1_850);
            showBatchOf("other", 1);
            s.world.sleep(50);
            showBatchOf("a", 1);
            s.world.sleep(1_500);

            assertThat(mark("a", 0, brief).registered()).isFalse();
        });
    }

    @Test
    void batchesKeepAWriterAliveHoweverShortItsTimeOut() {
        s.run(() -> {
            mark("a", 0, WriterTerms.lasting(Duration.ofMillis(200)));
            for (int batch = 0; batch < 40; batch++) {
                showBatchOf("a", 1);
                s.world.sleep(50);
            }

            assertThat(mark("a", 0, USUAL).registered()).isFalse();
        });
    }

    @Test
    void aBatchCountsThoughItsNodeIsCutOffForLongerThanARelayIsTried() {
        s.nodes = 7;
        s.run(() -> {
            mark("a", 0, WriterTerms.lasting(Duration.ofSeconds(60)));
            s.world.sleep(40_000);
            Failure.CUT_OFF_FROM_PEERS.strike.accept(s, 6);
            showBatchOf("a", 6);
            s.world.sleep(10_000);
            Failure.CUT_OFF_FROM_PEERS.undo(s, 6);
            s.world.sleep(45_000);

            assertThat(mark("a", 0, USUAL).registered()).isFalse();
        });
    }

    /** The writer's last call is that batch, or a later one at another node. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aSignOfLifeThatACutHasHeldUpDoesNotRenewADeadWriter(boolean marksLater) {
        s.nodes = 7;
        s.run(() -> {
            WriterTerms terms = WriterTerms.lasting(Duration.ofSeconds(60));
            mark("a", 0, terms);
            Failure.CUT_OFF_FROM_PEERS.strike.accept(s, 6);
            s.world.sleep(15_000);
            showBatchOf("a", 6);
            if (marksLater) {
                s.world.sleep(15_000);
                onNode(0, node -> s.cluster.engine(node).beginCallOf("a").run());
            }
            s.world.sleep(30_000);
            Failure.CUT_OFF_FROM_PEERS.undo(s, 6);
            s.world.sleep(25_000);
            assertThat(s.clients.writer().writers()).hasSize(1);

            s.world.sleep(20_000);
            assertThat(s.clients.writer().writers()).isEmpty();
        });
    }

    /** A batch's answer does not wait for its sign of life, so the writer may have no reason to call again soon. */
    @Test
    @KnownBug(fails = "the writer has lapsed")
    void aBatchCountsThoughItsNodeStaysCutFromTheCoordinator() {
        s.nodes = 7;
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            mark("a", 0, WriterTerms.lasting(Duration.ofSeconds(60)));
            s.world.sleep(40_000);
            s.cluster.site().topology().cut(List.of(6), List.of(coordinator));
            showBatchOf("a", 6);
            s.world.sleep(55_000);

            assertThat(mark("a", 0, USUAL).registered())
                    .as("the writer has lapsed")
                    .isFalse();
        });
    }

    @Test
    void aDeadWriterLapsesThoughNoCoordinatorLastsForItsTimeOut() {
        s.run(() -> {
            mark("a", 0, WriterTerms.lasting(Duration.ofSeconds(20)));
            for (int term = 0; term < 6; term++) {
                s.world.sleep(8_000);
                s.crash(s.cluster.process(s.clients.status().coordinator()), 1_000);
            }

            assertThat(s.clients.writer().writers()).isEmpty();
        });
    }

    /** The successor must not go on from the silence that was stored before the call. */
    @Test
    void aCallThatBreaksALongSilenceOutlastsItsCoordinator() {
        s.run(() -> {
            long window = mark("a", 0, USUAL).firstOpenWindow();
            int coordinator = s.clients.status().coordinator();
            s.world.sleep(9_500);
            mark("a", 0, USUAL);
            s.cluster.crash(coordinator);
            s.world.sleep(9_900);

            assertThat(firstOpen()).isEqualTo(window);
        });
    }

    @Test
    void aSuccessorKnowsTheMarkOfAWriterThatHasLongBeenIdle() {
        s.run(() -> {
            mark("a", 0, AN_HOUR);
            mark("a", now() + 600_000, USUAL);
            s.world.sleep(11_000);
            s.cluster.crash(s.clients.status().coordinator());
            s.world.sleep(3_000);

            assertThatWindowsFollowTheClock();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorShowsTheLastMarkAndClosesByIt(boolean throughCoordinator) {
        s.run(() -> {
            mark("a", 0, AN_HOUR);
            int coordinator = s.clients.status().coordinator();
            long time = now() + 600_000;
            onNode(
                    (coordinator + (throughCoordinator ? 0 : 2)) % s.nodes,
                    node -> s.cluster.engine(node).mark("a", time, USUAL));

            s.cluster.crash(coordinator);

            assertThat(s.clients.writer().writers()).containsExactly(new WriterMark("a", time));
            s.world.sleep(3_000);
            assertThatWindowsFollowTheClock();
        });
    }

    @Test
    void aSuccessorTakesNoMarkFromAnEarlierRegistrationOfTheName() {
        s.run(() -> {
            int coordinator = s.clients.status().coordinator();
            onNode((coordinator + 2) % s.nodes, node -> s.cluster.engine(node).mark("a", now() + 600_000, AN_HOUR));
            s.clients.writer().endWriter("a");
            long window = mark("a", 0, AN_HOUR).firstOpenWindow();

            s.cluster.crash(coordinator);
            s.world.sleep(8_000);

            assertThat(firstOpen()).isEqualTo(window);
        });
    }

    /** The coordinator dies at each of its first steps, also between storing the writer and answering. */
    @Test
    void aCallSaysThatItHasRegisteredThoughItsCoordinatorDies() {
        s.run(() -> {
            for (int step = 0; step < 12; step++) {
                String name = "writer-" + step;
                int coordinator = s.clients.status().coordinator();
                s.world.after(step * 700L, () -> {
                    s.cluster.crash(coordinator);
                    s.world.after(1_000_000, () -> s.cluster.start(coordinator));
                });

                onNode(
                        (coordinator + 2) % s.nodes,
                        node -> assertThat(s.cluster
                                        .engine(node)
                                        .mark(name, 0, AN_HOUR)
                                        .registered())
                                .isTrue());

                s.world.sleep(7_000);
                s.clients.awaitHealth();
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "other"})
    void aSoleWriterLapsesOnlyOnceAnotherSendersBatchIsAccepted(String otherName) {
        s.run(() -> {
            Writer own = s.clients.newWriter();
            own.sayWriter("a");
            Writer other = s.clients.newWriter();
            other.sayWriter(otherName);
            other.submitAt(now() + 1_000);
            long window = mark("a", 0, new WriterTerms(2_000L, true)).firstOpenWindow();
            own.submitAt(now());
            other.submitAt(0);
            Rows change = new Rows(s.cluster.plan().inputWidth());
            s.workload.addRecord(change, 0, s.world.random());
            onNode(1, node -> s.cluster.engine(node).submit(Submission.ordered("tags", 1, change, new byte[0])));
            s.world.sleep(30_000);
            s.crash(s.cluster.process(s.clients.status().coordinator()), 1_000);
            s.world.sleep(30_000);
            assertThat(firstOpen()).isEqualTo(window);

            other.submitAt(now());
            s.world.sleep(600);
            assertThatWindowsFollowTheClock();
        });
    }

    @Test
    void aRepeatThatAddsNothingLetsNoSoleWriterLapse() {
        s.run(() -> {
            Rows records = new Rows(s.cluster.plan().inputWidth());
            s.workload.addRecord(records, now() + 2_000, s.world.random());
            Consumer<Integer> send =
                    node -> s.cluster.engine(node).submit(new Submission("old", 1, records, new byte[0]));
            onNode(1, send);
            s.world.sleep(500);
            long window = mark("a", 0, new WriterTerms(2_000L, true)).firstOpenWindow();
            s.world.sleep(4_000);

            onNode(2, send);
            s.world.sleep(4_000);

            assertThat(firstOpen()).isEqualTo(window);
        });
    }

    @Test
    void aBatchJustAfterASoleWritersLastCallLetsItLapse() {
        s.run(() -> {
            mark("a", 0, new WriterTerms(2_000L, true));
            s.clients.newWriter().submitAt(now());
            s.world.sleep(2_500);

            assertThatWindowsFollowTheClock();
        });
    }

    @Test
    void aWriterThatEndsCostsNoWaitAndStaysEnded() {
        s.run(() -> {
            mark("a", 0, AN_HOUR);
            s.world.sleep(3_000);
            mark("a", 0, USUAL);
            long start = now();
            s.clients.writer().endWriter("a");
            assertThat(now() - start).isLessThan(50);

            s.cluster.crash(s.clients.status().coordinator());
            s.world.sleep(3_000);
            assertThatWindowsFollowTheClock();
        });
    }

    @Test
    void aWriterAndAHoldOfOneNameAreApart() {
        s.run(() -> {
            long window = mark("a.b", 0, AN_HOUR).firstOpenWindow();
            s.clients.writer().hold("a", 0, Duration.ofHours(1));
            s.clients.writer().releaseHold("a");
            s.clients.writer().endWriter("a");
            s.world.sleep(3_000);

            assertThat(firstOpen()).isEqualTo(window);
        });
    }

    @Test
    void aMarkInMicrosecondsIsRefusedAndRegistersNothing() {
        s.run(() -> {
            onNode(
                    1,
                    node -> assertThatThrownBy(() -> s.cluster.engine(node).mark("a", 1_000 * now(), USUAL))
                            .hasMessageContaining("more than a year"));

            assertThat(s.clients.writer().writers()).isEmpty();
        });
    }

    @Test
    void marksCostNoWriteToTheVoters() {
        s.windowMillis = 3_600_000;
        s.run(() -> {
            mark("a", now(), USUAL);
            long start = now();
            long writes = metadataWritesDuring(() -> IntStream.range(0, 500).forEach(_ -> mark("a", now(), USUAL)));

            // The lease is renewed every 400 ms.
            assertThat(writes).isLessThanOrEqualTo((now() - start) / 400 + 2);
        });
    }

    @Test
    void tenThousandWritersShareFewWritesAndOutlastTheirCoordinator() {
        s.run(() -> {
            long time = now() + 600_000;
            long writes = metadataWritesDuring(() -> IntStream.range(0, WriterCalls.MAX_WRITERS)
                    .mapToObj(number -> s.world.fork(() -> mark("writer-" + number, time, AN_HOUR)))
                    .toList()
                    .forEach(CompletableFuture::join));
            assertThat(writes).isLessThan(300);
            onNode(
                    1,
                    node -> assertThatThrownBy(() -> s.cluster.engine(node).mark("more", time, USUAL))
                            .isInstanceOfSatisfying(
                                    EngineException.class,
                                    refusal ->
                                            assertThat(refusal.reason()).isEqualTo(EngineException.Reason.OVERLOADED)));
            s.clients.writer().hold("feed", time, Duration.ofHours(1));

            s.cluster.crash(s.clients.status().coordinator());
            s.world.sleep(3_000);
            assertThat(s.clients.writer().writers()).hasSize(WriterCalls.MAX_WRITERS);
        });
    }

    /** The writer gives up on a node after 3 s. A node that stays away must cost the later windows nothing. */
    @ParameterizedTest
    @CsvSource({"CRASH,false,1500", "CRASH,true,1500", "PAUSE,false,4000", "PAUSE,true,4000", "POWER_CUT,false,4000"})
    void aFailureCostsOnlyItsFailover(Failure failure, boolean ofCoordinator, long limitMillis) {
        s.nodes = 7;
        s.run(() -> {
            Writer client = s.clients.newWriter();
            s.clients.newNamedWriter("a", Duration.ofSeconds(10), client).start();
            long first = windowOf(now());
            int victim = ofCoordinator ? s.clients.status().coordinator() : 5;
            s.world.sleep(s.cluster.settings().startOf(first + 2) - 50 - now());
            failure.strike.accept(s, victim);
            s.world.sleep(15_000);
            if (failure == Failure.CRASH) {
                // Each refused call makes the simulated client pause for up to 400 ms, which is no lag of the cluster.
                client.leaveOut(Set.of(victim));
            }
            s.world.sleep(15_000);

            assertThat(worstLagMillis(first, first + 10)).isLessThan(limitMillis);
            assertThat(worstLagMillis(first + 20, first + 28)).isLessThan(100);
        });
    }

    @ParameterizedTest
    @CsvSource({"CRASH,false,1500", "CRASH,true,1500", "PAUSE,false,3000", "PAUSE,true,3500", "POWER_CUT,false,3000"})
    void aFailureCostsLessIfTheClientLeavesStoppedNodes(Failure failure, boolean ofCoordinator, long limitMillis) {
        assertLagThrough(failure, ofCoordinator, limitMillis, window -> worstLagMillis(window, window), client -> {
            client.leaveStoppedNodes();
            s.clients.newNamedWriter("a", Duration.ofSeconds(10), client).start();
        });
    }

    /** This client cannot tell which node has stopped. It meets that one again and again, and gives it up after 3 s each time. It makes one call at a time, so a window's lag counts from the first call that could close it. */
    @ParameterizedTest
    @CsvSource({"CRASH,false,1500", "CRASH,true,1500", "PAUSE,false,4000", "PAUSE,true,4000", "POWER_CUT,false,4000"})
    void aFailureCostsASimpleClientOnlyItsTimeOut(Failure failure, boolean ofCoordinator, long limitMillis) {
        NavigableSet<Long> callTimes = new TreeSet<>();
        LongUnaryOperator lagSinceCall = window -> {
            WindowSummary summary = s.cluster.engine(s.nodes - 1).summary(window, Duration.ZERO);
            return summary.publishedAt() - callTimes.tailSet(summary.dueAt()).first();
        };
        assertLagThrough(failure, ofCoordinator, limitMillis, lagSinceCall, client -> {
            client.mark("a", now(), WriterTerms.lasting(Duration.ofSeconds(10)));
            s.world.start(() -> {
                while (true) {
                    s.world.sleep(Math.min(200, s.cluster.settings().startOf(windowOf(now()) + 1) - now()));
                    callTimes.add(now());
                    client.mark("a", this::now, WriterTerms.lasting(Duration.ofSeconds(10)));
                }
            });
        });
    }

    private void assertLagThrough(
            Failure failure,
            boolean ofCoordinator,
            long limitMillis,
            LongUnaryOperator lagOf,
            Consumer<Writer> startMarking) {
        s.nodes = 7;
        s.run(() -> {
            Writer client = s.clients.newWriter();
            startMarking.accept(client);
            long first = windowOf(now());
            int victim = ofCoordinator ? s.clients.status().coordinator() : 5;
            s.world.sleep(s.cluster.settings().startOf(first + 2) - 50 - now());
            long struckAt = s.world.millis();
            boolean ledTheStore = s.cluster.site().metadataLeader() == victim;
            failure.strike.accept(s, victim);
            s.world.sleep(15_000);
            // The simulated client would go on meeting the dead node, and its own random pauses would count as lag.
            client.leaveOut(Set.of(victim));
            s.world.sleep(15_000);

            // Only the election that replaces the victim is excused, for as long as the simulated store may take.
            long electedAfterMillis = s.cluster.site().metadataElectedAtMillis() - struckAt;
            long electionMillis = ledTheStore ? Math.clamp(electedAfterMillis, 0, 3_000) : 0;
            assertThat(LongStream.rangeClosed(first, first + 10)
                            .map(lagOf)
                            .max()
                            .orElseThrow())
                    .isLessThan(limitMillis + electionMillis);
            assertThat(worstLagMillis(first + 20, first + 28)).isLessThan(failure == Failure.CRASH ? 500 : 100);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void aWindowWaitsForPlainSendersNoLongerThanTheOperatorAllows(int limitMillis) {
        s.nodes = 7;
        s.grace = Duration.ofSeconds(1);
        s.maxRetryWait = Duration.ofMillis(limitMillis);
        s.run(() -> {
            s.cluster.process(5).pause();
            s.world.sleep(30_000);
            long last = s.clients.status().published();

            assertThat(worstLagMillis(last - 5, last)).isBetween((long) limitMillis, limitMillis + 200L);
        });
    }

    private WriterState mark(String name, long mark, WriterTerms terms) {
        return s.clients.writer().mark(name, mark, terms);
    }

    private void showBatchOf(String writer, int node) {
        s.cluster
                .process(node)
                .start(() -> s.cluster.engine(node).beginCallOf(writer).run());
    }

    private void onNode(int node, Consumer<Integer> call) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        s.cluster.process(node).start(() -> {
            call.accept(node);
            done.complete(null);
        });
        s.await("answer", done::isDone);
    }

    private long metadataWritesDuring(Runnable work) {
        long[] writes = {0};
        s.meter().set((operation, _) -> {
            writes[0] += operation == Operation.METADATA_WRITE ? 1 : 0;
            return false;
        });
        work.run();
        return writes[0];
    }

    private long worstLagMillis(long first, long last) {
        return LongStream.rangeClosed(first, last)
                .map(window -> {
                    WindowSummary summary = s.cluster.engine(s.nodes - 1).summary(window, Duration.ZERO);
                    return summary.publishedAt() - summary.dueAt();
                })
                .max()
                .orElseThrow();
    }

    private void assertThatWindowsFollowTheClock() {
        assertThat(firstOpen()).isGreaterThanOrEqualTo(windowOf(now() - 200));
    }

    private long firstOpen() {
        s.await("name the first open window", () -> s.clients.status().firstOpenWindow() != null);
        return s.clients.status().firstOpenWindow();
    }

    private long windowOf(long time) {
        return s.cluster.settings().windowOf(time);
    }

    private long now() {
        return s.clients.watermark().now();
    }
}
