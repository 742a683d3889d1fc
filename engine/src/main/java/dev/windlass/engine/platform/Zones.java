package dev.windlass.engine.platform;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Which nodes fail together. It decides only where things are placed, so a mistake in it cannot make an answer wrong.
 */
public record Zones(Map<Integer, String> byNode) {
    public static final Zones NONE = new Zones(Map.of());

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public Zones {
        byNode = Map.copyOf(byNode);
    }

    /** Returns the name if a zone may have it. Every value of a Kubernetes label passes. */
    public static String requireName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "A zone's name has 1 to 63 letters, digits, dots, hyphens and underscores, and begins with a letter or a digit");
        }
        return name;
    }

    public boolean isEmpty() {
        return byNode.isEmpty();
    }

    public Optional<String> of(int node) {
        return Optional.ofNullable(byNode.get(node));
    }

    /** Tells whether two nodes are in one zone. A node without a zone shares none. */
    public boolean together(int node, int other) {
        String zone = byNode.get(node);
        return zone != null && zone.equals(byNode.get(other));
    }

    /**
     * Tells whether a node is in the same zone as all of a ledger's other holders, of which there must be at least two.
     */
    public boolean wouldHoldAll(int node, Collection<Integer> holders) {
        return holders.size() > 1 && holders.stream().allMatch(holder -> together(node, holder));
    }

    public boolean cover(Collection<Integer> nodes) {
        return byNode.keySet().containsAll(nodes);
    }

    /**
     * Returns these zones, or none while over a quarter of the given nodes have no zone. Otherwise the first nodes to
     * get a zone would get a copy of everything. The quarter keeps one new node without a zone from turning zones off.
     */
    public Zones inEffectAmong(Collection<Integer> nodes) {
        return 4 * nodes.stream().filter(node -> !byNode.containsKey(node)).count() <= nodes.size() ? this : NONE;
    }

    /** Sorts nodes by zone, and leaves out those that have none. */
    public SortedMap<String, List<Integer>> group(Collection<Integer> nodes) {
        return nodes.stream()
                .filter(byNode::containsKey)
                .collect(Collectors.groupingBy(node -> of(node).orElseThrow(), TreeMap::new, Collectors.toList()));
    }
}
