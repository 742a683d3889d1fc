package dev.windlass.bench.fault;

import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.load.WallClock;
import dev.windlass.harness.LocalCluster;
import dev.windlass.harness.Processes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Strikes one node at a steady pace, whether or not the cluster has recovered. No client is warned.
 *
 * @param length how long a victim stays away
 */
public record Drumbeat(LocalCluster local, Duration every, Duration length) {

    private static final int STRIKES_PER_COORDINATOR = 3;

    /** How long before a fault the benchmark asks which node is the coordinator. */
    private static final Duration AIM = Duration.ofMillis(300);

    /** What is done to the victims. */
    public enum Kind {
        NONE,
        PAUSE,
        KILL,
        /** All nodes of the victim's zone are killed. */
        ZONE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static void checkPace(Duration every, Duration length) {
        if (length.isNegative() || every.minus(length).toMillis() <= 0) {
            throw new IllegalArgumentException("--fault-length must be from 0 to less than --fault-every");
        }
    }

    /** Strikes between two times, at any moment of a window. Every third victim is the coordinator. */
    public void run(ClusterClient cluster, Kind kind, long fromMs, long untilMs, long windowMs, PrintWriter progress)
            throws InterruptedException {
        SplittableRandom random = new SplittableRandom(fromMs);
        int strikes = 0;
        // The first fault comes a little late, so that it does not delay the windows before the measured ones.
        long firstMs = fromMs + every.toMillis() / 4;
        for (long beatMs = firstMs; kind != Kind.NONE && beatMs < untilMs; beatMs += every.toMillis()) {
            long strikeMs = beatMs
                    + random.nextLong(Math.min(windowMs, every.minus(length).toMillis()));
            WallClock.sleepUntil(strikeMs - AIM.toMillis());
            int nodes = cluster.nodes().count();
            int coordinator = cluster.coordinator();
            boolean isCoordinator = strikes++ % STRIKES_PER_COORDINATOR == 1;
            int victim = (coordinator + (isCoordinator ? 0 : random.nextInt(1, nodes))) % nodes;
            WallClock.sleepUntil(strikeMs);
            progress.printf(
                    "%d: %s node %d%s%n",
                    System.currentTimeMillis(), kind, victim, isCoordinator ? ", the coordinator" : "");
            try {
                strike(kind, kind == Kind.ZONE ? local.zoneOf(victim) : List.of(victim));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void strike(Kind kind, List<Integer> victims) throws IOException, InterruptedException {
        Processes processes = local.processes();
        for (int node : victims) {
            if (!processes.isAlive(node)) {
                throw new IOException("node " + node + " has ended by itself");
            }
        }
        if (kind == Kind.PAUSE) {
            processes.pause(victims.getFirst());
            Thread.sleep(length);
            processes.resume(victims.getFirst());
        } else {
            processes.kill(victims);
            Thread.sleep(length);
            for (int node : victims) {
                processes.start(node);
            }
        }
    }
}
