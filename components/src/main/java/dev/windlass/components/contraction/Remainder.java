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
import dev.windlass.components.contraction.store.Handle;

/**
 * Hands a pass's last few edges to the {@link Solver}, which saves the long tail of nearly empty supersteps. Their ends
 * are <em>traced</em>: each account on the way to the top reports what is above it, at one superstep for each level.
 */
final class Remainder {
    /** Asks an account's owner to report to the solver what is above that account. A row has its address. */
    static final Channel TRACES = Channel.byAddress("traces", 1).asTrailing();

    private final int partition;
    private final long solver;
    private final Hooks hooks;
    private final Rows message = new Rows(Solver.EDGES.width());

    /**
     * The addresses that have been handled: this partition's own accounts that it has reported, and other accounts
     * whose owners it has asked to report.
     */
    private final KeyedRows traced;

    /** Lets the caller report roots to the solver in a form of its own, for example with their rings' sizes. */
    interface Roots {
        /** Reports nothing, so that roots are reported like any other account. */
        Roots PLAINLY = (_, addresses) -> addresses;

        /** Reports the roots among {@code addresses}, and returns the addresses that it has not reported. */
        Rows report(Superstep step, Rows addresses);
    }

    Remainder(LoopContext context, Hooks hooks) {
        this.hooks = hooks;
        partition = context.partition();
        solver = Course.solverOf(context);
        traced = context.keyedRows("traced", 1);
    }

    /** Sends edges to the solver. Once partitions have begun to do so, only the solver changes hooks. */
    void handOver(Superstep step, Rows edges) {
        Outbox outbox = step.outbox(Solver.EDGES);
        for (int row = 0; row < edges.size(); row++) {
            send(outbox, edges, row);
        }
    }

    /**
     * Adds both ends of each edge, starting at row {@code from}, to the handles that are to be traced to their roots.
     */
    static void addEnds(Rows edges, int from, Rows handles) {
        for (int row = from; row < edges.size(); row++) {
            handles.add(edges.get(row, Edge.NEAR));
            handles.add(edges.get(row, Edge.FAR));
        }
    }

    /**
     * Reports the accounts of {@code handles}, and all above them, to the solver. It does the same for the accounts
     * that other partitions have sent, and passes on those that it does not own.
     */
    void trace(Superstep step, Rows handles, Roots roots) {
        step.inbox(TRACES).forEach(traces -> handles.addRange(traces, 0, traces.size()));
        for (Rows level = keepOwn(step, handles); !level.isEmpty(); ) {
            level = keepOwn(step, report(step, roots.report(step, level)));
        }
    }

    /** Tells whether an account of this partition has been reported to the solver. */
    boolean hasReported(long address) {
        return traced.find(address) != KeyedRows.ABSENT;
    }

    /** Returns the addresses in this partition that have not been reported, and sends other new ones to their owners. */
    private Rows keepOwn(Superstep step, Rows handles) {
        Outbox owners = step.outbox(TRACES);
        Rows own = new Rows(1);
        for (int row = 0; row < handles.size(); row++) {
            long address = Handle.address(handles.get(row, 0));
            int next = traced.size();
            if (traced.insert(address) != next) {
                continue;
            }
            if (Keys.addressPartition(address) == partition) {
                own.add(address);
            } else {
                owners.send(address);
            }
        }
        return own;
    }

    /** Tells the solver the hook or the parent of each of some accounts, and returns the handles that those lead to. */
    private Rows report(Superstep step, Rows addresses) {
        TableView accounts = step.table(Forest.ACCOUNTS);
        Outbox hookReports = step.outbox(Solver.HOOKS);
        Outbox otherReports = step.outbox(Solver.REPORTS);
        hooks.load(step, addresses);
        Rows aboves = new Rows(1, addresses.size());
        for (int row = 0; row < addresses.size(); row++) {
            long address = addresses.get(row, 0);
            int hook = hooks.find(address);
            if (hook == Hooks.NONE) {
                long above = Handle.storedAbove(accounts, address);
                otherReports.send(solver, address, above);
                aboves.add(above);
            } else {
                send(hookReports, hooks.edges(), hook);
                aboves.add(hooks.edges().get(hook, Edge.FAR));
            }
        }
        return aboves;
    }

    private void send(Outbox outbox, Rows edges, int row) {
        message.truncate(0);
        Edge.add(message, solver, edges.get(row, Edge.FAR), edges, row, false);
        message.set(0, Solver.MOVED_NEAR, edges.get(row, Edge.NEAR));
        outbox.sendCopy(message, 0);
    }
}
