package dev.windlass.engine.budget;

import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Tells which partitions fit into which node's memory.
 *
 * @param footprints by partition; none if they are not known
 * @param capacities by node
 */
public record Loads(List<Footprint> footprints, Map<Integer, Long> capacities) {
    public static final Loads UNKNOWN = new Loads(List.of(), Map.of());

    /** Above the share at which writes are refused, so that a cluster that is as full as it gets can still lose a node. */
    private static final double LIMIT_SHARE = 0.96;

    public boolean fit(int node, Collection<Integer> partitions) {
        return roomOf(node, partitions).share() <= 1;
    }

    public Room roomOf(int node, Collection<Integer> partitions) {
        long bytes = footprints.isEmpty()
                ? 0
                : partitions.stream()
                        .mapToLong(partition -> footprints.get(partition).pageBytes())
                        .sum();
        return new Room(
                Resource.MEMORY, node, bytes, (long) (capacities.getOrDefault(node, Long.MAX_VALUE) * LIMIT_SHARE));
    }
}
