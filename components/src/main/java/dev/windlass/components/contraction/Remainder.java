package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.store.Edge;

/**
 * Finishes a window's last few edges on one partition, the <em>solver</em>, which saves the long tail of nearly empty
 * supersteps. An edge's ends may have been hooked already, so each is <em>traced</em>: the owners on its way to the top
 * report their hooks to the solver.
 */
final class Remainder {
    /** An {@link Edge} whose near handle has made way for the solver's address, and follows the other fields. */
    static final Channel EDGES = Channel.byAddress("remaining-edges", Edge.WIDTH + 1);

    /** The address of a root, and its handle. */
    static final Channel TRACES = Channel.byAddress("traces", 2);

    /** The solver, a hooked root's handle, and its target's. */
    static final Channel TRACED_HOOKS = Channel.byAddress("traced-hooks", 3);

    /** An {@link Edge} that hooks its near root, then its place in the solver's order, and the survivor. */
    static final Channel SOLUTIONS = Channel.byAddress("solutions", Edge.WIDTH + 2);

    static final Aggregate TRACES_SENT = Aggregate.sum("traces-sent");

    private static final int MOVED_NEAR = Edge.WIDTH;
    private static final int ORDER = Edge.WIDTH;
    private static final int SURVIVOR = Edge.WIDTH + 1;

    private final long solver;
    private final Rows edges;
    private final Rows tracedHooks;

    /** The handles that this partition has had traced, and those of its own that it has reported. */
    private final KeyedRows requested;

    private final KeyedRows reported;
    private final Rows message = new Rows(EDGES.width());

    Remainder(LoopContext context) {
        solver = Keys.address(Keys.partitionOf(context.window(), context.partitions()), 0);
        edges = context.rows("remaining-edges", EDGES.width());
        tracedHooks = context.rows("traced-hooks", TRACED_HOOKS.width());
        requested = context.keyedRows("traces-requested", 1);
        reported = context.keyedRows("traces-reported", 1);
    }

    /** Sends an edge to the solver. No root may be hooked by a proposal after this superstep. */
    void send(Superstep step, long near, long far, Rows links, int row) {
        message.truncate(0);
        message.set(Edge.add(message, solver, far, links, row, false), MOVED_NEAR, near);
        step.outbox(EDGES).sendCopy(message, 0);
        trace(step, near);
        trace(step, far);
    }

    /** Reports and follows the hooks of traced roots and, on the solver, keeps what has arrived. */
    void collect(Superstep step, Hooks hooks) {
        for (Rows traces : step.inbox(TRACES)) {
            for (int row = 0; row < traces.size(); row++) {
                int hook = hooks.find(traces.get(row, 0));
                if (hook != KeyedRows.ABSENT && isNew(reported, hook)) {
                    step.outbox(TRACED_HOOKS).send(solver, traces.get(row, 1), hooks.pointer(hook));
                    trace(step, hooks.pointer(hook));
                }
            }
        }
        step.inbox(EDGES).forEach(batch -> edges.addRange(batch, 0, batch.size()));
        step.inbox(TRACED_HOOKS).forEach(batch -> tracedHooks.addRange(batch, 0, batch.size()));
        if (!edges.isEmpty()) {
            step.voteToContinue();
        }
    }

    /** Runs a plain union-find over all that was collected, and tells each root that it hooks. */
    void solve(Superstep step) {
        KeyedRows roots = new KeyedRows(1);
        DisjointSets trees = new DisjointSets();
        for (int row = 0; row < tracedHooks.size(); row++) {
            int hooked = trees.find(roots.insert(tracedHooks.get(row, 1)));
            trees.link(hooked, trees.find(roots.insert(tracedHooks.get(row, 2))));
        }
        Rows solutions = new Rows(SOLUTIONS.width());
        for (int row = 0; row < edges.size(); row++) {
            int near = trees.find(roots.insert(edges.get(row, MOVED_NEAR)));
            int far = trees.find(roots.insert(edges.get(row, Edge.FAR)));
            if (near != far) {
                boolean turned = Handle.outranks(roots.get(near, 0), roots.get(far, 0));
                int lower = turned ? far : near;
                int higher = turned ? near : far;
                trees.link(lower, higher);
                Edge.add(solutions, Handle.address(roots.get(lower, 0)), roots.get(higher, 0), edges, row, turned);
            }
        }
        Outbox owners = step.outbox(SOLUTIONS);
        for (int row = 0; row < solutions.size(); row++) {
            long survivor = roots.get(trees.find(roots.find(solutions.get(row, Edge.FAR))), 0);
            solutions.set(row, ORDER, (long) step.number() + row);
            solutions.set(row, SURVIVOR, Handle.ofSurvivor(Handle.address(survivor)));
            owners.sendCopy(solutions, row);
        }
        edges.clear();
        tracedHooks.clear();
    }

    static void acceptSolutions(Superstep step, Hooks hooks) {
        for (Rows solutions : step.inbox(SOLUTIONS)) {
            for (int row = 0; row < solutions.size(); row++) {
                hooks.add(solutions, row, solutions.get(row, ORDER), solutions.get(row, SURVIVOR));
            }
        }
    }

    private void trace(Superstep step, long handle) {
        if (isNew(requested, handle)) {
            step.outbox(TRACES).send(Handle.address(handle), handle);
            step.contribute(TRACES_SENT, 1);
        }
    }

    private static boolean isNew(KeyedRows seen, long key) {
        int next = seen.size();
        return seen.insert(key) == next;
    }
}
