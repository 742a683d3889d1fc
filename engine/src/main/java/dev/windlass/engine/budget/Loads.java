package dev.windlass.engine.budget;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells which partitions fit into which node's memory.
 *
 * @param footprints by partition; none if they are not known
 * @param capacities by node
 * @param heaps the bytes of each node's heap
 * @param carried by node, how many partitions it may have whatever their size
 */
public record Loads(
        List<Footprint> footprints,
        Map<Integer, Long> capacities,
        Map<Integer, Long> heaps,
        Map<Integer, Integer> carried) {
    public static final Loads UNKNOWN = new Loads(List.of(), Map.of(), Map.of(), Map.of());

    /**
     * The share of a node's memory that its partitions may fill. It is above the share at which writes are refused, so
     * that a full cluster can still lose a node.
     */
    private static final double LIMIT_SHARE = 0.96;

    /**
     * Returns what fits where. State can outgrow the pages, and then goes on in scratch files. A restart must not stop
     * such a cluster, so its nodes may have as many partitions again, unless their memory has been lowered.
     *
     * @param owners of each partition so far
     * @param leastCapacityBytes of the nodes when they last ran those, or 0 if that is not known
     */
    public static Loads of(
            List<Footprint> footprints,
            Map<Integer, Long> capacities,
            Map<Integer, Long> heaps,
            int[] owners,
            long leastCapacityBytes) {
        Map<Integer, Integer> counts = new HashMap<>();
        Map<Integer, Long> bytes = new HashMap<>();
        for (int partition = 0; partition < owners.length; partition++) {
            counts.merge(owners[partition], 1, Integer::sum);
            bytes.merge(owners[partition], footprints.get(partition).pageBytes(), Long::sum);
        }
        boolean isOutgrown = leastCapacityBytes > 0
                && bytes.values().stream().anyMatch(owned -> owned > (long) (leastCapacityBytes * LIMIT_SHARE));
        counts.keySet().removeIf(node -> !isOutgrown || capacities.getOrDefault(node, 0L) < leastCapacityBytes);
        return new Loads(footprints, capacities, heaps, counts);
    }

    public boolean fit(int node, Collection<Integer> partitions) {
        return partitions.size() <= carried.getOrDefault(node, 0)
                || roomOf(node, partitions).share() <= 1;
    }

    public Room roomOf(int node, Collection<Integer> partitions) {
        long bytes = footprints.isEmpty()
                ? 0
                : partitions.stream()
                        .mapToLong(partition -> footprints.get(partition).pageBytes())
                        .sum();
        Room heap = PartitionHeap.roomOf(node, partitions.size(), heaps.getOrDefault(node, Long.MAX_VALUE));
        return heap.share() > 1
                ? heap
                : new Room(Resource.MEMORY, node, bytes, (long)
                        (capacities.getOrDefault(node, Long.MAX_VALUE) * LIMIT_SHARE));
    }
}
