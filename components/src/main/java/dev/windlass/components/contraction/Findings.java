package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.backlog.Deferred;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Handle;
import java.util.Arrays;

/**
 * What the solver has been told of the {@link Remainder}: the edges, and the hooks and parents above their ends. It
 * numbers the accounts from 0, and calls those numbers <em>nodes</em>.
 */
final class Findings {
    /**
     * Once an edge has arrived, its first field no longer needs the solver's address, and holds the nodes of its two
     * ends instead.
     */
    private static final int NODES = Edge.NEAR;

    private final Rows edges;
    private final Rows hooks;
    private final Ancestry trees;
    /** A row for each node that an earlier window attached: that node, and the node of its parent. */
    private final Rows parents;
    /** For each node, its {@link #rootNumber} plus one. Nodes beyond the last row are not roots. */
    private final Rows roots;

    Findings(LoopContext context) {
        edges = context.rows("solver-edges", Solver.EDGES.width());
        hooks = context.rows("solver-hooks", Solver.HOOKS.width());
        trees = new Ancestry(context, "solver-trees");
        parents = context.rows("solver-parents", 2);
        roots = context.rows("solver-roots", 1);
    }

    void receive(Superstep step) {
        keep(step, Solver.EDGES, edges);
        int firstNewHook = hooks.size();
        keep(step, Solver.HOOKS, hooks);
        for (int row = firstNewHook; row < hooks.size(); row++) {
            trees.link(near(hooks, row), far(hooks, row));
        }
        step.inbox(Solver.REPORTS).forEach(this::noteReports);
    }

    /**
     * Notes that the handles in one field of {@code rows}, from row {@code from} on, are those of roots. Each root's
     * {@link #rootNumber} is the number of its row.
     */
    void noteRoots(Lookahead ahead, Rows rows, int field, int from) {
        for (int row = from; row < rows.size(); row++) {
            if ((row - from) % Lookahead.ROWS == 0) {
                trees.prefetch(ahead, rows, row, field);
            }
            noteRoot(trees.add(rows.get(row, field)), row);
        }
    }

    /** Returns the number that {@link #noteRoots} gave a root, or -1 for a node that is not a root. */
    int rootNumber(int node) {
        return node < roots.size() ? (int) roots.get(node, 0) - 1 : -1;
    }

    boolean isRoot(int node) {
        return rootNumber(node) >= 0;
    }

    int nodeOf(long handle) {
        return trees.add(handle);
    }

    long handle(int node) {
        return trees.handle(node);
    }

    boolean hasEdges() {
        return !edges.isEmpty();
    }

    boolean knowsRootOf(int node) {
        return isRoot(trees.top(node));
    }

    /**
     * Tells whether enough has been reported to solve all edges: for each, the paths up from its two ends have met, or
     * have both reached a root.
     */
    boolean isComplete() {
        for (int row = 0; row < edges.size(); row++) {
            int near = trees.top(near(edges, row));
            int far = trees.top(far(edges, row));
            if (near != far && !(isRoot(near) && isRoot(far))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the edges, followed by the hooks that were reported. Only {@link #clear} may change the findings afterwards. */
    Rows edgesAndHooks() {
        edges.addRange(hooks, 0, hooks.size());
        return edges;
    }

    /**
     * Tells whether {@code tree}, which was built from {@link #edgesAndHooks}, has hooked a node by another link than
     * the one that it had. If not, the node keeps its old target, which is still joined to that link's far account.
     */
    boolean isNewHook(JoinTree tree, int node) {
        return tree.row(node) < edges.size() - hooks.size() || near(edges, tree.row(node)) != node;
    }

    void clear() {
        edges.clear();
        hooks.clear();
    }

    /**
     * Returns each node's {@link Handle#priority}. A node that has not been reported on, and has nothing known above
     * it, gets the highest: its handle may understate its rank, but it is above all that is known to be joined to it.
     */
    long[] priorities() {
        long[] priorities = new long[trees.size()];
        Arrays.setAll(
                priorities,
                node -> trees.top(node) == node && !isRoot(node)
                        ? Long.MAX_VALUE
                        : Handle.priority(trees.handle(node)));
        return priorities;
    }

    /** Returns, for each node, the highest node that earlier windows are known to have joined to it. */
    int[] parts() {
        int[] parts = new int[trees.size()];
        Arrays.setAll(parts, node -> node);
        for (int row = 0; row < parents.size(); row++) {
            parts[(int) parents.get(row, 0)] = (int) parents.get(row, 1);
        }
        for (int node = 0; node < parts.length; node++) {
            while (parts[node] != parts[parts[node]]) {
                parts[node] = parts[parts[node]];
            }
        }
        return parts;
    }

    static int near(Rows kept, int row) {
        return Endpoints.first(kept.get(row, NODES));
    }

    static int far(Rows kept, int row) {
        return Endpoints.second(kept.get(row, NODES));
    }

    private void keep(Superstep step, Channel channel, Rows kept) {
        int first = kept.size();
        Deferred.addAll(step.inbox(channel), kept);
        trees.reserve((kept.size() - first) * 5 / 4);
        for (int row = first; row < kept.size(); row++) {
            if ((row - first) % Lookahead.ROWS == 0) {
                trees.prefetch(Lookahead.of(step), kept, row, Solver.MOVED_NEAR);
                trees.prefetch(Lookahead.of(step), kept, row, Edge.FAR);
            }
            kept.set(
                    row,
                    NODES,
                    Endpoints.pair(trees.add(kept.get(row, Solver.MOVED_NEAR)), trees.add(kept.get(row, Edge.FAR))));
        }
    }

    private void noteReports(Rows reports) {
        for (int row = 0; row < reports.size(); row++) {
            int node = trees.add(reports.get(row, 1));
            int above = trees.add(reports.get(row, 2));
            if (node == above) {
                noteRoot(node, 0);
            } else {
                trees.link(node, above);
                parents.add(node, above);
            }
        }
    }

    private void noteRoot(int node, int number) {
        while (roots.size() <= node) {
            roots.add();
        }
        roots.set(node, 0, number + 1L);
    }
}
