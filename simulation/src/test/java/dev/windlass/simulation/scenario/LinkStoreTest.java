package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.memory.Use;
import dev.windlass.simulation.platform.SimDisk;
import dev.windlass.simulation.workload.OwnLinks;
import dev.windlass.simulation.workload.Searches;
import dev.windlass.simulation.workload.Workload;
import dev.windlass.simulation.world.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every account's links stay exact while runs are merged, attached and thinned out of the journal, and nodes and their files are lost. */
class LinkStoreTest {
    private static final int ACCOUNTS = 24;
    private static final int WINDOWS = 24;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyKeptWindowHasItsLinksThroughFaults(long seed) {
        readThroughFaults(scenario(seed), seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyKeptWindowIsSearchedAsItWasThroughFaults(long seed) {
        Scenario s = scenario(seed);
        s.workload = new Searches(300);
        readThroughFaults(s, seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void largeNodesThatMergeSideBySideKeepThemToo(long seed) {
        Scenario s = scenario(seed);
        s.partitions = 8;
        readThroughFaults(s, seed, () -> {
            s.cluster.nodes().forEach(node -> {
                s.cluster.process(node).machine().setCores(24);
                s.crash(s.cluster.process(node), 100);
            });
            s.world.sleep(200);
            s.clients.awaitHealth();
        });
    }

    private static void readThroughFaults(Scenario s, long seed) {
        readThroughFaults(s, seed, () -> {});
    }

    private static void readThroughFaults(Scenario s, long seed, Runnable first) {
        s.keptWindows = seed % 2 == 0 ? 4 : 1_000;
        s.tuning = s.tuning
                .withStandbys(List.of(Tuning.Standbys.values()).get((int) (seed % 3)))
                .withCutEverySupersteps(s.world.pick(List.of(2, 1_000)));

        s.run(() -> {
            first.run();
            for (int window = 0; window < WINDOWS; window++) {
                submit(s, window, 80);
                if (s.world.chance(0.3)) {
                    s.world.sleep(s.world.random().nextInt(60));
                    strike(s);
                }
                submit(s, window, 80);
                s.clients.publish(window);
                s.world.sleep(s.world.pick(List.of(0, 1_000, 5_000)));
                s.clients.readWhole(Math.max(0, window - s.world.random().nextInt(3)));
            }
            loseAllCopies(s);
            s.clients.verify(4);
        });
    }

    /** All windows are kept, but not their single sightings. The store's share is what a cluster without one lacks. */
    @Test
    void repeatsFillNeitherTheLedgersNorTheDisksNorThePages() {
        List<Usage> with = usages(new OwnLinks(ACCOUNTS, 0));
        List<Usage> without = usages(new WithoutStore(new OwnLinks(ACCOUNTS, 0)));

        Usage early = with.getFirst().minus(without.getFirst());
        Usage late = with.getLast().minus(without.getLast());
        assertThat(late.ledgers).isLessThan(2 * early.ledgers);
        assertThat(late.files).isLessThan(2 * early.files);
        assertThat(late.pages).isLessThan(early.files / 10);
    }

    private record Usage(long ledgers, long files, long pages) {
        Usage minus(Usage other) {
            return new Usage(ledgers - other.ledgers, files - other.files, pages - other.pages);
        }
    }

    private record WithoutStore(Workload links) implements Workload {
        @Override
        public JobPlan plan() {
            return JobPlan.of(Contraction.withRemainder(0), ComponentsJob.CONTRACTION.withoutLinkStore());
        }

        @Override
        public void addRecord(Rows batch, long time, RandomGenerator random) {
            links.addRecord(batch, time, random);
        }

        @Override
        public List<String> read(PublishedWindow window) {
            return List.of();
        }

        @Override
        public Model newModel() {
            return new Model() {
                @Override
                public void apply(long window, Rows records) {}

                @Override
                public List<String> facts() {
                    return List.of();
                }
            };
        }
    }

    /** Returns what is used after some windows, and after five times as many. */
    private static List<Usage> usages(Workload workload) {
        Scenario s = scenario(1);
        s.workload = workload;
        s.keptInputWindows = 4;
        List<Usage> usages = new ArrayList<>();
        s.run(() -> {
            usages.add(usageAfter(s, 0, 15));
            usages.add(usageAfter(s, 15, 75));
            assertThat(s.cluster.memory(0).reservedBytes(Use.INDEXES) > 0).isEqualTo(workload instanceof OwnLinks);
            loseAllCopies(s);
            s.clients.verify(2);
        });
        return usages;
    }

    private static Usage usageAfter(Scenario s, int from, int to) {
        for (int window = from; window < to; window++) {
            submit(s, window, 1_000);
            s.clients.publish(window);
            s.world.sleep(3_000);
        }
        s.world.sleep(20_000);
        List<Integer> nodes = s.cluster.nodes();
        return new Usage(
                s.cluster.site().ledgers().bytes(),
                nodes.stream()
                        .mapToLong(node -> s.cluster.site().disk(node).bytes())
                        .sum(),
                nodes.stream()
                        .mapToLong(node -> s.cluster.pages(node).usedBytes())
                        .sum());
    }

    static Scenario scenario(long seed) {
        Scenario s = new Scenario(seed);
        s.nodes = 4;
        s.partitions = 4;
        s.workload = new OwnLinks(ACCOUNTS, s.world.pick(List.of(0, 16_384)));
        s.tuning = s.tuning.withSegmentBytes(4_096).withPassRecordsPerNode(4).withLimit(Limit.CHECKPOINT_PAGE_ROWS, 32);
        return s;
    }

    static void submit(Scenario s, long window, int links) {
        s.clients
                .writer()
                .submitAt(s.world
                        .random()
                        .longs(links, window * s.windowMillis, (window + 1) * s.windowMillis)
                        .toArray());
    }

    static void strike(Scenario s) {
        int node = s.cluster.anyNode();
        NodeProcess process = s.cluster.process(node);
        if (s.world.chance(0.3)) {
            process.pause();
            s.world.after(6_000_000, process::resume);
        } else {
            s.crash(process, s.world.pick(List.of(500, 8_000)));
        }
        if (s.world.chance(0.5)) {
            s.cluster.site().disk(node).harm(s.world.pick(List.of(SimDisk.Harm.values())), 0.3, s.world.random());
        }
    }

    /** Everything then has to come from the ledgers. */
    static void loseAllCopies(Scenario s) {
        s.world.sleep(10_000);
        for (int node : s.cluster.nodes()) {
            s.crash(s.cluster.process(node), 100);
            s.cluster.site().disk(node).harm(SimDisk.Harm.MISSING, 1, s.world.random());
        }
        s.world.sleep(200);
        s.clients.awaitHealth();
    }
}
