/** PageRank and breadth-first search on one skewed graph, on Windlass and on Flink. Run by {@code peers/graphs}. */
package dev.windlass.peers.graphs;
