package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.wire.Rpc;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.world.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node fails and returns, and no read at another node waits for that. Each read asks every partition, and is checked. */
class ReadsThroughFaultsTest {
    private static final int MAX_READ_MILLIS = 250;
    private static final int READS_APART_MILLIS = 40;
    private static final int DOWN_MILLIS = 4_000;
    private static final int SETTLE_MILLIS = 3_000;

    private final List<CompletableFuture<Void>> reads = new ArrayList<>();
    private long nextWindow;
    private boolean done;

    enum Victim {
        WORKER,
        COORDINATOR,
        METADATA_LEADER
    }

    enum Harm {
        CRASH,
        POWER_CUT,
        PAUSE,
        CUT_OFF
    }

    static Stream<Arguments> faults() {
        return Stream.of(Victim.values())
                .flatMap(victim -> Stream.of(Harm.values()).map(harm -> Arguments.of(victim, harm)));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void whileWindowsArePublished(Victim kind, Harm harm) {
        Scenario s = scenario(1);
        s.run(() -> {
            warmUp(s);
            int victim = nodeOf(s, kind);
            s.world.start(() -> keepReading(s, victim));
            CompletableFuture<Void> windows = s.world.fork(() -> {
                while (!done) {
                    publish(s);
                    s.world.sleep(500);
                }
            });

            s.world.sleep(500 + s.world.random().nextInt(1_000));
            strike(s, victim, harm);
            s.world.sleep(DOWN_MILLIS);
            s.await("hand the partitions back", () -> partitionsOf(s, victim) == s.partitions / s.nodes);
            s.world.sleep(1_000);
            finish(s, windows);
        });
    }

    /** Its standbys must get the window without it. */
    @ParameterizedTest
    @EnumSource(Harm.class)
    void whenAnOwnerFailsBetweenItsLastReportAndTheCommit(Harm harm) {
        Scenario s = scenario(2);
        s.run(() -> {
            warmUp(s);
            int coordinator = nodeOf(s, Victim.COORDINATOR);
            int victim = Stream.of(3, 4, 2)
                    .filter(node ->
                            node != coordinator && node != s.cluster.site().metadataLeader())
                    .findFirst()
                    .orElseThrow();
            s.world.start(() -> keepReading(s, victim));
            s.submit(nextWindow, 50);
            s.world.start(() -> s.close(nextWindow));
            // Once the changes are being logged, the coordinator's next write is the commit, or now and then its lease.
            boolean[] logging = {false};
            s.meter().set((operation, process) -> {
                logging[0] |= operation == Operation.LEDGER_APPEND && process.node() == victim;
                if (logging[0] && operation == Operation.METADATA_WRITE && process.node() == coordinator) {
                    s.world.after(0, () -> strike(s, victim, harm));
                    return true;
                }
                return false;
            });

            s.world.sleep(DOWN_MILLIS);
            assertThat(s.clients.reader().shown()).isEqualTo(nextWindow);
            finish(s, CompletableFuture.completedFuture(null));
        });
    }

    /** The failure comes a little later in each run, so that it meets every stage of the commit. The coordinator lives on. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenTheMetadatasLeaderFailsDuringACommit(boolean eachPassHasItsOwnLedger) {
        for (int run = 0; run < 100; run++) {
            long delayMicros = run % 20 * 100L;
            Scenario s = scenario(run);
            s.tuning = eachPassHasItsOwnLedger ? s.tuning.withSegmentBytes(1) : s.tuning;
            s.run(() -> {
                warmUp(s);
                int coordinator = nodeOf(s, Victim.COORDINATOR);
                int victim = nodeOf(s, Victim.METADATA_LEADER);
                if (victim == coordinator) {
                    return;
                }
                s.world.start(() -> keepReading(s, victim));
                s.submit(nextWindow, 50);
                s.world.start(() -> s.close(nextWindow));
                boolean[] logging = {false};
                s.meter().set((operation, process) -> {
                    logging[0] |= operation == Operation.LEDGER_APPEND;
                    if (logging[0] && operation == Operation.METADATA_WRITE && process.node() == coordinator) {
                        s.world.after(delayMicros, () -> strike(s, victim, Harm.POWER_CUT));
                        return true;
                    }
                    return false;
                });

                s.world.sleep(SETTLE_MILLIS);
                finish(s, CompletableFuture.completedFuture(null));
            });
            reads.clear();
            nextWindow = 0;
            done = false;
        }
    }

    /** Lookups that were under way through the pause must not teach their node that lookups take seconds. */
    @Test
    void afterTheReadersOwnNodeWasPaused() {
        Scenario s = scenario(3);
        s.run(() -> {
            warmUp(s);
            NodeProcess reader = s.cluster.process(nodeOf(s, Victim.WORKER));
            ComponentsReader[] window = new ComponentsReader[1];
            reader.start(() -> window[0] = ComponentsJob.CONTRACTION.reader(
                    s.cluster.engine(reader.node()).open(nextWindow - 1)));
            s.await("open the window", () -> window[0] != null);
            List<CompletableFuture<Labels>> paused = new ArrayList<>();
            reader.start(() -> {
                paused.addAll(lookUpAll(window[0]));
                reader.pause();
            });
            s.world.sleep(500);
            reader.resume();
            s.await("end the lookups", () -> paused.stream().allMatch(CompletableFuture::isDone));
            s.clients.awaitHealth();
            s.world.sleep(SETTLE_MILLIS);

            List<CompletableFuture<Labels>> later = new ArrayList<>();
            strike(s, (reader.node() + 1) % s.nodes, Harm.POWER_CUT);
            reader.start(() -> later.addAll(lookUpAll(window[0])));
            s.world.sleep(MAX_READ_MILLIS);

            assertThat(later).hasSameSizeAs(paused).isNotEmpty().allMatch(CompletableFuture::isDone);
            assertThat(later.stream().map(lookup -> lookup.join().sizes()[0]))
                    .containsExactlyElementsOf(paused.stream()
                            .map(lookup -> lookup.join().sizes()[0])
                            .toList());
        });
    }

    /** Each lookup is of a payment's four ids, in a graph with one giant, so that rows share messages and take shortcuts. */
    @ParameterizedTest
    @MethodSource("faults")
    void noSmallLookupTakes50Milliseconds(Victim kind, Harm harm) {
        Scenario s = scenario(6);
        s.run(() -> {
            s.submit(0, 150);
            warmUp(s);
            int victim = nodeOf(s, kind);
            SmallLookups lookups = new SmallLookups(s, 200);
            s.world.after(50_000, () -> strike(s, victim, harm));
            for (int turn = 0; turn < 300; turn++) {
                lookups.startOn((victim + 1 + turn % (s.nodes - 1)) % s.nodes);
                s.world.sleep(turn < 100 ? 2 : 15);
            }

            assertThat(lookups.checkAndGetLongestMillis()).isLessThan(50);
        });
    }

    /** The other nodes on a lookup's way have asked the dead one nothing, and so do not know. */
    @Test
    void onlyANodesFirstLookupsWaitForADeadOne() {
        Scenario s = scenario(5);
        s.nodes = 8;
        s.partitions = 16;
        s.run(() -> {
            s.submit(0, 150);
            warmUp(s);
            NodeProcess reader = s.cluster.process(nodeOf(s, Victim.WORKER));
            strike(s, (reader.node() + 1) % s.nodes, Harm.POWER_CUT);
            CompletableFuture<List<Long>> times = new CompletableFuture<>();
            reader.start(() -> {
                ComponentsReader window = ComponentsJob.CONTRACTION.reader(
                        s.cluster.engine(reader.node()).open(nextWindow - 1));
                window.labels(0, 1).forEachRemaining(_ -> {});
                long start = s.world.millis();
                List<CompletableFuture<Long>> lookups = LongStream.range(0, 200)
                        .mapToObj(account -> window.lookupAsync(AccountIds.of(AccountId.of(account)))
                                .thenApply(_ -> s.world.millis() - start))
                        .toList();
                times.complete(lookups.stream().map(CompletableFuture::join).toList());
            });
            s.await("end the lookups", times::isDone);

            assertThat(times.join().stream().filter(millis -> millis >= Rpc.LATE_MILLIS))
                    .isEmpty();
        });
    }

    @Test
    void whenTheCoordinatorFailsJustAfterItHasPublishedTheNextWindow() {
        Scenario s = scenario(4);
        s.run(() -> {
            warmUp(s);
            int coordinator = nodeOf(s, Victim.COORDINATOR);
            int reader = (coordinator + 1) % s.nodes;
            CompletableFuture<Void> failed = new CompletableFuture<>();
            CompletableFuture<List<Long>> accounts = new CompletableFuture<>();
            s.cluster
                    .process(reader)
                    .start(() -> accounts.complete(s.cluster.engine(reader).readLatest(window -> {
                        ComponentsReader components = ComponentsJob.CONTRACTION.reader(window);
                        long before = components.accounts();
                        failed.join();
                        return List.of(before, components.accounts());
                    })));
            s.world.sleep(MAX_READ_MILLIS);
            publish(s);
            s.world.sleep(MAX_READ_MILLIS);

            s.cluster.process(coordinator).pause();
            failed.complete(null);
            s.world.sleep(MAX_READ_MILLIS);

            assertThat(accounts).isDone();
            assertThat(accounts.join().getLast())
                    .isPositive()
                    .isEqualTo(accounts.join().getFirst());
        });
    }

    private static List<CompletableFuture<Labels>> lookUpAll(ComponentsReader window) {
        return LongStream.range(0, 50)
                .mapToObj(account ->
                        window.lookupAsync(AccountIds.of(AccountId.of(account))).thenApply(TaggedLabels::labels))
                .toList();
    }

    private void keepReading(Scenario s, int victim) {
        for (int node = 0; !done; node = (node + 1) % s.nodes) {
            int reader = node;
            if (reader != victim) {
                reads.add(s.world.fork(() -> {
                    long start = s.world.millis();
                    assertThat(s.clients.reader().latestResults(reader))
                            .as("the answer of node %d at %d ms", reader, start)
                            .isTrue();
                    assertThat(s.world.millis() - start)
                            .as("the read of node %d at %d ms", reader, start)
                            .isLessThan(MAX_READ_MILLIS);
                }));
                s.world.sleep(READS_APART_MILLIS);
            }
        }
    }

    private void finish(Scenario s, CompletableFuture<Void> windows) {
        done = true;
        s.await("end the reads", () -> windows.isDone() && reads.stream().allMatch(CompletableFuture::isDone));
        assertThat(reads).hasSizeGreaterThan(DOWN_MILLIS / READS_APART_MILLIS / 2);
        s.clients.verify(2);
    }

    private static void strike(Scenario s, int victim, Harm harm) {
        s.world.logFault(harm + " of node " + victim);
        NodeProcess process = s.cluster.process(victim);
        List<Integer> one = List.of(victim);
        List<Integer> others =
                s.cluster.nodes().stream().filter(node -> node != victim).toList();
        switch (harm) {
            case CRASH -> s.cluster.crash(victim);
            case POWER_CUT -> process.kill();
            case PAUSE -> process.pause();
            case CUT_OFF -> {
                s.cluster.site().topology().cut(one, others);
                s.cluster.site().topology().cut(others, one);
            }
        }
        s.world.after(DOWN_MILLIS * 1_000L, () -> {
            switch (harm) {
                case CRASH, POWER_CUT -> s.cluster.start(victim);
                case PAUSE -> process.resume();
                case CUT_OFF -> {
                    s.cluster.site().topology().mend(one, others);
                    s.cluster.site().topology().mend(others, one);
                }
            }
        });
    }

    private static Scenario scenario(long seed) {
        Scenario s = new Scenario(seed);
        s.workload = new Components(ComponentsJob.CONTRACTION, 200);
        return s;
    }

    private void warmUp(Scenario s) {
        for (int window = 0; window < 3; window++) {
            publish(s);
        }
        s.world.sleep(SETTLE_MILLIS);
    }

    private void publish(Scenario s) {
        s.submit(nextWindow, 20);
        s.clients.publish(nextWindow++);
    }

    private static int nodeOf(Scenario s, Victim kind) {
        return switch (kind) {
            case WORKER -> (s.clients.status().coordinator() + 1) % s.nodes;
            case COORDINATOR -> s.clients.status().coordinator();
            case METADATA_LEADER -> s.cluster.site().metadataLeader();
        };
    }

    private static int partitionsOf(Scenario s, int node) {
        return s.clients.status().nodes().stream()
                .filter(status -> status.id() == node)
                .mapToInt(ClusterStatus.NodeStatus::partitions)
                .sum();
    }
}
