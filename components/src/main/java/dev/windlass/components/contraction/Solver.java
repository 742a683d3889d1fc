package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Edge;

/** The one partition that finishes the {@link Remainder} with a plain union-find, and names the survivors. */
final class Solver {
    /** An {@link Edge} whose near handle has made way for the solver's address, and follows the other fields. */
    static final Channel EDGES = Channel.byAddress("remaining-edges", Edge.WIDTH + 1);

    /** The solver, a traced account's address, and the handle {@linkplain Hooks#above above} it. */
    static final Channel REPORTS = Channel.byAddress("trace-reports", 3);

    /** An {@link Edge} that hooks its near root, then its place in the solver's order, and the survivor. */
    static final Channel SOLUTIONS = Channel.byAddress("solutions", Edge.WIDTH + 2);

    static final int MOVED_NEAR = Edge.WIDTH;

    private static final int ORDER = Edge.WIDTH;
    private static final int SURVIVOR = Edge.WIDTH + 1;

    private final Rows edges;
    private final Ancestry trees;

    /** The nodes of {@link #trees} that have reported nothing above them. */
    private final KeyedRows roots;

    Solver(LoopContext context) {
        edges = context.rows("solver-edges", EDGES.width());
        trees = new Ancestry(context, "solver-trees");
        roots = context.keyedRows("solver-roots", 1);
    }

    static void acceptSolutions(Superstep step, Hooks hooks) {
        for (Rows solutions : step.inbox(SOLUTIONS)) {
            Outbox askers = step.outbox(PointerJumping.ANSWERS);
            for (int row = 0; row < solutions.size(); row++) {
                hooks.add(solutions, row, solutions.get(row, ORDER), solutions.get(row, SURVIVOR), askers);
            }
        }
    }

    /** Solves the edges as soon as all their roots have reported, and tells whether more roots may yet be hooked. */
    boolean advance(Superstep step) {
        for (Rows batch : step.inbox(EDGES)) {
            edges.addRange(batch, 0, batch.size());
        }
        for (Rows reports : step.inbox(REPORTS)) {
            for (int row = 0; row < reports.size(); row++) {
                int node = trees.add(reports.get(row, 1));
                int above = trees.add(reports.get(row, 2));
                if (node == above) {
                    roots.insert(node);
                } else {
                    trees.link(node, above);
                }
            }
        }
        for (int row = 0; row < edges.size(); row++) {
            int near = top(row, MOVED_NEAR);
            int far = top(row, Edge.FAR);
            if (near != far && (roots.find(near) == KeyedRows.ABSENT || roots.find(far) == KeyedRows.ABSENT)) {
                return true;
            }
        }
        return !edges.isEmpty() && solve(step);
    }

    private boolean solve(Superstep step) {
        Rows solutions = new Rows(SOLUTIONS.width());
        for (int row = 0; row < edges.size(); row++) {
            int near = top(row, MOVED_NEAR);
            int far = top(row, Edge.FAR);
            if (near != far) {
                boolean turned = trees.handle(near) > trees.handle(far);
                int lower = turned ? far : near;
                int higher = turned ? near : far;
                trees.link(lower, higher);
                Edge.add(solutions, Handle.address(trees.handle(lower)), trees.handle(higher), edges, row, turned);
            }
        }
        Outbox owners = step.outbox(SOLUTIONS);
        for (int row = 0; row < solutions.size(); row++) {
            long survivor = trees.handle(trees.top(trees.add(solutions.get(row, Edge.FAR))));
            solutions.set(row, ORDER, (long) step.number() + row);
            solutions.set(row, SURVIVOR, Handle.asSurvivor(survivor));
            owners.sendCopy(solutions, row);
        }
        edges.clear();
        return !solutions.isEmpty();
    }

    private int top(int edge, int end) {
        return trees.top(trees.add(edges.get(edge, end)));
    }
}
