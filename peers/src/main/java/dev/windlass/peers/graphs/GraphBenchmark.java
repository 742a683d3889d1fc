package dev.windlass.peers.graphs;

import com.sun.management.OperatingSystemMXBean;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.examples.BreadthFirstSearch;
import dev.windlass.examples.PageRank;
import dev.windlass.peers.FlinkCluster;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Times one contestant, from edges in two arrays to a value for each vertex in a third, after a warm-up on a twentieth
 * as many edges. Flink's cluster is up before the clock starts. Neither engine stores anything.
 */
public final class GraphBenchmark {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int BATCH_EDGES = 1 << 15;
    private static final double TOLERANCE = 1e-9;

    private interface Contestant {
        double[] run(Graph graph) throws Exception;
    }

    private GraphBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        String name = arguments[0];
        int edges = Integer.parseInt(arguments[1]);
        try (FlinkCluster flink = name.startsWith("flink") ? new FlinkCluster(CORES, "6g") : null) {
            Contestant contestant = switch (name) {
                case "flink_bfs" -> graph -> FlinkGraphJobs.hops(Objects.requireNonNull(flink), graph);
                case "flink_pagerank" -> graph -> FlinkGraphJobs.ranks(Objects.requireNonNull(flink), graph);
                case "bfs" ->
                    graph -> run(
                            new BreadthFirstSearch(),
                            Map.of("source", "" + Graph.SOURCE),
                            graph,
                            (window, out) -> BreadthFirstSearch.HOPS
                                    .in(window)
                                    .forEach((id, hops) -> out[id.intValue()] = (double) hops));
                case "pagerank" ->
                    graph -> run(
                            new PageRank(),
                            Map.of("rounds", "" + Graph.ITERATIONS),
                            graph,
                            (window, out) ->
                                    PageRank.RANKS.in(window).forEach((id, rank) -> out[id.intValue()] = rank));
                case "pagerank_on_records" -> graph -> run(new RecordPageRank(), Map.of(), graph, RecordPageRank::read);
                case "pagerank_on_strings" -> graph -> run(new StringPageRank(), Map.of(), graph, StringPageRank::read);
                case "pagerank_on_rows" -> graph -> run(RowPageRank::define, Map.of(), graph, RowPageRank::read);
                default -> throw new IllegalArgumentException("No contestant is named " + name);
            };
            contestant.run(Graph.skewed(edges / 20));
            time(name, contestant, Graph.skewed(edges));
        }
    }

    private static void time(String name, Contestant contestant, Graph graph) throws Exception {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long startCpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        double[] found = contestant.run(graph);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double cpuSeconds = (system.getProcessCpuTime() - startCpuNanos) / 1e9;

        double[] expected = name.endsWith("bfs") ? graph.hops() : graph.ranks();
        for (int id = 0; id < expected.length; id++) {
            if (Double.isNaN(expected[id]) != Double.isNaN(found[id])
                    || Math.abs(found[id] - expected[id]) > TOLERANCE * expected[id]) {
                throw new IllegalStateException(
                        name + " gave vertex " + id + " " + found[id] + ", not " + expected[id]);
            }
        }
        System.out.printf(
                "%-20s %6.2f s, %6.1f s of CPU on %d cores, right for all %,d vertices%n",
                name,
                seconds,
                cpuSeconds,
                CORES,
                Arrays.stream(found).filter(Double::isFinite).count());
    }

    private static double[] run(
            Job job, Map<String, String> parameters, Graph graph, BiConsumer<PublishedWindow, double[]> reader) {
        List<Rows> batches = IntStream.range(0, Math.ceilDiv(graph.src().length, BATCH_EDGES))
                .parallel()
                .mapToObj(batch -> {
                    Rows edges = new Rows(3, BATCH_EDGES);
                    int end = Math.min(graph.src().length, (batch + 1) * BATCH_EDGES);
                    for (int edge = batch * BATCH_EDGES; edge < end; edge++) {
                        edges.add(0, graph.src()[edge], graph.dst()[edge]);
                    }
                    return edges;
                })
                .toList();
        try (LocalRunner runner = new LocalRunner(
                JobPlan.of(job, parameters), LocalRunner.Options.defaults().withPartitions(2 * CORES))) {
            runner.run(0, batches);
            double[] values = graph.noValues();
            reader.accept(runner.open(0), values);
            return values;
        }
    }
}
