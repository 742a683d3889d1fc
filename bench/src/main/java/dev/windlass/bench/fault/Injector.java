package dev.windlass.bench.fault;

import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.http.Nodes;
import dev.windlass.bench.load.WallClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;

/**
 * Injects faults in turn, one before each close at which the cluster has recovered from the last. A cluster that is behind at
 * every close is struck at the last, since a run without any fault measures nothing.
 *
 * @param lead how long before the close
 * @param length how long a single victim stays away
 */
public record Injector(NodeProcesses processes, List<Fault> faults, Duration lead, Duration length) {
    /** The time to choose a victim by a status, which waits for a heartbeat, and for calls to leave one that is about to be paused. */
    private static final Duration AIM = Duration.ofMillis(750);

    /** Takes the time of each window's close, in ms since 1970, and returns once the last victim has been let back. */
    public List<Strike> run(ClusterClient cluster, SortedMap<Long, Long> closesMs, PrintWriter progress)
            throws InterruptedException {
        List<Strike> strikes = new ArrayList<>();
        for (Map.Entry<Long, Long> close : closesMs.entrySet()) {
            long window = close.getKey();
            long strikeMs = close.getValue() - lead.toMillis();
            long beginNanos = WallClock.sleepUntil(strikeMs - AIM.toMillis());
            OptionalInt coordinator = cluster.coordinatorIfRecovered(window - 1);
            boolean isLastChance = strikes.isEmpty() && window == closesMs.lastKey();
            if (!isLastChance && (coordinator.isEmpty() || System.currentTimeMillis() > strikeMs)) {
                progress.println("window " + window + ": no fault, since the cluster has not recovered");
                continue;
            }
            Fault fault = faults.get(strikes.size() % faults.size());
            List<Integer> victims = fault.victims(
                    cluster.nodes().count(),
                    coordinator.isPresent() ? coordinator.getAsInt() : cluster.coordinator(),
                    strikes.size() / faults.size());
            progress.println("window " + window + ": " + fault + " " + victims);
            try {
                strikes.add(new Strike(fault, window, beginNanos, inject(fault, victims, strikeMs, cluster.nodes())));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return strikes;
    }

    /** Returns what {@link System#nanoTime} read when the victims were let back. */
    private long inject(Fault fault, List<Integer> victims, long strikeMs, Nodes nodes)
            throws IOException, InterruptedException {
        long returnMs = strikeMs + (fault == Fault.KILL_ALL ? 0 : length.toMillis());
        long returnNanos;
        if (fault == Fault.PAUSE_WORKER) {
            // Otherwise the figures would be the client's time-outs, and a straggler stuck there would come late.
            nodes.passOver(victims);
            WallClock.sleepUntil(strikeMs);
            processes.pause(victims);
            returnNanos = WallClock.sleepUntil(returnMs);
            processes.resume(victims);
            nodes.passOver(List.of());
        } else {
            WallClock.sleepUntil(strikeMs);
            processes.kill(victims);
            returnNanos = WallClock.sleepUntil(returnMs);
            processes.start(victims);
        }
        return returnNanos;
    }
}
