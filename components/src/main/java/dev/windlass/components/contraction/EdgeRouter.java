package dev.windlass.components.contraction;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Handle;

/**
 * Sends each of a partition's edges to its lower end, in the order of {@link Handle#priority}, as a proposal for that
 * account's hook. Edges that share their lower end first go through a {@link JoinTree} here, which leaves one hook for
 * each account. So an account hears from each partition at most twice, however busy it is.
 */
final class EdgeRouter {
    private static final int HANDLE = 1;

    private EdgeRouter() {}

    /**
     * Sends the edges to their lower ends, and returns how many it has sent. The others are dropped, since earlier
     * edges already join their ends. It overwrites the rows of {@code edges}.
     */
    static int propose(Superstep step, Rows edges, Strategy strategy) {
        turnUpwards(edges, step.memo(KnownRanks.class, KnownRanks::new));
        Repeats lowerEnds = new Repeats(edges.size(), 2);
        for (int row = 0; strategy.sparesHubs() && row < edges.size(); row++) {
            lowerEnds.add(Handle.address(edges.get(row, Edge.NEAR)));
        }
        Outbox proposals = step.outbox(Hooks.PROPOSALS);
        Rows sharing = sendUnlessSharing(edges, lowerEnds, proposals);
        return edges.size() - sharing.size() + sendThroughTree(sharing, proposals);
    }

    /** Turns each edge so that its field {@link Edge#NEAR} has the end with the lower {@link Handle#priority}. */
    private static void turnUpwards(Rows edges, KnownRanks ranks) {
        for (int row = 0; row < edges.size(); row++) {
            long near = ranks.raise(edges.get(row, Edge.NEAR));
            long far = ranks.raise(edges.get(row, Edge.FAR));
            Edge.setEnds(edges, row, near, far, Handle.priority(near) > Handle.priority(far));
        }
    }

    /** Sends each edge whose lower end no other edge has, and returns the rest. */
    private static Rows sendUnlessSharing(Rows edges, Repeats lowerEnds, Outbox proposals) {
        Rows sharing = new Rows(Edge.WIDTH);
        for (int row = 0; row < edges.size(); row++) {
            long address = Handle.address(edges.get(row, Edge.NEAR));
            if (lowerEnds.isFrequent(address)) {
                sharing.addCopy(edges, row);
            } else {
                edges.set(row, Edge.NEAR, address);
                proposals.sendCopy(edges, row);
            }
        }
        return sharing;
    }

    private static int sendThroughTree(Rows edges, Outbox proposals) {
        KeyedRows nodes = new KeyedRows(HANDLE + 1);
        nodes.reserve(edges.size());
        int[] ends = new int[2 * edges.size()];
        for (int row = 0; row < edges.size(); row++) {
            ends[2 * row] = add(nodes, edges.get(row, Edge.NEAR));
            ends[2 * row + 1] = add(nodes, edges.get(row, Edge.FAR));
        }
        JoinTree tree = new JoinTree(edges, priorities(nodes));
        for (int row = 0; row < edges.size(); row++) {
            tree.add(row, ends[2 * row], ends[2 * row + 1]);
        }
        return sendHooks(tree, nodes, proposals);
    }

    /**
     * Returns the number of a handle's account in {@code nodes}, and adds it if it is new. Of the handles given for one
     * account, the one with the highest rank is kept.
     */
    private static int add(KeyedRows nodes, long handle) {
        int node = nodes.insert(Handle.address(handle));
        nodes.set(node, HANDLE, Math.max(handle, nodes.get(node, HANDLE)));
        return node;
    }

    private static long[] priorities(KeyedRows nodes) {
        long[] priorities = new long[nodes.size()];
        for (int node = 0; node < priorities.length; node++) {
            priorities[node] = Handle.priority(nodes.get(node, HANDLE));
        }
        return priorities;
    }

    private static int sendHooks(JoinTree tree, KeyedRows nodes, Outbox proposals) {
        Rows hooks = new Rows(Edge.WIDTH);
        for (int node = 0; node < nodes.size(); node++) {
            if (tree.target(node) != JoinTree.NONE) {
                proposals.sendCopy(
                        hooks, tree.addHook(node, nodes.get(node, 0), nodes.get(tree.target(node), HANDLE), hooks));
            }
        }
        return hooks.size();
    }
}
