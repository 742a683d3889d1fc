package dev.windlass.examples;

import dev.windlass.api.Job;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The examples that the command line knows by name. */
public final class Examples {
    public static final SortedMap<String, Job> BY_NAME = Collections.unmodifiableSortedMap(new TreeMap<>(Map.of(
            "bfs", new BreadthFirstSearch(),
            "sssp", new ShortestPaths(),
            "pagerank", new PageRank(),
            "wcc", new WeakComponents(),
            "growing-wcc", new GrowingComponents(),
            "kmeans", new KMeans())));

    private Examples() {}
}
