package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.PublishedWindow;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.LabelBatch;
import dev.windlass.engine.calls.GatheredRead;
import dev.windlass.simulation.workload.Components;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Twelve virtual machines keep stopping for a few milliseconds, since their hosts give the processors to others. Each has a client that pipelines
 * lookups, and so gets its replies in order.
 */
class StutteringLookupsTest {
    private static final long SEED = Long.getLong("windlass.seed", 1);
    private static final int ACCOUNTS = 20_000;
    private static final int IDS_PER_BATCH = 24;
    private static final int MILLIS = 1_000;
    private static final int MEAN_STOP_MICROS = 8_000;
    private static final int WAY_MICROS = 600;

    /** The percentage of each machine's time in which it is stopped. These figures are from a real cluster. */
    private static final int[] PERCENT_STOPPED = {10, 10, 1, 32, 5, 20, 10, 45, 5, 10, 3, 10};

    private final Scenario s = new Scenario(SEED);
    private final List<Long> millis = new ArrayList<>();
    private boolean isStuttering = true;

    /** The median latency is about 12 ms. It would be 15 ms if a partition's second holder were asked only once the first is late. */
    @Test
    void lookupsDoNotWaitForTheSlowestMachineAtEachStep() {
        s.nodes = PERCENT_STOPPED.length;
        s.partitions = 4 * s.nodes;
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        s.run(() -> {
            for (int window = 0; window < 4; window++) {
                s.submit(window, ACCOUNTS / 8);
            }
            s.clients.publish(3);
            s.world.sleep(5_000);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(WAY_MICROS));
            s.cluster.nodes().forEach(node -> stutter(node, new SplittableRandom((SEED - 1) * s.nodes + node)));

            List<CompletableFuture<?>> replies = new ArrayList<>();
            s.cluster.nodes().forEach(_ -> replies.add(CompletableFuture.completedFuture(null)));
            for (int turn = 0; turn < MILLIS / 2; turn++) {
                s.cluster.nodes().forEach(node -> replies.set(node, lookUp(node, replies.get(node))));
                s.world.sleep(2);
            }
            s.await("end the lookups", () -> replies.stream().allMatch(CompletableFuture::isDone));
            isStuttering = false;

            millis.sort(null);
            long median = millis.get(millis.size() / 2);
            System.out.printf("The median is %d ms, and the p99 %d ms%n", median, millis.get(millis.size() * 99 / 100));
            assertThat(millis).hasSize(s.nodes * MILLIS / 2);
            assertThat(median).isLessThan(13);
        });
    }

    /** Each machine draws its stops by itself. Drawn from the world, they would change with every timer that the engine sets. */
    private void stutter(int node, RandomGenerator stops) {
        s.cluster.process(node).resume();
        long running = micros(stops, MEAN_STOP_MICROS * (100.0 - PERCENT_STOPPED[node]) / PERCENT_STOPPED[node]);
        if (isStuttering) {
            s.world.after(running, s.cluster.process(node)::pause);
            s.world.after(running + micros(stops, MEAN_STOP_MICROS), () -> stutter(node, stops));
        }
    }

    private static long micros(RandomGenerator stops, double mean) {
        return 1 + (long) (mean * stops.nextExponential());
    }

    private CompletableFuture<?> lookUp(int node, CompletableFuture<?> replyBefore) {
        AccountIds ids = new AccountIds();
        IntStream.range(0, IDS_PER_BATCH).forEach(_ -> ids.add(s.world.random().nextInt(ACCOUNTS)));
        GatheredRead<LabelBatch> read = new GatheredRead<>() {
            @Override
            public int close() {
                return IDS_PER_BATCH / 4;
            }

            @Override
            public CompletableFuture<LabelBatch> read(PublishedWindow window) {
                return ComponentsJob.CONTRACTION.reader(window).lookupBatch(ids);
            }
        };
        long start = s.world.millis();
        CompletableFuture<Void> onNode = new CompletableFuture<>();
        s.cluster.process(node).after(0, () -> onNode.complete(null));
        return onNode.thenCompose(_ -> s.cluster.engine(node).readGathered(read))
                .thenAcceptBoth(replyBefore, (found, _) -> {
                    if (found.failureIn(0, IDS_PER_BATCH) == null) {
                        millis.add(s.world.millis() - start);
                    }
                });
    }
}
