package dev.windlass.simulation.random;

import dev.windlass.simulation.check.Clients;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.workload.Workload;
import dev.windlass.simulation.world.World;
import java.util.Arrays;
import java.util.stream.LongStream;

/** One seed's run: traffic under faults, then progress without them, then a check of everything that was answered. */
public final class RandomRun {
    private static final int FAULTY_MILLIS = 25_000;
    private static final int CALM_MILLIS = 3_000;
    private static final int WINDOWS_READ_AT_THE_END = 4;

    /** The smallest cluster that must keep working through any one failure. */
    private static final int RESILIENT_NODES = 5;

    /** How much a run did. */
    public record Totals(long faults, long batches, long reads, long simulatedMillis) {
        public static final Totals ZERO = new Totals(0, 0, 0, 0);

        public Totals plus(Totals other) {
            return new Totals(
                    faults + other.faults,
                    batches + other.batches,
                    reads + other.reads,
                    simulatedMillis + other.simulatedMillis);
        }
    }

    private final World world;
    private final boolean withWriters;
    private Totals totals = Totals.ZERO;

    public RandomRun(World world) {
        this(world, /* withWriters= */ false);
    }

    /** {@code withWriters} puts the cluster on the wall clock, and adds named writers to the traffic. */
    public RandomRun(World world, boolean withWriters) {
        this.world = world;
        this.withWriters = withWriters;
    }

    /** Runs to the end, or throws {@link dev.windlass.simulation.world.SimulationFailure}. */
    public Totals run() {
        world.run(() -> script(Setup.draw(world, withWriters)));
        return totals;
    }

    /** Like {@link #run()}, with this job in place of the seed's own. */
    public Totals run(Workload workload) {
        world.run(() -> {
            Setup drawn = Setup.draw(world, withWriters);
            script(new Setup(drawn.settings(), drawn.tuning(), workload));
        });
        return totals;
    }

    private void script(Setup setup) {
        world.logFault(setup.toString());
        Cluster cluster = new Cluster(
                world,
                setup.settings(),
                setup.tuning(),
                setup.workload(),
                setup.workload().plan());
        Clients clients = new Clients(cluster);
        Nemesis nemesis = new Nemesis(cluster, clients);
        Traffic traffic = new Traffic(cluster, clients);

        traffic.start();
        if (withWriters) {
            traffic.startWriters();
        }
        world.start(nemesis::run);
        world.sleep(FAULTY_MILLIS);
        nemesis.stop();
        boolean staysBroken = setup.settings().nodes() >= RESILIENT_NODES && world.chance(0.5);
        if (staysBroken) {
            nemesis.leaveOneFault();
        }
        world.sleep(CALM_MILLIS);
        traffic.stop();

        expectNewRecordAccepted(world, clients);
        if (!staysBroken) {
            clients.awaitHealth();
        }
        clients.verify(WINDOWS_READ_AT_THE_END);
        totals = new Totals(nemesis.faults(), clients.batches(), clients.reads(), world.millis());
    }

    static void expectNewRecordAccepted(World world, Clients clients) {
        clients.expect("get a new record accepted", () -> submitUntilAccepted(world, clients));
    }

    /** Sends a spread of times, because the clocks' error may be longer than a window and its grace. */
    private static void submitUntilAccepted(World world, Clients clients) {
        while (true) {
            long now = clients.watermark().now();
            long[] times =
                    LongStream.rangeClosed(-3, 3).map(step -> now + 100 * step).toArray();
            if (Arrays.stream(times).anyMatch(clients.writer().submitAt(times)::accepts)) {
                return;
            }
            world.sleep(100);
        }
    }
}
