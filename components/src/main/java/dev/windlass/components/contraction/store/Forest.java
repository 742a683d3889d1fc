package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import java.util.function.IntPredicate;

/**
 * The layout of an account's row: its id, a value and a state. The state packs a kind, a number and a reference.
 *
 * <pre>
 * kind           value             number           reference
 * OWN_LABEL                        size - 1         newest of its groups
 * INTEGER_LABEL  the label         size - 1         newest of its groups
 * TEXT_LABEL     slot of the text  size - 1         newest of its groups
 * ATTACHED       parent's address  row of its hook  none if it was alone
 * </pre>
 *
 * <p>An attached account that was the root of a ring has the reference 0, and its {@linkplain Joins hook} names that
 * former ring. If its hook is one of the {@link OldHooks}, the reference names the ring instead.
 *
 * <p>So a new row of zeros is a component of one. An attached account's parent never changes, and its hook only within
 * that window. The parent is the root that survived that pass, which was at least half its size, so the depth is
 * logarithmic.
 */
public final class Forest {
    /**
     * The table of accounts. Its name carries the version of all that this job stores, so that a release with another
     * format refuses the state.
     */
    public static final TableSpec ACCOUNTS =
            new TableSpec("forest-v1", 3).packedBy(ForestPacking::new).withRemoval();

    /** For each pass that brought this partition new accounts: the window, and the first new slot. */
    public static final ArchiveSpec ARRIVALS = new ArchiveSpec("arrivals", 2);

    /**
     * For a root's slot and a tag's number, how many accounts below that root have the tag. A row is out of date once its root is
     * attached to another.
     */
    public static final TableSpec TAG_COUNTS = new TableSpec("tag-counts", 2).startingEmpty();

    /** The value of a reference that refers to no row. */
    public static final int NONE = -1;

    public static final int VALUE = 1;
    static final int STATE = 2;

    static final int OWN_LABEL = 0;
    static final int INTEGER_LABEL = 1;
    static final int TEXT_LABEL = 2;
    static final int ATTACHED = 3;

    /** The state of a component of one. */
    public static final long ALONE = 0;

    private static final int REFERENCE_BITS = 28;
    private static final int KIND_SHIFT = 62;
    public static final int MAX_REFERENCE = (1 << REFERENCE_BITS) - 2;

    /** The largest number that a state can hold, which limits the size of a component. */
    public static final long MAX_NUMBER = (1L << (KIND_SHIFT - REFERENCE_BITS)) - 1;

    private static final long REFERENCE_MASK = (1 << REFERENCE_BITS) - 1;

    public static final AccountLayout LAYOUT = new AccountLayout() {
        @Override
        public TableSpec table() {
            return ACCOUNTS;
        }

        @Override
        public int nodeOf(TableView accounts, int slot) {
            return Nodes.of(accounts, slot);
        }

        @Override
        public IntPredicate fullAccounts(PartitionView state) {
            return Binding.of(state)::isFull;
        }

        @Override
        public long parent(TableView accounts, int partition, int slot) {
            return isRoot(accounts, slot) ? Keys.address(partition, slot) : Forest.parent(accounts, slot);
        }

        @Override
        public long size(TableView accounts, int slot) {
            return Forest.size(accounts, slot);
        }

        @Override
        public int addLabel(TableView accounts, TableView labelTexts, int slot, Rows out) {
            return Forest.addLabel(
                    accounts, labelTexts, slot, accounts.get(slot, VALUE), accounts.get(slot, STATE), out);
        }
    };

    private Forest() {}

    public static boolean isRoot(TableView accounts, int slot) {
        return isRoot(state(accounts, slot));
    }

    public static long state(TableView accounts, int slot) {
        return accounts.get(slot, STATE);
    }

    public static boolean isRoot(long state) {
        return kind(state) != ATTACHED;
    }

    /**
     * Returns the window in which a slot got its first account. If the slot has been reused since, {@link Returns} has the later
     * window.
     */
    public static long arrivalOf(PartitionView state, int slot) {
        ArchiveView arrivals = state.archive(ARRIVALS);
        return arrivals.get(RowSearch.firstMatch(0, arrivals.size(), row -> arrivals.get(row, 1) > slot) - 1, 0);
    }

    /** Returns the size of a root's component. */
    public static long size(TableView accounts, int slot) {
        return sizeIn(accounts.get(slot, STATE));
    }

    /** Returns the row of a root's newest {@linkplain MergeLog#GROUPS group}, or {@link #NONE}. */
    public static int newestGroup(TableView accounts, int slot) {
        return reference(accounts.get(slot, STATE));
    }

    /** Returns the address of an attached account's parent. */
    public static long parent(TableView accounts, int slot) {
        return accounts.get(slot, VALUE);
    }

    /** Returns the row of an attached account's {@linkplain Joins hook}. */
    public static int hook(TableView accounts, int slot) {
        return hookIn(accounts.get(slot, STATE));
    }

    public static int hookIn(long state) {
        return (int) number(state);
    }

    /** Tells from an attached account's state whether it was the root of several accounts. */
    static boolean wasRing(long state) {
        return (state & REFERENCE_MASK) != 0;
    }

    /** Appends a row to {@code out} whose key is a root's label, given the value and the state that the root has or had. */
    public static int addLabel(TableView accounts, TableView labelTexts, int slot, long value, long state, Rows out) {
        return switch (kind(state)) {
            case OWN_LABEL -> AccountLayout.addKey(accounts, slot, out);
            case INTEGER_LABEL -> out.add(value);
            case TEXT_LABEL -> AccountLayout.addKey(labelTexts, (int) value, out);
            default -> throw new IllegalStateException("The account in slot " + slot + " is not a root");
        };
    }

    /** Tells from a root's state whether its label is its own id. */
    public static boolean hasOwnLabel(long state) {
        return kind(state) == OWN_LABEL;
    }

    /** Returns the size in a root's state. */
    public static long sizeIn(long state) {
        return number(state) + 1;
    }

    /**
     * Returns the 34-bit number (a size less one, or a hook's row) in a state, or in anything else that {@link #pack}
     * made.
     */
    public static long number(long packed) {
        return (packed >>> REFERENCE_BITS) & MAX_NUMBER;
    }

    /**
     * Returns the 28-bit reference to a row, or {@link #NONE}, in a state, or in anything else that {@link #pack} made.
     */
    public static int reference(long packed) {
        return (int) (packed & REFERENCE_MASK) - 1;
    }

    public static int kind(long state) {
        return (int) (state >>> KIND_SHIFT);
    }

    static long state(int kind, long number, int reference) {
        return (long) kind << KIND_SHIFT | pack(number, reference);
    }

    /**
     * Returns the state of an attached account whose hook is in a given row. {@code wasRing} is 1 if it was the root of several
     * accounts, and otherwise 0.
     */
    static long attachedState(long hook, long wasRing) {
        return (long) ATTACHED << KIND_SHIFT | hook << REFERENCE_BITS | wasRing;
    }

    /** Packs a number of 34 bits, and a slot or row of 28 bits or {@link #NONE}, into one long. */
    static long pack(long number, int reference) {
        if (number > MAX_NUMBER) {
            throw new IllegalStateException("Contraction holds at most 2^34 accounts in a component");
        }
        if (reference > MAX_REFERENCE) {
            throw new IllegalStateException("Contraction holds at most 2^28 accounts or groups in a partition");
        }
        return number << REFERENCE_BITS | (reference + 1);
    }
}
