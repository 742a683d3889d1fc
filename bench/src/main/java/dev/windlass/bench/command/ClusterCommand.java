package dev.windlass.bench.command;

import dev.windlass.bench.check.Witness;
import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.load.Batches;
import dev.windlass.bench.run.Run;
import dev.windlass.bench.run.Target;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.LongFunction;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that sends a cluster the seeded traffic, whose answers a union-find checks. */
abstract class ClusterCommand extends TargetCommand {
    private static final Duration TIME_TO_GET_READY = Duration.ofSeconds(1);

    @Mixin
    TrafficOptions traffic = new TrafficOptions();

    @Option(
            names = "--export-every",
            paramLabel = "N",
            description = "Checks all labels of the last window and of every Nth before it, or of none if 0. "
                    + "Counts and a sample of accounts are checked for every window.")
    int exportEvery = 5;

    /** Does the command's work. {@code runs} places the measured windows at or after a time, in ms since 1970. */
    abstract void execute(LongFunction<Run> runs) throws IOException, InterruptedException;

    @Override
    void checkOptions() {
        var _ = traffic.batches(0);
    }

    /** Loads any preload and goes live. Returns the time from which traffic can be sent. */
    final long prepareWallClock(Run run) throws InterruptedException {
        if (traffic.preload > 0) {
            run.preload(inFlight);
            run.cluster().switchToWallClock();
        } else {
            run.cluster().awaitReady();
        }
        return System.currentTimeMillis() + TIME_TO_GET_READY.toMillis();
    }

    @Override
    final void executeOn(Target target, ClusterClient cluster, PrintWriter out, PrintWriter progress)
            throws IOException, InterruptedException {
        execute(startMs -> {
            Batches batches = traffic.batches(startMs);
            return new Run(target, cluster, batches, new Witness(cluster, batches.plan(), exportEvery), out, progress);
        });
    }
}
