package dev.windlass.simulation.scenario;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.Verdict;
import dev.windlass.simulation.Rounds;
import dev.windlass.simulation.check.Clients;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.platform.Meter;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.workload.Workload;
import dev.windlass.simulation.world.NodeProcess;
import dev.windlass.simulation.world.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** A scripted run. A test changes the fields that matter to it, and then calls {@link #run}. */
final class Scenario {
    /** The stage of {@link Sums} that loops, between its keyBy and its sink. */
    static final int SUMS_LOOP = 1;

    static final int WINDOW_MILLIS = 1_000;

    final World world;
    final Probe probe = new Probe();

    int nodes = 5;
    int partitions = 10;
    int windowMillis = WINDOW_MILLIS;
    Duration grace = Duration.ofSeconds(1);
    Duration maxRetryWait = EngineSettings.DEFAULT_MAX_RETRY_WAIT;
    long memoryBytes = 1 << 30;
    ClockMode clock = ClockMode.MANUAL;
    int futureWindows = EngineSettings.DEFAULT_FUTURE_WINDOWS;
    long keptWindows = 1_440;
    long keptInputWindows = Long.MAX_VALUE;
    Duration keyRetention = EngineSettings.DEFAULT_KEY_RETENTION;
    int maxSupersteps = EngineSettings.DEFAULT_MAX_SUPERSTEPS;
    Tuning tuning = Tuning.defaults();
    Workload workload = new Sums(40, 3, 2, true);

    Cluster cluster;
    Clients clients;

    Scenario(long seed) {
        this.world = Rounds.newWorld(seed);
    }

    /** Starts the cluster, waits until it is healthy, and runs the script. Every invariant is checked on the way. */
    void run(Runnable script) {
        runFromTheStart(() -> {
            clients.awaitHealth();
            script.run();
        });
    }

    /** Runs the script as soon as the nodes' processes exist. */
    void runFromTheStart(Runnable script) {
        EngineSettings settings = new EngineSettings(
                nodes,
                partitions,
                Duration.ofMillis(windowMillis),
                grace,
                maxRetryWait,
                clock,
                futureWindows,
                keptWindows,
                Math.min(keptWindows, keptInputWindows),
                keyRetention,
                maxSupersteps,
                memoryBytes);
        world.run(() -> {
            cluster = new Cluster(world, settings, tuning, workload, probe.attachTo(workload.plan()));
            clients = new Clients(cluster);
            script.run();
        });
    }

    /** Sends a batch of random records, all in one window. */
    Verdict submit(long window, int records) {
        long[] times = new long[records];
        Arrays.fill(times, window * windowMillis);
        return clients.writer().submitAt(times);
    }

    void close(long window) {
        clients.writer().advanceWatermark((window + 1) * windowMillis);
    }

    /** Kills a process, and starts its node again some time later. */
    void crash(NodeProcess process, long downMillis) {
        world.logFault("kill node " + process.node());
        process.kill();
        world.after(downMillis * 1_000, () -> cluster.start(process.node()));
    }

    void await(String goal, BooleanSupplier reached) {
        clients.expect(goal, () -> {
            while (!reached.getAsBoolean()) {
                world.sleep(10);
            }
        });
    }

    Meter meter() {
        return cluster.site().meter();
    }
}
