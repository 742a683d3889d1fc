package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Handle;
import java.util.Arrays;

/** The one partition that finishes the {@link Remainder}: it adds the edges to a {@link JoinTree} of the hooks above their ends. */
final class Solver {
    /** An {@link Edge} whose near handle has made way for the solver's address, and follows the other fields. */
    static final Channel EDGES = Channel.byAddress("remaining-edges", Edge.WIDTH + 1);

    /** The hook that a traced account has in this window, in the same form. */
    static final Channel HOOKS = Channel.byAddress("traced-hooks", EDGES.width());

    /** For any other traced account: the solver, the address, and the handle of its parent, or of itself if it is a root. */
    static final Channel REPORTS = Channel.byAddress("trace-reports", 3);

    /** An account's address and its new hook, then its true handle, and the top of its tree. */
    static final Channel SOLUTIONS = Channel.byAddress("solutions", Edge.WIDTH + 2);

    static final int MOVED_NEAR = Edge.WIDTH;

    private static final int TOP = Edge.WIDTH + 1;

    /** Takes the place of the solver's address in an edge that has arrived: the nodes of its two ends in {@link #trees}. */
    private static final int NODES = Edge.NEAR;

    private final Rows edges;
    private final Rows hooks;
    private final Ancestry trees;

    /** Each node that an earlier window attached, and its parent's. */
    private final Rows parents;

    /** The nodes that have reported nothing above them. */
    private final KeyedRows roots;

    Solver(LoopContext context) {
        edges = context.rows("solver-edges", EDGES.width());
        hooks = context.rows("solver-hooks", HOOKS.width());
        trees = new Ancestry(context, "solver-trees");
        parents = context.rows("solver-parents", 2);
        roots = context.keyedRows("solver-roots", 1);
    }

    static void acceptSolutions(Superstep step, Hooks hooks) {
        for (Rows solutions : step.inbox(SOLUTIONS)) {
            Outbox askers = step.outbox(PointerJumping.ANSWERS);
            for (int row = 0; row < solutions.size(); row++) {
                hooks.accept(solutions.get(row, MOVED_NEAR), solutions, row, solutions.get(row, TOP), askers);
            }
        }
    }

    /** Solves the edges as soon as the traces of each have met or reached their roots. Tells whether hooks may yet change. */
    boolean advance(Superstep step) {
        step.inbox(EDGES).forEach(batch -> keep(batch, edges));
        int firstNewHook = hooks.size();
        step.inbox(HOOKS).forEach(batch -> keep(batch, hooks));
        for (int row = firstNewHook; row < hooks.size(); row++) {
            trees.link(near(hooks, row), far(hooks, row));
        }
        step.inbox(REPORTS).forEach(this::noteReports);
        if (step.aggregated(ContractionLoop.OPEN_EDGES) > 0) {
            // More may be on their way. If they are all dropped, no message keeps the loop going.
            if (hasEdges()) {
                step.voteToContinue();
            }
            return hasEdges();
        }
        for (int row = 0; row < edges.size(); row++) {
            int near = trees.top(near(edges, row));
            int far = trees.top(far(edges, row));
            if (near != far && !(isRoot(near) && isRoot(far))) {
                return true;
            }
        }
        return hasEdges() && solve(step.outbox(SOLUTIONS));
    }

    boolean hasEdges() {
        return !edges.isEmpty();
    }

    private void keep(Rows batch, Rows kept) {
        for (int row = 0; row < batch.size(); row++) {
            long nodes = Endpoints.pair(trees.add(batch.get(row, MOVED_NEAR)), trees.add(batch.get(row, Edge.FAR)));
            kept.set(kept.addCopy(batch, row), NODES, nodes);
        }
    }

    private void noteReports(Rows reports) {
        for (int row = 0; row < reports.size(); row++) {
            int node = trees.add(reports.get(row, 1));
            int above = trees.add(reports.get(row, 2));
            if (node == above) {
                roots.insert(node);
            } else {
                trees.link(node, above);
                parents.add(node, above);
            }
        }
    }

    private boolean solve(Outbox owners) {
        int reported = hooks.size();
        hooks.addRange(edges, 0, edges.size());
        JoinTree tree = new JoinTree(hooks, priorities());
        int[] parts = parts();
        for (int row = 0; row < hooks.size(); row++) {
            tree.add(row, parts[near(hooks, row)], parts[far(hooks, row)]);
        }
        boolean changed = false;
        Rows solution = new Rows(SOLUTIONS.width());
        for (int node = 0; node < parts.length; node++) {
            // A hook that keeps its link needs no new target: the old one is still joined to that link's far account.
            if (tree.target(node) != JoinTree.NONE
                    && (tree.row(node) >= reported || near(hooks, tree.row(node)) != node)) {
                long handle = trees.handle(node);
                solution.truncate(0);
                tree.addHook(node, Handle.address(handle), trees.handle(tree.target(node)), solution);
                solution.set(0, MOVED_NEAR, handle);
                // Only a root that gets its first hook reads this, and then the top is a root too.
                solution.set(0, TOP, Handle.asSurvivor(trees.handle(tree.top(node))));
                owners.sendCopy(solution, 0);
                changed = true;
            }
        }
        edges.clear();
        hooks.clear();
        return changed;
    }

    /** A node that has not reported may have understated its rank, but it is above all that is known to be joined to it. */
    private long[] priorities() {
        long[] priorities = new long[trees.size()];
        Arrays.setAll(
                priorities,
                node -> trees.top(node) == node && !isRoot(node)
                        ? Long.MAX_VALUE
                        : Handle.priority(trees.handle(node)));
        return priorities;
    }

    /** Returns for each node the highest that earlier windows are known to have joined to it. */
    private int[] parts() {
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

    private boolean isRoot(int node) {
        return roots.find(node) != KeyedRows.ABSENT;
    }

    private static int near(Rows kept, int row) {
        return Endpoints.first(kept.get(row, NODES));
    }

    private static int far(Rows kept, int row) {
        return Endpoints.second(kept.get(row, NODES));
    }
}
