package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;

/**
 * Hands a pass's last few edges to the {@link Solver}, which saves the long tail of nearly empty supersteps. Their ends
 * are <em>traced</em>: each account on the way to the top reports what is above it, at one superstep for each level.
 */
final class Remainder {
    /** The address of an account to report. */
    static final Channel TRACES = Channel.byAddress("traces", 1);

    private final int partition;
    private final long solver;
    private final Hooks hooks;

    /** The addresses that this partition has reported, if they are its own, or else has had traced. */
    private final KeyedRows traced;

    Remainder(LoopContext context, Hooks hooks) {
        this.hooks = hooks;
        partition = context.partition();
        solver = Keys.address(Keys.partitionOf(context.window(), context.partitions()), 0);
        traced = context.keyedRows("traced", 1);
    }

    /** Sends edges to the solver. All partitions do so in one superstep, after which no proposal hooks a root. */
    void handOver(Superstep step, Rows edges) {
        Rows message = new Rows(Solver.EDGES.width());
        Outbox outbox = step.outbox(Solver.EDGES);
        for (int row = 0; row < edges.size(); row++) {
            message.truncate(0);
            Edge.add(message, solver, edges.get(row, Edge.FAR), edges, row, false);
            message.set(0, Solver.MOVED_NEAR, edges.get(row, Edge.NEAR));
            outbox.sendCopy(message, 0);
        }
    }

    void traceEnds(Superstep step, Rows edges) {
        for (int row = 0; row < edges.size(); row++) {
            trace(step, edges.get(row, Edge.NEAR));
            trace(step, edges.get(row, Edge.FAR));
        }
    }

    void continueTraces(Superstep step) {
        for (Rows traces : step.inbox(TRACES)) {
            for (int row = 0; row < traces.size(); row++) {
                trace(step, traces.get(row, 0));
            }
        }
    }

    void trace(Superstep step, long handle) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        for (long address = Handle.address(handle); isNew(address); ) {
            if (Keys.addressPartition(address) != partition) {
                step.outbox(TRACES).send(address);
                return;
            }
            long above = hooks.above(accounts, address);
            step.outbox(Solver.REPORTS).send(solver, address, above);
            address = Handle.address(above);
        }
    }

    private boolean isNew(long address) {
        int next = traced.size();
        return traced.insert(address) == next;
    }
}
