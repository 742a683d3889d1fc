package dev.windlass.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.simulation.Rounds;
import dev.windlass.simulation.check.Clients;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.world.World;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random runs whose nodes also come and go. Nodes hear of each change at different times, a retirement may end before
 * the partitions have moved, and machines that are not among the nodes run all the same.
 */
class ResizingRunTest {
    private static final int SEEDS = 60;
    private static final int MIN_MACHINES = 7;
    private static final int CHANGES = 10;
    private static final int MAX_GAP_MILLIS = 5_000;
    private static final int MAX_DELAY_MILLIS = 3_000;

    static Stream<Integer> seeds() {
        return Stream.iterate(1, seed -> seed <= SEEDS, seed -> seed + 1);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyInvariantHoldsAndTheWorkEndsUpSpreadOverTheNodesThatStay(int seed) {
        World world = Rounds.newWorld(seed);
        world.run(() -> {
            Setup setup = Stream.generate(() -> Setup.draw(world, /* withWriters= */ false))
                    .filter(drawn -> drawn.settings().nodes() >= MIN_MACHINES)
                    .findFirst()
                    .orElseThrow();
            Cluster cluster = new Cluster(
                    world,
                    setup.settings(),
                    setup.tuning(),
                    setup.workload(),
                    setup.workload().plan());
            cluster.site().setLineup(Lineup.of(EngineSettings.MAX_VOTERS), 0);
            Clients clients = new Clients(cluster);
            Nemesis nemesis = new Nemesis(cluster, clients);
            Traffic traffic = new Traffic(cluster, clients);
            traffic.start();
            world.start(nemesis::run);
            for (int change = 0; change < CHANGES || cluster.site().lineup().changing(); change++) {
                world.sleep(world.random().nextInt(MAX_GAP_MILLIS));
                Lineup next =
                        next(world, cluster.site().lineup(), setup.settings().nodes());
                world.logFault(next.toString());
                cluster.site().setLineup(next, MAX_DELAY_MILLIS);
            }
            nemesis.stop();
            world.sleep(MAX_DELAY_MILLIS);
            traffic.stop();
            clients.awaitHealth();
            clients.verify(4);

            // A node that keeps finding its files damaged is meant to own nothing for a time.
            List<String> rests = world.runLog().linesWith("Other nodes take its partitions for");
            world.sleep(
                    rests.stream().mapToLong(ResizingRunTest::restMillis).max().orElse(0));
            IntSummaryStatistics partitions = Stream.generate(clients::status)
                    .filter(ClusterStatus::fullyReplicated)
                    .findFirst()
                    .orElseThrow()
                    .nodes()
                    .stream()
                    .mapToInt(ClusterStatus.NodeStatus::partitions)
                    .summaryStatistics();
            assertThat(partitions.getCount()).isEqualTo(cluster.site().lineup().count());
            assertThat(partitions.getSum()).isEqualTo(setup.settings().partitions());
            assertThat(partitions.getMax() - partitions.getMin()).isLessThanOrEqualTo(1);
        });
    }

    private static long restMillis(String line) {
        return 1_000 * (1 + Long.parseLong(line.replaceFirst(".* for (\\d+) s$", "$1")));
    }

    private static Lineup next(World world, Lineup now, int machines) {
        if (now.changing()) {
            Set<Integer> retired = new HashSet<>(now.retired());
            retired.addAll(now.retiring());
            return new Lineup(now.size(), Set.of(), retired, false);
        }
        if (now.count() > EngineSettings.MAX_VOTERS && world.chance(0.5)) {
            int leaver = world.pick(
                    now.nodes().skip(EngineSettings.MAX_VOTERS).boxed().toList());
            return new Lineup(now.size(), Set.of(leaver), now.retired(), true);
        }
        return new Lineup(Math.min(machines, now.size() + 1), Set.of(), now.retired(), false);
    }
}
