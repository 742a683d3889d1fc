package dev.windlass.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One of the validation graphs of LDBC Graphalytics, with a job and its expected output. */
record Validation(String job, Map<String, String> parameters, String input, String output) {
    static final List<Validation> ALL = List.of(
            new Validation("wcc", Map.of(), "wcc/dir-input", "wcc/dir-output"),
            new Validation("bfs", Map.of("source", "1"), "bfs/dir-input", "bfs/dir-output"),
            new Validation("sssp", Map.of("source", "1"), "sssp/dir-input.e", "sssp/dir-output"),
            new Validation("pagerank", Map.of("rounds", "14"), "pr/dir-input", "pr/dir-output"),
            new Validation("wcc", Map.of(), "wcc/undir-input", "wcc/undir-output"),
            new Validation("bfs", Map.of("source", "1"), "bfs/undir-input", "bfs/undir-output"),
            new Validation("sssp", Map.of("source", "1"), "sssp/undir-input.e", "sssp/undir-output"),
            new Validation("pagerank", Map.of("rounds", "26"), "pr/undir-input", "pr/undir-output"),
            example("wcc", Map.of(), "directed", "WCC"),
            example("bfs", Map.of("source", "1"), "directed", "BFS"),
            example("sssp", Map.of("source", "1"), "directed", "SSSP"),
            example("pagerank", Map.of("rounds", "2"), "directed", "PR"),
            example("wcc", Map.of(), "undirected", "WCC"),
            example("bfs", Map.of("source", "2"), "undirected", "BFS"),
            example("sssp", Map.of("source", "2"), "undirected", "SSSP"),
            example("pagerank", Map.of("rounds", "2"), "undirected", "PR"));

    /** Tests run in their module's directory. */
    private static final Path DATA = Path.of("../../shared/data/graphalytics");

    private static final double TOLERANCE_PERCENT = 0.01;

    static void assumeData() {
        assumeTrue(Files.isDirectory(DATA), "The Graphalytics graphs are not beside the checkout");
    }

    private static Validation example(String job, Map<String, String> parameters, String kind, String output) {
        return new Validation(
                job, parameters, "example/example-" + kind + ".e", "example/example-" + kind + "-" + output);
    }

    /** Returns {@code src,dst,weight} rows, with an undirected edge in both directions. */
    List<String> edges() throws IOException {
        List<String> edges = new ArrayList<>();
        for (String[] line : lines(input)) {
            if (!input.endsWith(".e")) {
                Arrays.stream(line).skip(1).forEach(next -> edges.add(line[0] + "," + next + ",1"));
                continue;
            }
            edges.add(String.join(",", line));
            if (input.contains("undir")) {
                edges.add(line[1] + "," + line[0] + "," + line[2]);
            }
        }
        return edges;
    }

    /** Checks {@code vertex,value} rows, which leave out the vertices that cannot be reached. */
    void check(List<String> rows) throws IOException {
        Map<String, Double> expected = lines(output).stream()
                .filter(line -> !line[1].equals("Infinity") && !line[1].equals(Long.toString(Long.MAX_VALUE)))
                .collect(Collectors.toMap(line -> line[0], line -> Double.valueOf(line[1])));
        Map<String, Double> found = rows.stream()
                .map(row -> row.split(",", 2))
                .collect(Collectors.toMap(row -> row[0], row -> Double.valueOf(row[1])));
        assertThat(found.keySet()).as(output).isEqualTo(expected.keySet());
        expected.forEach((vertex, value) ->
                assertThat(found.get(vertex)).as(output).isCloseTo(value, withinPercentage(TOLERANCE_PERCENT)));
    }

    private static List<String[]> lines(String file) throws IOException {
        return Files.readAllLines(DATA.resolve(file)).stream()
                .filter(line -> !line.isBlank())
                .map(line -> line.strip().split("\\s+", -1))
                .toList();
    }
}
