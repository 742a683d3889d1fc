package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.MergeLog;
import java.util.ArrayList;
import java.util.List;

/**
 * The roots of one partition that this window has hooked under others, numbered from 0. A root is hooked once, by one
 * edge, so the links of those edges form a spanning forest.
 */
final class Hooks {
    /** An {@link Edge} on its way to the lower of its two roots, which is its near one. */
    static final Channel PROPOSALS = Channel.byAddress("proposals", Edge.WIDTH);

    /** The handle of a root higher in the same tree. It starts as the hook's target and ends as the survivor. */
    private static final int POINTER = 1;

    /** The hook's row in {@link #merges}, plus one. It is 0 while the best proposal is being chosen. */
    private static final int MERGE = 2;

    private final long window;
    private final int pass;
    private final KeyedRows bySlot;
    private final Rows merges;

    Hooks(LoopContext context) {
        window = context.window();
        pass = context.pass();
        bySlot = context.keyedRows("hooks", 3);
        merges = context.rows("merges", MergeLog.MERGES.width());
    }

    /** Returns what the table says is above an account: its parent, or its own ranked handle if it is a root. */
    static long storedAbove(TableView accounts, long address) {
        int slot = Keys.addressIndex(address);
        return Forest.isRoot(accounts, slot)
                ? Handle.ofRoot(address, Forest.size(accounts, slot))
                : Forest.parent(accounts, slot);
    }

    /** Returns the handle of an account higher in the same tree, or the account's own if there is none. */
    long above(TableView accounts, long address) {
        int hook = find(address);
        return hook == KeyedRows.ABSENT ? storedAbove(accounts, address) : pointer(hook);
    }

    /** Hooks each root that has proposals by the best of them, and passes its other edges on to its target. */
    void acceptProposals(Superstep step, Rows passedOn) {
        int firstNew = size();
        List<Rows> batches = new ArrayList<>();
        step.inbox(PROPOSALS).forEach(batches::add);
        List<int[]> hooksByBatch = new ArrayList<>();
        for (Rows proposals : batches) {
            int[] hooks = new int[proposals.size()];
            bySlot.reserve(hooks.length);
            for (int row = 0; row < hooks.length; row++) {
                int hook = bySlot.insert(Keys.addressIndex(proposals.get(row, Edge.NEAR)));
                if (hook >= firstNew && Handle.outranks(proposals.get(row, Edge.FAR), pointer(hook))) {
                    setPointer(hook, proposals.get(row, Edge.FAR));
                }
                hooks[row] = hook;
            }
            hooksByBatch.add(hooks);
        }
        merges.reserve(size() - firstNew);
        for (int batch = 0; batch < batches.size(); batch++) {
            Rows proposals = batches.get(batch);
            int[] hooks = hooksByBatch.get(batch);
            for (int row = 0; row < hooks.length; row++) {
                long far = proposals.get(row, Edge.FAR);
                if (far != pointer(hooks[row])) {
                    Edge.add(passedOn, pointer(hooks[row]), far, proposals, row, false);
                } else if (bySlot.get(hooks[row], MERGE) == 0) {
                    record(hooks[row], proposals, row, step.number());
                }
            }
        }
    }

    /** Hooks a root by an edge that was chosen elsewhere. */
    void add(Rows edges, int row, long order, long survivor) {
        int hook = bySlot.insert(Keys.addressIndex(edges.get(row, Edge.NEAR)));
        setPointer(hook, survivor);
        record(hook, edges, row, order);
    }

    /** Returns the number of an account's hook, or {@link KeyedRows#ABSENT}. */
    int find(long address) {
        return bySlot.find(Keys.addressIndex(address));
    }

    int size() {
        return bySlot.size();
    }

    int slot(int hook) {
        return (int) bySlot.get(hook, 0);
    }

    long pointer(int hook) {
        return bySlot.get(hook, POINTER);
    }

    void setPointer(int hook, long handle) {
        bySlot.set(hook, POINTER, handle);
    }

    /** Tells whether there are hooks whose records have yet to be stored. */
    boolean hasRecords() {
        return !merges.isEmpty();
    }

    void copyRecord(int hook, Rows out) {
        out.addCopy(merges, (int) bySlot.get(hook, MERGE) - 1);
    }

    /** Frees the records. The pointers stay, because other partitions may still be climbing. */
    void dropRecords() {
        merges.clear();
    }

    private void record(int hook, Rows edges, int row, long order) {
        long target = Handle.address(edges.get(row, Edge.FAR));
        int merge = Edge.add(merges, MergeLog.slotAndOrder(slot(hook), pass, order), target, edges, row, false);
        merges.set(merge, MergeLog.WINDOW, window);
        bySlot.set(hook, MERGE, merge + 1L);
    }
}
