package dev.windlass.components.contraction.caps;

import dev.windlass.api.RowView;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Handle;

/**
 * What an account's owner tells of its cap while a link is looked up: that it has none, which one it has, or that the account is full. That
 * travels in bits which an address leaves free, and they are 0 for an account without a cap.
 */
public final class Standing {
    private static final int SHIFT = Long.bitCount(Handle.ADDRESS_MASK);

    /** In place of the cap plus one. */
    private static final long FULL = (1 << 14) - 1;

    private static final long MASK = FULL << SHIFT;

    private Standing() {}

    /** Returns the bits for an account of this partition, given a row whose key is its id. */
    public static long of(BindingRules rules, Binding binding, RowView ids, int row, int slot) {
        int cap = binding.hasCaps() ? rules.capOf(ids, row) : BindingRules.NO_CAP;
        return (cap != BindingRules.NO_CAP && binding.isFull(slot) ? FULL : cap + 1L) << SHIFT;
    }

    public static boolean isFull(long account) {
        return (account & MASK) == MASK;
    }

    /** Tells whether an account has a cap, and is not known to be full. */
    public static boolean mayFill(long account) {
        return (account & MASK) != 0 && !isFull(account);
    }

    /** Returns the cap of an account that may fill. */
    public static int capIn(long account) {
        return (int) ((account & MASK) >>> SHIFT) - 1;
    }

    /** Clears these bits, and no others. */
    public static long without(long account) {
        return account & ~MASK;
    }
}
