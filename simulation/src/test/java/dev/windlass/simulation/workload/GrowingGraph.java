package dev.windlass.simulation.workload;

import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.examples.GrowingComponents;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** The example {@link GrowingComponents}. Its model searches the whole graph anew for every window. */
public record GrowingGraph(int vertices) implements Workload {
    /** How many vertices' sets are read. Each takes a query of its own, so only those of the lowest vertices are. */
    private static final int SETS_READ = 4;

    @Override
    public JobPlan plan() {
        return JobPlan.of(new GrowingComponents(), Map.of());
    }

    /** Low vertices get more edges than high ones. */
    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        batch.add(time, random.nextInt(vertices), random.nextInt(1 + random.nextInt(vertices)));
    }

    @Override
    public List<String> read(PublishedWindow window) {
        return facts(
                GrowingComponents.LABELS.in(window).toMap(),
                vertex -> GrowingComponents.NEIGHBOURS.get(window, vertex));
    }

    @Override
    public Model newModel() {
        SortedMap<Long, Set<Long>> graph = new TreeMap<>();
        return new Model() {
            @Override
            public void apply(long window, Rows edges) {
                for (int row = 0; row < edges.size(); row++) {
                    graph.computeIfAbsent(edges.get(row, 1), _ -> new TreeSet<>())
                            .add(edges.get(row, 2));
                    graph.computeIfAbsent(edges.get(row, 2), _ -> new TreeSet<>())
                            .add(edges.get(row, 1));
                }
            }

            @Override
            public List<String> facts() {
                return GrowingGraph.facts(labelsOf(graph), vertex -> graph.getOrDefault(vertex, Set.of()));
            }
        };
    }

    private static Map<Long, Long> labelsOf(SortedMap<Long, Set<Long>> graph) {
        Map<Long, Long> labels = new HashMap<>();
        for (long smallest : graph.keySet()) {
            Deque<Long> reached = new ArrayDeque<>(List.of(smallest));
            while (!reached.isEmpty()) {
                long vertex = reached.pop();
                if (labels.putIfAbsent(vertex, smallest) == null) {
                    reached.addAll(graph.getOrDefault(vertex, Set.of()));
                }
            }
        }
        return labels;
    }

    private static List<String> facts(Map<Long, Long> labels, LongFunction<Set<Long>> neighbours) {
        List<String> facts = new ArrayList<>();
        labels.forEach((vertex, label) -> facts.add("label " + vertex + " " + label));
        for (long vertex = 0; vertex < SETS_READ; vertex++) {
            facts.add("neighbours " + vertex + " " + new TreeSet<>(neighbours.apply(vertex)));
        }
        return facts;
    }
}
