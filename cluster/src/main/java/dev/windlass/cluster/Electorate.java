package dev.windlass.cluster;

import java.util.List;

/**
 * One set of voters. A voter has no dealings with those of another set.
 *
 * @param number counts the sets that the cluster has had before this one
 * @param voters their addresses, by node id
 */
public record Electorate(long cluster, int number, List<NodeAddress> voters) {}
