package dev.windlass.components.contraction;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Handle;

/** Proposes a partition's edges to their lower ends. */
enum EdgeRouter {
    /** Proposes the hooks of the edges' own {@link JoinTree}. So an account hears from each partition once, however busy it is. */
    THROUGH_TREE {
        @Override
        int propose(Superstep step, Rows edges) {
            KnownRanks ranks = step.memo(KnownRanks.class, KnownRanks::new);
            KeyedRows nodes = new KeyedRows(HANDLE + 1);
            nodes.reserve(2 * edges.size());
            int[] ends = new int[2 * edges.size()];
            for (int row = 0; row < edges.size(); row++) {
                ends[2 * row] = add(nodes, edges.get(row, Edge.NEAR));
                ends[2 * row + 1] = add(nodes, edges.get(row, Edge.FAR));
            }
            long[] priorities = new long[nodes.size()];
            for (int node = 0; node < priorities.length; node++) {
                nodes.set(node, HANDLE, ranks.raise(nodes.get(node, HANDLE)));
                priorities[node] = Handle.priority(nodes.get(node, HANDLE));
            }
            JoinTree tree = new JoinTree(edges, priorities);
            for (int row = 0; row < edges.size(); row++) {
                tree.add(row, ends[2 * row], ends[2 * row + 1]);
            }
            return send(tree, nodes, step.outbox(Hooks.PROPOSALS));
        }
    },

    /** Proposes every edge as it is, to show what the tree is worth. */
    ONE_BY_ONE {
        @Override
        int propose(Superstep step, Rows edges) {
            Outbox proposals = step.outbox(Hooks.PROPOSALS);
            Rows proposal = new Rows(Edge.WIDTH);
            for (int row = 0; row < edges.size(); row++) {
                long near = edges.get(row, Edge.NEAR);
                long far = edges.get(row, Edge.FAR);
                boolean turned = Handle.priority(near) > Handle.priority(far);
                proposal.truncate(0);
                Edge.add(proposal, Handle.address(turned ? far : near), turned ? near : far, edges, row, turned);
                proposals.sendCopy(proposal, 0);
            }
            return edges.size();
        }
    };

    private static final int HANDLE = 1;

    /** Returns how many edges it has proposed. The others are redundant. */
    abstract int propose(Superstep step, Rows edges);

    /** Returns an account's node. Of its handles, the highest is kept. */
    private static int add(KeyedRows nodes, long handle) {
        int node = nodes.insert(Handle.address(handle));
        nodes.set(node, HANDLE, Math.max(handle, nodes.get(node, HANDLE)));
        return node;
    }

    private static int send(JoinTree tree, KeyedRows nodes, Outbox proposals) {
        Rows proposal = new Rows(Edge.WIDTH);
        int proposed = 0;
        for (int node = 0; node < nodes.size(); node++) {
            if (tree.target(node) != JoinTree.NONE) {
                proposal.truncate(0);
                tree.addHook(node, nodes.get(node, 0), nodes.get(tree.target(node), HANDLE), proposal);
                proposals.sendCopy(proposal, 0);
                proposed++;
            }
        }
        return proposed;
    }
}
