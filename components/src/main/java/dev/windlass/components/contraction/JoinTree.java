package dev.windlass.components.contraction;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.store.Edge;
import java.util.Arrays;

/**
 * Finds the minimum spanning forest of some edges, which may be added in any order. It is what {@link Hooks} does across
 * partitions, here in one partition's memory, for <em>nodes</em> that are numbered from 0.
 *
 * <p>Each node is hooked under a higher one by at most one edge. An edge goes to its lower end. If that has a hook already, the
 * earlier of the two stays. The later one goes on between the two targets, which the earlier one joins to the node, and is dropped once
 * its ends meet. No step changes which nodes are joined by any given time, so the links that remain are those that joined.
 */
final class JoinTree {
    static final int NONE = -1;

    private final Rows edges;
    private final long[] priorities;
    private final int[] targets;

    /**
     * For each node, twice the row of the edge that hooks it, plus one if the node is on the side of that row's far
     * end.
     */
    private final int[] hooks;

    /**
     * Creates a tree without hooks. The nodes' priorities must be distinct, and that of a node without a hook may be
     * raised later.
     */
    JoinTree(Rows edges, long[] priorities) {
        this.edges = edges;
        this.priorities = priorities;
        targets = new int[priorities.length];
        hooks = new int[priorities.length];
        Arrays.fill(targets, NONE);
    }

    /**
     * Adds the edge in {@code row} between two nodes. Returns the node that gets its first hook by that, or
     * {@link #NONE} if the two were already joined.
     */
    int add(int row, int nearNode, int farNode) {
        int near = nearNode;
        int far = farNode;
        int edge = 2 * row;
        while (near != far) {
            if (priorities[near] > priorities[far]) {
                int lower = far;
                far = near;
                near = lower;
                edge ^= 1;
            }
            int target = targets[near];
            int held = hooks[near];
            int order = target == NONE ? -1 : Edge.compare(edges, edge / 2, edges, held / 2);
            if (order < 0) {
                targets[near] = far;
                hooks[near] = edge;
                // Go on with the displaced edge. Turn it round, since its end at the old target is now its near end.
                edge = held ^ 1;
            }
            if (order == 0 || target == NONE) {
                return target == NONE ? near : NONE;
            }
            near = target;
        }
        return NONE;
    }

    /** Returns the node that {@code node} is hooked under, or {@link #NONE}. */
    int target(int node) {
        return targets[node];
    }

    /** Returns the row of a hooked node's edge. */
    int row(int node) {
        return hooks[node] / 2;
    }

    /** Returns the highest node that {@code node} is joined to, which is the top of its tree. */
    int top(int node) {
        int top = node;
        while (targets[top] != NONE) {
            top = targets[top];
        }
        return top;
    }

    /**
     * Adds the link that hooks {@code node} to {@code out}, as an edge with the ends {@code near} and {@code far}, and
     * with the node's side as the near one.
     */
    int addHook(int node, long near, long far, Rows out) {
        return Edge.add(out, near, far, edges, row(node), hooks[node] % 2 == 1);
    }
}
