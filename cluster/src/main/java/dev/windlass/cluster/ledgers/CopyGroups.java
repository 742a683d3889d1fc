package dev.windlass.cluster.ledgers;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The few sets of nodes that share ledgers. The fewer there are, the less likely it is that some missing nodes hold two copies of one.
 *
 * <p>The nodes lie side by side on a line that is three long, those that fail together next to each other. A ledger draws a point
 * between 0 and 1, and goes to the nodes at that point, one further and two further. So a node's length is its share of the ledgers, and
 * a zone that is no longer than 1 never gets two copies. Seven nodes in zones a, b and c make four groups:
 *
 * <pre>
 * 0..1   | a1      | a2      | a3      |
 * 1..2   | b1           | b2           |
 * 2..3   | c1           | c2           |
 * </pre>
 */
final class CopyGroups {
    /**
     * Two nodes' ends on the line count as one point if they are closer than this, since they differ only by rounding.
     */
    private static final double SLIVER = 1e-9;

    /** The groups, by the point from 0 to 1 at which each begins. */
    private final NavigableMap<Double, List<Integer>> groups = new TreeMap<>();

    private final Set<Set<Integer>> asSets = new HashSet<>();

    /** Each domain lists nodes that fail together. There are at least as many nodes as copies. */
    CopyGroups(List<List<Integer>> domains, int copies) {
        NavigableMap<Double, Integer> line = layOut(domains, copies);
        double[] cuts =
                line.keySet().stream().mapToDouble(start -> start % 1).sorted().toArray();
        for (int index = 0; index < cuts.length; index++) {
            double end = index + 1 < cuts.length ? cuts[index + 1] : 1;
            if (end - cuts[index] > SLIVER) {
                double middle = (cuts[index] + end) / 2;
                List<Integer> group = IntStream.range(0, copies)
                        .mapToObj(copy -> at(line, middle + copy))
                        .toList();
                groups.put(groups.isEmpty() ? 0 : cuts[index], group);
                asSets.add(Set.copyOf(group));
            }
        }
    }

    /** Returns the group at a point from 0 up to 1. */
    List<Integer> at(double point) {
        return at(groups, point);
    }

    boolean contains(Collection<Integer> nodes) {
        return asSets.contains(Set.copyOf(nodes));
    }

    Collection<List<Integer>> all() {
        return groups.values();
    }

    /**
     * Lays the nodes out on the line. All are equally long, except those of a zone or machine that would then get more
     * copies of one ledger than it must.
     */
    private static NavigableMap<Double, Integer> layOut(List<List<Integer>> domains, int copies) {
        List<List<Integer>> largestFirst = new ArrayList<>(domains);
        largestFirst.sort(Comparator.comparingInt(domain -> -domain.size()));
        int longestDomain = Math.ceilDiv(copies, domains.size());
        int nodesLeft = domains.stream().mapToInt(List::size).sum();
        NavigableMap<Double, Integer> line = new TreeMap<>();
        double start = 0;
        for (List<Integer> domain : largestFirst) {
            double length = Math.min(longestDomain, (copies - start) * domain.size() / nodesLeft);
            for (int index = 0; index < domain.size(); index++) {
                line.put(start + length * index / domain.size(), domain.get(index));
            }
            start += length;
            nodesLeft -= domain.size();
        }
        return line;
    }

    private static <T> T at(NavigableMap<Double, T> line, double point) {
        Map.Entry<Double, T> found = line.floorEntry(point);
        return Objects.requireNonNull(found).getValue();
    }
}
