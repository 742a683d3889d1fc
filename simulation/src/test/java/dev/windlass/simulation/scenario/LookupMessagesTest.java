package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the messages for a lookup of four unrelated ids, at 1,250 a second on each node. The properties {@code windlass.nodes}, {@code .rate} and {@code .millis} change that. */
class LookupMessagesTest {
    private static final int ACCOUNTS = 50_000;
    private static final int RATE = Integer.getInteger("windlass.rate", 1_250);
    private static final int MILLIS = Integer.getInteger("windlass.millis", 100);

    /**
     * Each message takes 8 ms on average, as among machines that are short of processor time. Without any repeat, a lookup takes
     * about 11 messages.
     */
    @Test
    void aClusterThatHasBecomeSlowForAllSoonStopsRepeating() {
        Scenario s = new Scenario(1);
        s.nodes = 25;
        s.partitions = 2 * s.nodes;
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        s.run(() -> {
            s.submit(0, ACCOUNTS / 2);
            s.clients.publish(0);
            s.world.sleep(5_000);
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.site().topology().machine(node).setSlowdown(30));
            SmallLookups lookups = new SmallLookups(s, ACCOUNTS);
            int[] frames = {0};
            s.meter().set((operation, _) -> {
                frames[0] += operation == Operation.CONTROL_FRAME ? 1 : 0;
                return false;
            });
            double each = 0;
            for (int second = 0; second < 3; second++) {
                frames[0] = 0;
                for (int turn = 0; turn < 333; turn++) {
                    IntStream.range(10, 15).forEach(lookups::startOn);
                    s.world.sleep(3);
                }
                each = frames[0] / (333.0 * 5);
                System.out.printf("Second %d: %.1f messages for each lookup%n", second, each);
            }

            assertThat(each).isLessThan(11.5);
            assertThat(lookups.checkAndGetLongestMillis()).isLessThan(500);
        });
    }

    @Test
    void aLookupAmongManyNodesTakesFewMessages() {
        Scenario s = new Scenario(1);
        s.nodes = Integer.getInteger("windlass.nodes", 30);
        s.partitions = 2 * s.nodes;
        s.workload = new Components(ComponentsJob.CONTRACTION, ACCOUNTS);
        s.run(() -> {
            s.submit(0, ACCOUNTS / 2);
            s.submit(1, ACCOUNTS / 4);
            s.clients.publish(1);
            s.world.sleep(5_000);
            SmallLookups lookups = new SmallLookups(s, ACCOUNTS);
            int[] frames = new int[s.nodes];
            s.meter().set((operation, process) -> {
                frames[process.node()] += operation == Operation.CONTROL_FRAME ? 1 : 0;
                return false;
            });
            int count = s.nodes * MILLIS * RATE / 1_000;
            for (int lookup = 0; lookup < count; lookup++) {
                int node = lookup % s.nodes;
                s.world.after(s.world.random().nextInt(MILLIS * 1_000), () -> lookups.startOn(node));
            }
            s.world.sleep(MILLIS + 20);
            int[] workers = IntStream.of(frames).skip(5).sorted().toArray();
            int voters = IntStream.of(frames).limit(5).sum();
            double each = (double) IntStream.of(frames).sum() / count;
            long longest = lookups.checkAndGetLongestMillis();

            System.out.printf(
                    "%d nodes: %.2f messages for each lookup, and the longest took %d ms%n", s.nodes, each, longest);
            System.out.printf(
                    "A voter sent %d on average, the median worker %d, and the busiest %d%n",
                    voters / 5, workers[workers.length / 2], workers[workers.length - 1]);
            assertThat(each).isLessThan(12.5);
        });
    }
}
