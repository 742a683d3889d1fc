package dev.windlass.components.contraction.store;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import java.util.function.Function;

/**
 * A {@link Forest} from which accounts may have left, shown as one table of <em>nodes</em>. An account's first node has the number
 * of its slot. When the account leaves its ring, other nodes may still have that node as their parent. So it stays in the tree,
 * empty, and the account gets an <em>extra</em> node (Kaplan, Shafrir and Tarjan, 2002). A node's key is its account's id.
 *
 * <p>The slot's row then becomes a <em>forwarding</em>, and the first node's values move to an extra row too. So an account that
 * never moved costs no further read. A forwarding's value is the account's present node, or the bitwise complement of its last node
 * if the account is gone.
 *
 * <p>The slot of an account that is gone is made vacant, and later given to another id. To the forest that is the same account
 * coming back. So the key of an empty node means nothing.
 */
public class Nodes implements TableView {
    static final int ACCOUNT = 3;
    /** The field with the account's previous node. It is {@link Forest#NONE} in a row that holds the values of an account's first node. */
    static final int PREVIOUS = 4;
    /** The field with the {@linkplain Era#moment moment} at which the account moved to this node. */
    static final int BORN = 5;

    /**
     * The table of extra nodes. A row has its own number, a value and a state as in the {@link Forest}, and the fields above. Rows
     * are used again after a rebuild.
     */
    public static final TableSpec EXTRA =
            new TableSpec("extra-nodes", BORN + 1).numbered().startingEmpty();

    /** The node number of row 0 of {@link #EXTRA}. It is higher than any slot. */
    static final int FIRST_EXTRA = Forest.MAX_REFERENCE + 2;

    /**
     * The bits that mark a state as a forwarding, which means that the slot's account has left its first node. The
     * number in such a state is the extra row that now holds the slot's first node.
     */
    private static final long FORWARDING = Forest.attachedState(0, Forest.MAX_REFERENCE + 1);

    /**
     * Stands in a forwarding in place of the extra row that would hold the slot's first node, if no other node leads to
     * that node any more.
     */
    static final int NO_ROW = Integer.MAX_VALUE;

    /** The state of a first node that is no longer needed, and of the root of a ring that all accounts have left. */
    public static final long DEAD = forwardingTo(NO_ROW);

    /**
     * The value in the row of an account that a rebuild has left out as gone. Nothing in that forest refers to the slot's own node,
     * so it can be reused.
     */
    static final int UNUSED = -(1 << 29);

    private final TableView ids;
    private final TableView values;
    private final TableView extra;
    private final TableView registers;
    private final Generation generation;

    Nodes(Function<TableSpec, ? extends TableView> stored, Generation generation) {
        this.generation = generation;
        ids = stored.apply(Forest.ACCOUNTS);
        values = generation == Generation.FIRST ? ids : stored.apply(generation.own(Forest.ACCOUNTS));
        extra = stored.apply(generation.own(EXTRA));
        registers = stored.apply(Register.TABLE);
    }

    /** Returns an account's node, or {@link KeyedRows#ABSENT} if the account is gone or {@code slot} is itself ABSENT. */
    public static int of(TableView accounts, int slot) {
        return slot != KeyedRows.ABSENT && accounts instanceof Nodes nodes
                ? Math.max(KeyedRows.ABSENT, nodes.forwarded(slot))
                : slot;
    }

    /** Returns the slot of the account that is in a node, or was before it left. */
    public static int slotOf(TableView accounts, int node) {
        return isExtra(node) ? ((Nodes) accounts).slot(node) : node;
    }

    public static boolean isEmpty(TableView accounts, int node) {
        return of(accounts, slotOf(accounts, node)) != node;
    }

    /** Returns the node that will be given to the next account which was gone and comes back. */
    public static int nextExtra(TableView accounts) {
        return FIRST_EXTRA + ((Nodes) accounts).extraRows();
    }

    public static boolean isExtra(int node) {
        return node >= FIRST_EXTRA;
    }

    /**
     * Returns the {@linkplain Era#moment moment} at which a node's account moved into it, or {@link Long#MIN_VALUE} for
     * an account's first node.
     */
    public static long born(TableView accounts, int node) {
        return isExtra(node) ? ((Nodes) accounts).extra.get(node - FIRST_EXTRA, BORN) : Long.MIN_VALUE;
    }

    /** Returns the node that an account had when a hook of that {@linkplain Era#moment moment} was made. */
    public int nodeAt(int slot, long moment) {
        int node = lastOf(slot);
        while (born(this, node) > moment) {
            node = (int) extra.get(node - FIRST_EXTRA, PREVIOUS);
        }
        return node;
    }

    /** Tells whether a slot's account is gone and has never been in this forest, so that the slot's next account needs no extra node. */
    public boolean isUnused(int slot) {
        return forwarded(slot) == UNUSED;
    }

    /** Returns how many rows of {@link #EXTRA}, the table of extra nodes, are in use. */
    public int extraRows() {
        return (int) generation.extra.get(registers);
    }

    public int nodeInExtraRow(int row) {
        return extra.get(row, PREVIOUS) == Forest.NONE ? (int) extra.get(row, ACCOUNT) : FIRST_EXTRA + row;
    }

    /** Tells whether any slot's account is gone. */
    boolean hasGone() {
        return generation.gone.get(registers) > 0;
    }

    /** Returns how many accounts are not gone. */
    public static long countAccounts(TableView accounts) {
        return accounts.size() - (accounts instanceof Nodes nodes ? nodes.generation.gone.get(nodes.registers) : 0);
    }

    /** Returns the number of slots. */
    @Override
    public int size() {
        return ids.size();
    }

    @Override
    public long get(int node, int field) {
        if (field == 0) {
            return ids.get(slot(node), 0);
        }
        if (isExtra(node)) {
            return extra.get(node - FIRST_EXTRA, field);
        }
        if (node >= values.size()) {
            return 0;
        }
        long state = values.get(node, Forest.STATE);
        if (isForwarding(state) && state != DEAD) {
            return extra.get(Forest.hookIn(state), field);
        }
        return field == Forest.STATE ? state : values.get(node, field);
    }

    @Override
    public int find(long key) {
        return ids.find(key);
    }

    @Override
    public int find(long key, byte[] bytes, int offset, int length) {
        return ids.find(key, bytes, offset, length);
    }

    @Override
    public void prefetchKeys(long[] keys, int count) {
        ids.prefetchKeys(keys, count);
    }

    @Override
    public void prefetchSlots(long[] nodes, int count) {
        values.prefetchSlots(nodes, count);
    }

    @Override
    public boolean isVacant(int slot) {
        return ids.isVacant(slot);
    }

    @Override
    public int vacancies() {
        return ids.vacancies();
    }

    @Override
    public int width() {
        return ids.width();
    }

    @Override
    public byte[] bytes() {
        return ids.bytes();
    }

    @Override
    public int bytesOffset(int node) {
        return ids.bytesOffset(slot(node));
    }

    @Override
    public int bytesLength(int node) {
        return ids.bytesLength(slot(node));
    }

    @Override
    public void copyBytes(int node, byte[] target, int offset) {
        ids.copyBytes(slot(node), target, offset);
    }

    static long forwardingTo(int row) {
        return FORWARDING | Forest.attachedState(row, 0);
    }

    static boolean isForwarding(long state) {
        return (state & FORWARDING) == FORWARDING;
    }

    /** Returns the node that an account has, or had last. */
    int lastOf(int slot) {
        int node = forwarded(slot);
        return node == UNUSED ? slot : node < 0 ? ~node : node;
    }

    private int forwarded(int slot) {
        return slot < values.size() && isForwarding(values.get(slot, Forest.STATE))
                ? (int) values.get(slot, Forest.VALUE)
                : slot;
    }

    private int slot(int node) {
        return isExtra(node) ? (int) extra.get(node - FIRST_EXTRA, ACCOUNT) : node;
    }
}
