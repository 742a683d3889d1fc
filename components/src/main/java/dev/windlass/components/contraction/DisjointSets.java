package dev.windlass.components.contraction;

import java.util.Arrays;

/** A union-find over small numbers, each of which starts in a set of its own. */
final class DisjointSets {
    /** Each number's parent plus one, or 0 for a root. */
    private int[] parents = new int[0];

    private int find(int number) {
        if (number >= parents.length) {
            parents = Arrays.copyOf(parents, Math.max(number + 1, 2 * parents.length));
        }
        int current = number;
        while (parents[current] != 0) {
            int parent = parents[current] - 1;
            if (parents[parent] == 0) {
                return parent;
            }
            parents[current] = parents[parent];
            current = parents[current] - 1;
        }
        return current;
    }

    /** Joins two sets, and tells whether they were apart. */
    boolean union(int first, int second) {
        int firstRoot = find(first);
        int secondRoot = find(second);
        if (firstRoot == secondRoot) {
            return false;
        }
        parents[Math.max(firstRoot, secondRoot)] = Math.min(firstRoot, secondRoot) + 1;
        return true;
    }
}
