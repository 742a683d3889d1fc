package dev.windlass.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.windlass.api.Job;
import dev.windlass.api.keyed.Store;
import dev.windlass.examples.ShortestPaths.WeightedEdge;
import dev.windlass.testkit.TestKit;
import dev.windlass.testkit.TestRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the graph jobs with plain sequential algorithms, on random graphs. Odd seeds crash at every superstep. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5, 6})
class GraphJobsTest {
    private static final int VERTICES = 60;

    private final int seed;
    private final List<WeightedEdge> weighted;
    private final List<Edge> edges;

    GraphJobsTest(int seed) {
        Random random = new Random(seed);
        this.seed = seed;
        this.weighted = IntStream.range(0, 20 * seed)
                .mapToObj(_ -> new WeightedEdge(random.nextInt(VERTICES), random.nextInt(VERTICES), random.nextInt(9)))
                .toList();
        this.edges =
                weighted.stream().map(edge -> new Edge(edge.src(), edge.dst())).toList();
    }

    @Test
    void searchesFindTheShortestPaths() {
        long source = edges.getFirst().src();
        Map<Long, Long> hops = new HashMap<>(Map.of(source, 0L));
        Map<Long, Double> distances = new HashMap<>(Map.of(source, 0.0));
        for (int pass = 0; pass < VERTICES; pass++) {
            for (WeightedEdge edge : weighted) {
                if (hops.containsKey(edge.src())) {
                    hops.merge(edge.dst(), hops.get(edge.src()) + 1, Math::min);
                    distances.merge(edge.dst(), distances.get(edge.src()) + edge.weight(), Math::min);
                }
            }
        }
        assertThat(run(kit(new BreadthFirstSearch()).withParameter("source", source), edges, BreadthFirstSearch.HOPS))
                .isEqualTo(hops);
        assertThat(run(kit(new ShortestPaths()).withParameter("source", source), weighted, ShortestPaths.DISTANCES))
                .isEqualTo(distances);
    }

    @Test
    void labelsAreTheSmallestConnectedVertex() {
        assertThat(run(kit(new WeakComponents()), edges, WeakComponents.LABELS)).isEqualTo(labelsBy(edges));
    }

    @Test
    void growingLabelsFollowTheEdgesOfAllWindows() {
        try (TestRun run = kit(new GrowingComponents()).start()) {
            for (int end = 5; end <= edges.size(); end += 5) {
                run.publish(edges.subList(end - 5, end));

                assertThat(run.read(GrowingComponents.LABELS)).isEqualTo(labelsBy(edges.subList(0, end)));
            }
        }
    }

    @Test
    void ranksFollowThePowerIteration() {
        Map<Long, Long> degrees = edges.stream().collect(Collectors.groupingBy(Edge::src, Collectors.counting()));
        int count = forEachVertex(_ -> 0).size();
        Map<Long, Double> ranks = forEachVertex(_ -> 1.0 / count);
        for (int round = 1; round < seed; round++) {
            Map<Long, Double> old = ranks;
            double dangling = old.keySet().stream()
                    .filter(vertex -> !degrees.containsKey(vertex))
                    .mapToDouble(old::get)
                    .sum();
            ranks = forEachVertex(_ -> (0.15 + 0.85 * dangling) / count);
            for (Edge edge : edges) {
                ranks.merge(edge.dst(), 0.85 * old.get(edge.src()) / degrees.get(edge.src()), Double::sum);
            }
        }
        Map<Long, Double> found = run(kit(new PageRank()).withParameter("rounds", seed - 1), edges, PageRank.RANKS);

        assertThat(found.keySet()).isEqualTo(ranks.keySet());
        ranks.forEach((vertex, rank) -> assertThat(found.get(vertex)).isCloseTo(rank, within(1e-12)));
    }

    private static Map<Long, Long> labelsBy(List<Edge> edges) {
        Map<Long, Long> labels = new HashMap<>();
        for (int pass = 0; pass < VERTICES; pass++) {
            for (Edge edge : edges) {
                long smaller = Math.min(
                        labels.getOrDefault(edge.src(), edge.src()), labels.getOrDefault(edge.dst(), edge.dst()));
                labels.put(edge.src(), smaller);
                labels.put(edge.dst(), smaller);
            }
        }
        return labels;
    }

    private <V> Map<Long, V> forEachVertex(Function<Long, V> value) {
        Map<Long, V> values = new HashMap<>();
        for (Edge edge : edges) {
            values.computeIfAbsent(edge.src(), value);
            values.computeIfAbsent(edge.dst(), value);
        }
        return values;
    }

    private TestKit kit(Job job) {
        return TestKit.of(job).withPartitions(seed).withCrashAtEverySuperstep(seed % 2 == 1);
    }

    private static <V> Map<Long, V> run(TestKit kit, List<?> input, Store<Long, V> store) {
        try (TestRun run = kit.start()) {
            run.publish(input);
            return run.read(store);
        }
    }
}
