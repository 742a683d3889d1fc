package dev.windlass.engine.budget;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Where the partitions are, and how many each worker must be able to hold: its even share, and its share of those of the nodes or the zone that may be lost.
 *
 * <p>That number follows the nodes that the cluster should have, and not those that are up. So a node that is down uses up the
 * reserve, and does not call for another, which would turn every failure in a fairly full cluster into refused writes.
 */
public final class Layout {
    /** With fewer nodes, nothing runs once one is lost. */
    private static final int MIN_NODES_TO_LOSE_ONE = 3;

    private static final int MIN_NODES_TO_LOSE_TWO = 5;

    private final List<Footprint> footprints;
    private final int[] owners;
    private final List<Integer> workers;
    private final Map<Integer, Integer> counts = new HashMap<>();
    private final List<List<Integer>> zones;
    private final int mostAfterLoss;

    /** Describes a cluster without zones. */
    public Layout(List<Footprint> footprints, int[] owners, List<Integer> workers) {
        this(footprints, owners, workers, List.of());
    }

    /**
     * Describes a cluster that may lose any two nodes, or a zone.
     *
     * @param workers the nodes that would own partitions if all were up
     * @param zones the nodes of each zone that the cluster can do without
     */
    public Layout(List<Footprint> footprints, int[] owners, List<Integer> workers, List<List<Integer>> zones) {
        this.zones = zones;
        this.footprints = footprints;
        this.owners = owners;
        this.workers = workers;
        Arrays.stream(owners).forEach(owner -> counts.merge(owner, 1, Integer::sum));
        this.mostAfterLoss = mostAfterLoss(footprints.size(), workers, zones);
    }

    /** Returns how many partitions each of some workers must be able to hold. */
    public static int mostAfterLoss(int partitions, List<Integer> workers, List<List<Integer>> zones) {
        Set<Integer> lookup = Set.copyOf(workers);
        int lost = zones.stream()
                .mapToInt(zone -> (int) zone.stream().filter(lookup::contains).count())
                .filter(size -> size < workers.size())
                .reduce(1, Math::max);
        int even = Math.ceilDiv(partitions, workers.size());
        int inherited = workers.size() < MIN_NODES_TO_LOSE_ONE ? 0 : Math.ceilDiv(even * lost, workers.size() - lost);
        // Losing two nodes is rare, so it is enough that their partitions fit somewhere, even if not at their standbys.
        int withoutTwo = workers.size() < MIN_NODES_TO_LOSE_TWO ? 0 : Math.ceilDiv(partitions, workers.size() - 2);
        return Math.min(partitions, Math.max(even + inherited, withoutTwo));
    }

    List<List<Integer>> zones() {
        return zones;
    }

    List<Integer> workers() {
        return workers;
    }

    /** Returns how many partitions a worker must be able to hold. */
    public int mostOf(int node) {
        return Math.max(counts.getOrDefault(node, 0), mostAfterLoss);
    }

    /** Like {@link #mostOf}, as a share of all partitions. */
    double shareOf(int node) {
        return (double) mostOf(node) / footprints.size();
    }

    /** Returns the share of all partitions that a worker has now. */
    double presentShareOf(int node) {
        return (double) counts.getOrDefault(node, 0) / footprints.size();
    }

    List<Footprint> footprints() {
        return footprints;
    }

    int ownerOf(int partition) {
        return owners[partition];
    }

    long largest(ToLongFunction<Footprint> bytes) {
        return footprints.stream().mapToLong(bytes).max().orElse(0);
    }

    /** Returns what each node's own partitions take. */
    Map<Integer, Long> owned(ToLongFunction<Footprint> bytes) {
        Map<Integer, Long> sums = new HashMap<>();
        for (int partition = 0; partition < owners.length; partition++) {
            sums.merge(owners[partition], bytes.applyAsLong(footprints.get(partition)), Long::sum);
        }
        return sums;
    }

    /**
     * Returns, for each worker, the size of the partitions that it may yet be given. Those of a lost node are assumed
     * to be the largest. Those that a new or returning node lacks for its even share count as average ones, or its
     * return would raise the need.
     */
    Map<Integer, Long> toCome(ToLongFunction<Footprint> bytes) {
        long[] ascending = footprints.stream().mapToLong(bytes).sorted().toArray();
        long average = Arrays.stream(ascending).sum() / ascending.length;
        int beyondEvenShare = mostAfterLoss - ascending.length / workers.size();
        Map<Integer, Long> sums = new HashMap<>();
        for (int node : workers) {
            int further = Math.max(0, mostAfterLoss - counts.getOrDefault(node, 0));
            int inherited = Math.min(further, beyondEvenShare);
            long inheritedBytes = Arrays.stream(ascending, ascending.length - inherited, ascending.length)
                    .sum();
            sums.put(node, inheritedBytes + (further - inherited) * average);
        }
        return sums;
    }
}
