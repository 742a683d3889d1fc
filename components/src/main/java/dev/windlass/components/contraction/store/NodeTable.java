package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import org.jspecify.annotations.Nullable;

/** A writable view of the {@link Nodes}. It is valid for one call of a loop. */
public final class NodeTable extends Nodes implements Table {
    private final LoopPhase stored;
    private final Table ids;
    private final Table values;
    private final Table extra;
    private final Table registers;
    private final Generation generation;
    private final long moment;
    private @Nullable Nodes before;

    NodeTable(LoopPhase stored, Generation generation, long moment) {
        super(stored::table, generation);
        this.stored = stored;
        this.generation = generation;
        this.moment = moment;
        ids = stored.table(Forest.ACCOUNTS);
        values = stored.table(generation.own(Forest.ACCOUNTS));
        extra = stored.table(generation.own(EXTRA));
        registers = stored.table(Register.TABLE);
    }

    /**
     * Takes an account out of its node, so that it is gone. If {@code needed}, its ring goes on, and the empty node is kept for the
     * nodes below it.
     */
    public void leave(int slot, boolean needed) {
        addRowsUpTo(slot + 1);
        long state = values.get(slot, Forest.STATE);
        if (!isForwarding(state)) {
            state = forwardingTo(
                    needed ? addExtra(values.get(slot, Forest.VALUE), state, slot, Forest.NONE, moment) : NO_ROW);
        }
        values.setPair(slot, Forest.VALUE, ~lastOf(slot), state);
        generation.gone.set(registers, generation.gone.get(registers) + 1);
    }

    /** Marks an account as gone in the forest that a rebuild is growing. The rebuild must not have joined or counted that account yet. */
    public void leaveOut(int slot) {
        if (Forest.state(this, slot) != Forest.ALONE || isEmpty(this, slot)) {
            throw new IllegalStateException("The account in slot " + slot + " is not alone in its first node");
        }
        leave(slot, /* needed= */ false);
        values.set(slot, Forest.VALUE, UNUSED);
    }

    /**
     * Makes the account in an {@linkplain #isUnused unused} slot a ring of one, in the slot's own node. The caller must add it to
     * the {@link SizeIndex}.
     */
    void enterFirstNode(int slot) {
        if (!isUnused(slot) || isVacant(slot)) {
            throw new IllegalStateException("The first node of slot " + slot + " cannot be given to an account");
        }
        values.setPair(slot, Forest.VALUE, 0, Forest.ALONE);
        generation.gone.set(registers, generation.gone.get(registers) - 1);
    }

    /**
     * Returns an account's node. An account that is gone comes back as a ring of one, in a new node. If it went only in this window,
     * no reader has seen it missing, so it counts as moved by this window's removals, and not as new.
     */
    public int enter(int slot) {
        int node = of(this, slot);
        if (node == KeyedRows.ABSENT) {
            if (isVacant(slot)) {
                throw new IllegalStateException("The vacant slot " + slot + " has been given a node");
            }
            long born =
                    Era.isOfOwnLinks(moment) && wasInWindowBefore(slot) ? Era.ofRepair(Era.windowOf(moment)) : moment;
            node = FIRST_EXTRA + addExtra(0, Forest.ALONE, slot, lastOf(slot), born);
            values.set(slot, Forest.VALUE, node);
            generation.gone.set(registers, generation.gone.get(registers) - 1);
        }
        return node;
    }

    /** Makes each account in a range of slots a ring of one, in its first node. */
    public void reset(int from, int to) {
        addRowsUpTo(to);
        for (int slot = from; slot < to; slot++) {
            if (values.get(slot, Forest.STATE) != Forest.ALONE) {
                values.setPair(slot, Forest.VALUE, 0, Forest.ALONE);
            }
        }
    }

    /** Returns how many accounts have no row in this generation's table yet. */
    public int missingRows() {
        return ids.size() - values.size();
    }

    /**
     * Returns the slot of each row's id, and adds the ids that are new. A link names each of these accounts, so any that was gone
     * comes back.
     */
    @Override
    public int[] insertKeysOf(Rows rows) {
        int[] slots = withRows(ids.insertKeysOf(rows));
        if (hasGone()) {
            for (int slot : slots) {
                enter(slot);
            }
        }
        return slots;
    }

    /**
     * Finds or creates slots for the ids, and reuses vacant slots. An account that was gone, or an id in a reused slot, counts as
     * gone until {@link Returns#enter}.
     */
    @Override
    public int[] reuseOrInsertKeysOf(Rows rows) {
        return withRows(ids.reuseOrInsertKeysOf(rows));
    }

    /** Gives an id a vacant slot if there is one. Its account counts as gone until {@link Returns#enter}. */
    @Override
    public int reuse(long key, byte[] bytes, int offset, int length) {
        return ids.reuse(key, bytes, offset, length);
    }

    @Override
    public void remove(int slot) {
        if (of(this, slot) != KeyedRows.ABSENT) {
            throw new IllegalStateException("The account in slot " + slot + " is not gone");
        }
        ids.remove(slot);
    }

    private int[] withRows(int[] slots) {
        addRowsUpTo(ids.size());
        if (generation != Generation.FIRST) {
            values.prefetch(slots, 0, slots.length);
        }
        return slots;
    }

    @Override
    public int insert(long key) {
        return insert(key, new byte[0], 0, 0);
    }

    @Override
    public int insert(long key, byte[] bytes, int offset, int length) {
        Rows id = new Rows(1);
        id.add(key);
        id.appendBytes(bytes, offset, length);
        return insertKeysOf(id)[0];
    }

    @Override
    public void set(int node, int field, long value) {
        setPair(
                node,
                Forest.VALUE,
                field == Forest.VALUE ? value : get(node, Forest.VALUE),
                field == Forest.STATE ? value : get(node, Forest.STATE));
    }

    @Override
    public void setPair(int node, int field, long value, long state) {
        if (isExtra(node)) {
            extra.setPair(node - FIRST_EXTRA, field, value, state);
            return;
        }
        addRowsUpTo(node + 1);
        long ofSlot = values.get(node, Forest.STATE);
        if (!isForwarding(ofSlot)) {
            values.setPair(node, field, value, state);
        } else if (ofSlot != DEAD) {
            extra.setPair(Forest.hookIn(ofSlot), field, value, state);
        }
    }

    @Override
    public void prefetch(int[] nodes, int from, int to) {
        int[] slots = slotsAmong(nodes, from, to);
        values.prefetch(slots, 0, slots.length);
    }

    @Override
    public void prefetchWithKeys(int[] nodes, int from, int to) {
        int[] slots = slotsAmong(nodes, from, to);
        ids.prefetchWithKeys(slots, 0, slots.length);
        if (generation != Generation.FIRST) {
            values.prefetch(slots, 0, slots.length);
        }
    }

    @Override
    public int carriedSize() {
        return ids.carriedSize();
    }

    public void addRowsUpTo(int size) {
        while (values.size() < size) {
            values.insert(values.size());
        }
    }

    /** Returns slots to prefetch for some nodes. The last slot stands in for each node that has no row in the table. */
    private int[] slotsAmong(int[] nodes, int from, int to) {
        int last = values.size() - 1;
        int[] slots = new int[last < 0 ? 0 : to - from];
        for (int index = 0; index < slots.length; index++) {
            slots[index] = Math.min(nodes[from + index], last);
        }
        return slots;
    }

    /**
     * Tells whether a slot held an existing account in the previous window. If a rebuild has ended in this window, that is read from
     * the other forest.
     */
    public boolean wasInWindowBefore(int slot) {
        if (before == null) {
            before = new Nodes(stored::tableBefore, Generation.live(stored.tableBefore(Register.TABLE)));
        }
        return of(before, slot) != KeyedRows.ABSENT;
    }

    private int addExtra(long value, long state, int slot, int previous, long born) {
        int row = extraRows();
        generation.extra.set(registers, row + 1L);
        if (row == extra.size()) {
            extra.insert(row);
        }
        extra.setPair(row, Forest.VALUE, value, state);
        extra.setPair(row, ACCOUNT, slot, previous);
        extra.set(row, BORN, born);
        return row;
    }
}
