package dev.windlass.engine.health;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the nodes that are far slower than the others, from all nodes' {@link Timings}.
 *
 * <p>A node's delay is what most of the nodes that probe it measure, so one slow prober or one bad connection makes
 * nobody else look slow. It is compared with the worst that a typical node has lately shown. So a load that hits one
 * node after another raises the limit just as a load on all of them does.
 *
 * <p>A delay needs a wide margin, since it includes waiting, and a processor that is ten times slower hides in that
 * margin. So the CPU time of the fixed computation is compared too, to which no wait adds.
 *
 * <p>A node on which a call to the disk hangs stands out whatever its probes show.
 */
public final class Outliers {
    private static final int FACTOR = 5;

    /**
     * A node is slow only if its delay is too long by this much as well. A few time slices or seeks are not worth a
     * failover, however fast the other nodes are.
     */
    private static final int MARGIN_MILLIS = 50;

    /**
     * Up to this CPU time for the fixed test computation, no node counts as slow. Processors differ more in their
     * instructions for it than in their speed, and CPU time may come in ticks of 10 ms.
     */
    private static final int HARMLESS_CPU_MICROS = 15_000;

    /** The share of a node's remembered worst delay that is kept in each round. It halves in about 35 rounds. */
    private static final double KEPT_PER_ROUND = 0.98;

    private static final int MIN_WATCHERS = 2;

    private final Map<Integer, Double> worstMillis = new HashMap<>();

    /**
     * The last round's outliers, which need only half the margin to stay outliers. The queue on a narrow connection
     * swings, and each dip would undo the evidence against it.
     */
    private final Set<Integer> lastOutliers = new HashSet<>();

    /**
     * Leaves a node's past out of what is typical, because it has been found slow. It is then judged with the whole
     * margin again.
     */
    public void forget(int node) {
        worstMillis.remove(node);
        lastOutliers.remove(node);
    }

    /** Lets the remembered delays fade for rounds that were skipped. */
    public void skip(long rounds) {
        worstMillis.replaceAll((_, millis) -> millis * StrictMath.pow(KEPT_PER_ROUND, (double) rounds));
    }

    /** Tells whether a delay is that of a slow node, where a healthy one has the usual delay. */
    public static boolean isFarSlower(double millis, double usualMillis) {
        return millis > MARGIN_MILLIS + FACTOR * usualMillis;
    }

    /** Takes in one round's timings of the nodes that answer, and returns those that stand out. */
    public Map<Integer, Bottleneck> review(Map<Integer, Timings> timings) {
        Map<Integer, List<Integer>> seen = new HashMap<>();
        timings.values().stream()
                .flatMap(watcher -> watcher.peers().stream())
                .forEach(peer -> seen.computeIfAbsent(peer.node(), _ -> new ArrayList<>())
                        .add(peer.millis()));
        Map<Integer, Integer> seenMillis = new HashMap<>();
        worstMillis.keySet().retainAll(timings.keySet());
        timings.forEach((node, own) -> {
            List<Integer> watched = seen.getOrDefault(node, List.of());
            int millis = watched.size() < MIN_WATCHERS ? 0 : lowerMedian(watched);
            seenMillis.put(node, millis);
            worstMillis.put(
                    node,
                    Math.max(millis + own.processorMillis(), KEPT_PER_ROUND * worstMillis.getOrDefault(node, 0.0)));
        });

        double usualMillis = timings.isEmpty() ? 0 : lowerMedian(List.copyOf(worstMillis.values()));
        long mostCpuMicros = mostCpuMicros(timings.values());
        Map<Integer, Bottleneck> outliers = new TreeMap<>();
        timings.forEach((node, own) -> {
            int millis = seenMillis.getOrDefault(node, 0);
            int lingering = lastOutliers.contains(node) ? MARGIN_MILLIS / 2 : 0;
            if (own.diskHangs()) {
                outliers.put(node, Bottleneck.DISK);
            } else if (isFarSlower(millis + own.processorMillis() + lingering, usualMillis)) {
                outliers.put(node, own.explain(millis));
            } else if (own.leastCpuMicros() > mostCpuMicros) {
                outliers.put(node, Bottleneck.PROCESSOR);
            }
        });
        lastOutliers.clear();
        lastOutliers.addAll(outliers.keySet());
        return outliers;
    }

    /** Returns the most CPU time that a healthy node uses. A node that does not know its own is no measure for the others. */
    private static long mostCpuMicros(Collection<Timings> timings) {
        List<Integer> known = timings.stream()
                .map(Timings::leastCpuMicros)
                .filter(micros -> micros > 0)
                .toList();
        return Math.max(HARMLESS_CPU_MICROS, known.isEmpty() ? 0 : (long) FACTOR * lowerMedian(known));
    }

    /** Returns the largest value that more than half of them reach. */
    public static <T extends Comparable<T>> T lowerMedian(List<T> values) {
        return values.stream().sorted().toList().get((values.size() - 1) / 2);
    }
}
