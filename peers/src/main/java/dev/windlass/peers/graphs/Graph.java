package dev.windlass.peers.graphs;

import dev.windlass.api.Keys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A directed graph whose vertices are below {@code idLimit}, with the answers of plain sequential algorithms. */
record Graph(int[] src, int[] dst, int idLimit) {
    /** The vertex with the most edges. */
    static final long SOURCE = 0;

    static final int ITERATIONS = 10;
    static final double DAMPING = 0.85;

    /** Returns an R-MAT graph with Graph500's probabilities, and about 10 edges for each id. */
    static Graph skewed(int edges) {
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(edges / 10);
        Graph graph = new Graph(new int[edges], new int[edges], 1 << bits);
        IntStream.range(0, edges).parallel().forEach(edge -> {
            SplittableRandom random = new SplittableRandom(Keys.mix(edge));
            for (int bit = 0; bit < bits; bit++) {
                int percent = random.nextInt(100);
                graph.src[edge] |= percent >= 76 ? 1 << bit : 0;
                graph.dst[edge] |= (percent >= 57 && percent < 76) || percent >= 95 ? 1 << bit : 0;
            }
        });
        return graph;
    }

    /** Returns room for a value for each id. NaN stands for none. */
    double[] noValues() {
        double[] values = new double[idLimit];
        Arrays.fill(values, Double.NaN);
        return values;
    }

    double[] hops() {
        double[] hops = noValues();
        hops[(int) SOURCE] = 0;
        boolean grew = true;
        for (int level = 0; grew; level++) {
            grew = false;
            for (int edge = 0; edge < src.length; edge++) {
                if (hops[src[edge]] == level && Double.isNaN(hops[dst[edge]])) {
                    hops[dst[edge]] = level + 1;
                    grew = true;
                }
            }
        }
        return hops;
    }

    double[] ranks() {
        int[] degrees = new int[idLimit];
        Arrays.stream(src).forEach(vertex -> degrees[vertex]++);
        BitSet present = new BitSet(idLimit);
        IntStream.concat(Arrays.stream(src), Arrays.stream(dst)).forEach(present::set);
        int count = present.cardinality();
        double[] ranks = noValues();
        present.stream().forEach(vertex -> ranks[vertex] = 1.0 / count);
        for (int iteration = 0; iteration < ITERATIONS; iteration++) {
            double[] old = ranks.clone();
            double dangling = present.stream()
                    .filter(vertex -> degrees[vertex] == 0)
                    .mapToDouble(vertex -> old[vertex])
                    .sum();
            present.stream().forEach(vertex -> ranks[vertex] = (1 - DAMPING + DAMPING * dangling) / count);
            for (int edge = 0; edge < src.length; edge++) {
                ranks[dst[edge]] += DAMPING * old[src[edge]] / degrees[src[edge]];
            }
        }
        return ranks;
    }
}
