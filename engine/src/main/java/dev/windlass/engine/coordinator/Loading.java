package dev.windlass.engine.coordinator;

import dev.windlass.engine.budget.Footprint;
import dev.windlass.engine.health.Outliers;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.Copy;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tells which nodes are loading partitions, as owners or as standbys. That may take all of a machine's disk and
 * processor, and another node would have to start it again. So such a node is <em>excused</em>, that is, not judged
 * slow, for as long as a slow replay of that much would take. When most owners restore together, as after a start of
 * all nodes, the last are also excused until they are far slower than the rest.
 */
final class Loading {
    private static final long SLOW_REPLAY_BYTES_PER_MILLI = 5_000;

    private final LongSupplier millis;
    private final Map<Integer, Work> work = new HashMap<>();

    /** Measures the time since some owner became unready, until all are ready. */
    private final Timeout restoring;

    /** For each owner that is ready by now, how long it took by {@link #restoring}. */
    private final Map<Integer, Long> readyAfterMillis = new HashMap<>();

    private record Work(Set<Integer> partitions, Timeout unchanged) {}

    Loading(LongSupplier millis) {
        this.millis = millis;
        this.restoring = new Timeout(millis);
    }

    /**
     * Takes in what each node that answers is loading in this round, and returns those that are excused.
     *
     * @param sizes of all partitions, in order
     */
    Set<Integer> review(Map<Integer, Set<Integer>> loading, List<Footprint> sizes) {
        work.keySet().retainAll(loading.keySet());
        Set<Integer> excused = new TreeSet<>();
        loading.forEach((node, partitions) -> {
            Work current = work.compute(
                    node,
                    (_, last) -> last != null && last.partitions.equals(partitions)
                            ? last
                            : new Work(partitions, Timeout.started(millis)));
            long bytes = partitions.stream()
                    .map(sizes::get)
                    .mapToLong(size -> size.pageBytes() + size.spilledBytes())
                    .sum();
            if (current.unchanged.isWithin(bytes / SLOW_REPLAY_BYTES_PER_MILLI)) {
                excused.add(node);
            }
        });
        return excused;
    }

    /**
     * Takes in which owners are ready in this round, and returns the unready ones that are not to be judged slow yet.
     */
    Set<Integer> reviewOwners(List<Integer> owners, Predicate<Integer> isReady) {
        Set<Integer> unready = owners.stream().filter(isReady.negate()).collect(Collectors.toSet());
        restoring.runWhile(!unready.isEmpty());
        if (unready.isEmpty()) {
            readyAfterMillis.clear();
            return unready;
        }
        owners.stream().filter(isReady).forEach(node -> readyAfterMillis.putIfAbsent(node, restoring.elapsed()));
        long usualMillis = Outliers.lowerMedian(owners.stream()
                .map(node -> readyAfterMillis.getOrDefault(node, restoring.elapsed()))
                .toList());
        return Outliers.isFarSlower((double) restoring.elapsed(), (double) usualMillis) ? Set.of() : unready;
    }

    /** Tells whether any owner was not ready in the last round, whether or not it is excused. */
    boolean isAnyOwnerRestoring() {
        return restoring.isRunning();
    }

    /** Returns the partitions that a node is loading. */
    static Set<Integer> partitionsOf(int node, Report report, Plan plan) {
        Set<Integer> partitions = new TreeSet<>();
        if (!report.loop().ready()) {
            IntStream.range(0, plan.owners().length)
                    .filter(partition -> plan.owners()[partition] == node)
                    .forEach(partitions::add);
            report.usage().owned().forEach(loaded -> partitions.remove(loaded.partition()));
        }
        report.holdings().replicas().stream()
                .filter(copy -> copy.warmth() == Copy.Warmth.CATCHING_UP)
                .forEach(copy -> partitions.add(copy.partition()));
        return partitions;
    }
}
