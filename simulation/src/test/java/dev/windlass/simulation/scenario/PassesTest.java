package dev.windlass.simulation.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.Relay;
import dev.windlass.simulation.world.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes are bounded, and stay done. The tests count the records that loops are started on. */
class PassesTest {
    private static final int DOWN_MILLIS = 3_000;
    private static final int RECORD_BYTES = 3 * Long.BYTES;
    private static final int OPERATIONS_BETWEEN_KILLS = 5;

    enum Victim {
        ACTOR,
        COORDINATOR,
        EVERY_NODE
    }

    /** A cluster that runs {@link Relay}, and what its partitions have entered loops with. */
    private static final class Run {
        final Scenario s;
        final List<Entry> entries = new ArrayList<>();
        Probe.Listener<Superstep> superstep = (_, _) -> {};

        record Entry(int pass, long records) {}

        Run(long seed) {
            s = new Scenario(seed);
            s.partitions = 5;
            s.workload = new Relay(30, 1);
            s.tuning = s.tuning.withPassRecordsPerNode(1);
            s.probe.superstep = (place, step) -> {
                if (step.number() == 0) {
                    entries.add(new Entry(
                            place.pass(),
                            step.input().stream().mapToLong(Rows::size).sum()));
                }
                superstep.before(place, step);
            };
        }

        /** Sends window 0 one batch after another, each of which makes a pass. */
        void feed(int passes, int records) {
            for (int pass = 0; pass < passes; pass++) {
                s.submit(0, records);
                s.world.sleep(600);
            }
        }

        long recordsRun() {
            return entries.stream().mapToLong(Entry::records).sum();
        }

        int lastPass() {
            return entries.getLast().pass();
        }

        void restartAll() {
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), DOWN_MILLIS));
            s.clients.awaitHealth();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aKillAtAnyStepCostsOnlyTheRunningPass(Victim victim) {
        long runs = IntStream.iterate(0, step -> killsAt(victim, step), step -> step + OPERATIONS_BETWEEN_KILLS)
                .count();

        assertThat(runs).isGreaterThan(10);
    }

    /** Three passes of 100 records are done, and the kill falls in or between two of 10 and the close. */
    private static boolean killsAt(Victim victim, int step) {
        Run run = new Run(step);
        Scenario s = run.s;
        int[] stepsSeen = {0};
        s.run(() -> {
            run.feed(3, 100);
            NodeProcess coordinator = s.cluster.process(s.clients.status().coordinator());
            s.meter().set((operation, actor) -> {
                if (operation != Operation.CONTROL_FRAME && s.clients.reader().shown() < 0 && stepsSeen[0]++ == step) {
                    switch (victim) {
                        case ACTOR -> s.crash(actor, DOWN_MILLIS);
                        case COORDINATOR -> s.crash(coordinator, DOWN_MILLIS);
                        case EVERY_NODE ->
                            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), DOWN_MILLIS));
                    }
                }
                return stepsSeen[0] > step;
            });
            run.feed(2, 10);
            s.submit(0, 2);
            s.clients.publish(0);
            s.clients.verify(1);
        });

        Map<Integer, Long> entriesByPass = run.entries.stream().collect(groupingBy(Run.Entry::pass, counting()));
        entriesByPass.values().removeIf(entries -> entries == s.partitions);
        assertThat(entriesByPass)
                .as("passes repeated after a kill at step %d", step)
                .hasSizeLessThan(2);
        // The last two batches may share the pass that is repeated.
        assertThat(run.recordsRun()).isBetween(322L, 322L + 12);
        return stepsSeen[0] > step;
    }

    @Test
    void aNewOwnerNeitherReadsNorPreparesWhatPassesHaveTaken() {
        Run run = new Run(1);
        Scenario s = run.s;
        s.tuning = s.tuning.withSegmentBytes(4 << 10);
        s.workload = new Components(ComponentsJob.CONTRACTION, 10);
        long[] prepared = {0};
        s.run(() -> {
            long stored = s.cluster.site().ledgers().bytes();
            run.feed(20, 10_000);
            s.world.sleep(3_000);
            long inputBytes = s.cluster.site().ledgers().bytes() - stored;
            long read = s.cluster.site().ledgers().bytesRead();
            s.probe.prepare = (_, batch) -> prepared[0] += batch.size();

            run.restartAll();
            s.submit(0, 7);
            s.clients.publish(0);

            assertThat(s.cluster.site().ledgers().bytesRead() - read).isLessThan(inputBytes / 4);
            assertThat(prepared[0]).isEqualTo(7);
            s.clients.verify(1);
        });
    }

    /** The window is twice all heaps together, and a batch is larger than a pass. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWindowLargerThanTheClustersMemoryIsRunInBoundedPasses(boolean startsAfresh) {
        Run run = new Run(1);
        Scenario s = run.s;
        s.memoryBytes = 128 << 10;
        int batchRecords = 200;
        long batches = 2L * s.nodes * s.memoryBytes / RECORD_BYTES / batchRecords;
        s.run(() -> {
            for (int batch = 0; batch < batches; batch++) {
                s.submit(0, batchRecords);
                if (batch % 20 == 0) {
                    assertThat(s.clients.status().backlogBytes()).isLessThan(s.nodes * s.memoryBytes / 4);
                }
                if (batch == batches / 2) {
                    s.crash(s.cluster.process(3), DOWN_MILLIS);
                }
            }
            if (startsAfresh) {
                s.cluster.replaceBuild(2);
            }
            run.restartAll();
            assertThat(s.clients.status().backlogBytes()).isLessThan(s.nodes * s.memoryBytes / 4);
            s.clients.publish(0);
            s.clients.verify(1);
        });

        assertThat(run.entries).allMatch(entry -> entry.records() * RECORD_BYTES <= s.memoryBytes / 64);
        assertThat((double) run.recordsRun() / (batches * batchRecords)).isCloseTo(startsAfresh ? 2 : 1, within(0.2));
    }

    @Test
    void aClosedWindowIsRunInBoundedPassesToo() {
        Run run = new Run(1);
        Scenario s = run.s;
        s.tuning = s.tuning.withPassBytes(100 * RECORD_BYTES);
        s.run(() -> {
            s.submit(0, 10);
            s.clients.publish(0);
            s.submit(2, 10);
            s.submit(3, 1_000);
            s.submit(4, 10);
            s.clients.publish(4);
            run.restartAll();
            s.clients.verify(5);
        });

        assertThat(run.entries).allMatch(entry -> entry.records() <= 100);
        assertThat(run.recordsRun()).isEqualTo(1_030);
    }

    /** The window is too far ahead for early passes, so all twenty come after its close. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passesAtTheCloseWaitForNoWriteAndStillOutlastAWorker(boolean killsWorker) {
        Run run = new Run(1);
        Scenario s = run.s;
        s.tuning = s.tuning.withPassBytes(51 * RECORD_BYTES);
        int[] writes = {0};
        s.run(() -> {
            s.submit(1, 1_000);
            NodeProcess worker = s.cluster.process((s.clients.status().coordinator() + 1) % s.nodes);
            run.superstep = (place, _) -> {
                if (killsWorker && place.pass() == 10) {
                    worker.kill();
                }
            };
            s.meter().set((operation, actor) -> {
                boolean passing = !run.entries.isEmpty() && run.lastPass() > 0 && run.lastPass() < 10;
                writes[0] += passing && operation == Operation.METADATA_WRITE ? 1 : 0;
                return false;
            });
            s.clients.publish(1);
            s.clients.verify(2);
        });

        assertThat(run.lastPass()).isGreaterThan(15);
        assertThat(writes[0]).isLessThan(3);
        assertThat(run.recordsRun()).isBetween(1_000L, 1_051L);
    }

    @Test
    void aWindowThatHasUsedUpItsEarlyPassesPushesBackAndStillCloses() {
        Run run = new Run(1);
        Scenario s = run.s;
        s.nodes = 1;
        s.partitions = 1;
        s.memoryBytes = 1 << 20;
        s.tuning = s.tuning.withPassBytes(1);
        s.run(() -> {
            CompletableFuture<Void> producer =
                    s.world.fork(() -> IntStream.range(0, 40).forEach(_ -> s.submit(0, 2_000)));
            s.await("use up the passes", () -> !run.entries.isEmpty() && run.lastPass() == Batch.MAX_EARLY_PASSES - 1);
            s.world.sleep(5_000);
            assertThat(producer).isNotDone();
            assertThat(s.clients.status().backlogBytes()).isLessThan(s.memoryBytes / 3);

            s.clients.publish(0);
            s.clients.expect("get the verdicts", producer::join);
            s.clients.verify(1);
        });

        assertThat(run.lastPass()).isLessThan(LoopContext.MAX_PASSES);
    }

    /** More input arrives while the pass is down, and must be left to the next. */
    @Test
    void aLongPassIsResumedFromItsCut() {
        Run run = new Run(1);
        Scenario s = run.s;
        s.workload = new Relay(30, 60);
        s.tuning = s.tuning.withCutEverySupersteps(5);
        List<Integer> steps = new ArrayList<>();
        run.superstep = (place, step) -> {
            if (place.pass() == 1 && place.partition() == 0) {
                if (step.number() == 40 && !steps.contains(40)) {
                    s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), DOWN_MILLIS));
                }
                steps.add(step.number());
            }
        };
        s.run(() -> {
            s.submit(0, 20);
            s.await("start the first pass", () -> !run.entries.isEmpty());
            s.submit(0, 20);
            s.await("start the second pass", () -> !steps.isEmpty());
            IntStream.range(0, 10).forEach(_ -> s.submit(0, 5));
            s.clients.publish(0);
            s.clients.verify(1);
        });

        assertThat(steps).containsOnlyOnce(0).filteredOn(step -> step == 40).hasSize(2);
        assertThat(steps).hasSizeLessThan(62 + 2 * 5);
        assertThat(run.recordsRun()).isEqualTo(90);
    }

    enum Upset {
        JOB_FAILS,
        JOB_IS_CANCELLED,
        JAR_CHANGES,
        NODES_LOSE_A_CACHE
    }

    @ParameterizedTest
    @EnumSource
    void aWindowStartsAfreshWhenItsPassesCannotBeTrusted(Upset upset) {
        Run run = new Run(1);
        Scenario s = run.s;
        if (upset == Upset.NODES_LOSE_A_CACHE) {
            run.superstep = (_, step) -> step.cache(StringBuilder.class, StringBuilder::new);
        }
        s.run(() -> {
            run.feed(3, 100);
            run.entries.clear();
            switch (upset) {
                case JOB_FAILS ->
                    s.probe.finish = (place, _) -> {
                        if (place.pass() == 3) {
                            s.probe.finish = (_, _) -> {};
                            throw new IllegalStateException("Out of cheese");
                        }
                    };
                case JOB_IS_CANCELLED -> {
                    s.clients.writer().setCancelled(true);
                    s.clients.writer().setCancelled(false);
                }
                case JAR_CHANGES -> {
                    s.cluster.replaceBuild(2);
                    run.restartAll();
                }
                case NODES_LOSE_A_CACHE -> run.restartAll();
            }
            s.submit(0, 1);
            s.clients.publish(0);
            s.clients.verify(1);
        });

        assertThat(run.recordsRun()).isGreaterThanOrEqualTo(301);
    }

    /** No pass has finished, so only the cut can say what it depends on. */
    @ParameterizedTest
    @EnumSource(names = {"JAR_CHANGES", "NODES_LOSE_A_CACHE"})
    void aFirstPassStartsAfreshWhenItsCutCannotBeTrusted(Upset upset) {
        Run run = new Run(1);
        Scenario s = run.s;
        s.workload = new Relay(30, 60);
        s.tuning = s.tuning.withCutEverySupersteps(5);
        List<Integer> steps = new ArrayList<>();
        run.superstep = (place, step) -> {
            // One partition uses it once, and it is not the one that has the cut recorded.
            if (upset == Upset.NODES_LOSE_A_CACHE && place.partition() == 3 && step.number() == 2) {
                step.cache(StringBuilder.class, StringBuilder::new);
            }
            if (place.partition() == 0) {
                if (step.number() == 40 && !steps.contains(40)) {
                    if (upset == Upset.JAR_CHANGES) {
                        s.cluster.replaceBuild(2);
                    }
                    s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), DOWN_MILLIS));
                }
                steps.add(step.number());
            }
        };
        s.run(() -> {
            s.submit(0, 20);
            s.clients.publish(0);
            s.clients.verify(1);
        });

        assertThat(steps.get(steps.indexOf(40) + 1)).isZero();
    }
}
