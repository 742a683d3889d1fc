package dev.windlass.simulation.random;

import dev.windlass.engine.platform.Zones;
import dev.windlass.simulation.Rounds;
import dev.windlass.simulation.check.Clients;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.world.World;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random runs in which nodes are killed, paused and cut off together. At the end such a company stays out, and the rest must go on. */
class SharedFailuresRunTest {
    private static final int SEEDS = 20;
    private static final int ZONES = 3;
    private static final int FAULTY_MILLIS = 20_000;
    private static final int CALM_MILLIS = 3_000;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyInvariantHoldsWhileWholeZonesFail(int seed) {
        World world = Rounds.newWorld(seed);
        world.run(() -> {
            Cluster cluster = start(world, List.of(5, 6, 7, 9, 12));
            cluster.site().setZones(ZONES, CALM_MILLIS);
            run(
                    cluster,
                    node -> cluster.nodes().stream()
                            .filter(other -> other % ZONES == node % ZONES)
                            .toList());
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyInvariantHoldsWhileAnyTwoNodesFailAtOnce(int seed) {
        World world = Rounds.newWorld(seed);
        world.run(() -> {
            Cluster cluster = start(world, List.of(5, 5, 6, 10));
            int nodes = cluster.nodes().size();
            run(cluster, node -> List.of(node, (node + world.random().nextInt(1, nodes)) % nodes));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyInvariantHoldsWhileWholeMachinesFail(int seed) {
        World world = Rounds.newWorld(seed);
        world.run(() -> {
            Cluster cluster = start(world, List.of(6, 8, 10));
            int count = cluster.nodes().size() / 2;
            Zones machines = new Zones(
                    cluster.nodes().stream().collect(Collectors.toMap(node -> node, node -> "host-" + node % count)));
            cluster.site().setLineup(cluster.site().lineup().withMachines(machines), 0);
            run(cluster, node -> List.of(node % count, node % count + count));
        });
    }

    private static boolean hasWriters(World world) {
        return world.seed() % 2 == 0;
    }

    private static Cluster start(World world, List<Integer> sizes) {
        Setup setup = Setup.draw(world, hasWriters(world), sizes);
        world.logFault(setup.toString());
        return new Cluster(
                world,
                setup.settings(),
                setup.tuning(),
                setup.workload(),
                setup.workload().plan());
    }

    private static void run(Cluster cluster, IntFunction<List<Integer>> companyOf) {
        World world = cluster.world();
        Clients clients = new Clients(cluster);
        Nemesis nemesis = new Nemesis(cluster, clients, companyOf);
        nemesis.favourCompanies();
        Traffic traffic = new Traffic(cluster, clients);
        traffic.start();
        if (hasWriters(world)) {
            traffic.startWriters();
        }
        world.start(nemesis::run);
        world.sleep(FAULTY_MILLIS);
        nemesis.stop();
        clients.awaitHealth();

        nemesis.leaveCompanyOut();
        world.sleep(CALM_MILLIS);
        traffic.stop();

        RandomRun.expectNewRecordAccepted(world, clients);
        clients.verify(4);
    }
}
