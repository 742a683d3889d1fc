package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Copy;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Which nodes have a copy of each partition's state, as they last reported. */
final class Copies {
    static final Copies NONE = new Copies(Map.of());

    private final Map<Integer, SortedMap<Integer, Copy.Warmth>> byPartition = new HashMap<>();

    Copies(Map<Integer, List<Copy>> byNode) {
        byNode.forEach((node, copies) -> copies.forEach(copy -> byPartition
                .computeIfAbsent(copy.partition(), _ -> new TreeMap<>())
                .put(node, copy.warmth())));
    }

    static Copies reportedTo(Roster roster) {
        Map<Integer, List<Copy>> byNode = new HashMap<>();
        roster.nodes()
                .forEach(node -> roster.live(node)
                        .ifPresent(report -> byNode.put(node, report.holdings().replicas())));
        return new Copies(byNode);
    }

    /** Returns the nodes that have any copy, in order. */
    List<Integer> holdersOf(int partition) {
        return byPartition.containsKey(partition)
                ? List.copyOf(byPartition.get(partition).keySet())
                : List.of();
    }

    boolean has(int node, int partition, Copy.Warmth atLeast) {
        return warmth(node, partition).isAtLeast(atLeast);
    }

    Copy.Warmth warmth(int node, int partition) {
        return byPartition.getOrDefault(partition, Collections.emptySortedMap()).getOrDefault(node, Copy.Warmth.ABSENT);
    }
}
