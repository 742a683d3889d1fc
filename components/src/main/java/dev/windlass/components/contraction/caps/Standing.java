package dev.windlass.components.contraction.caps;

import dev.windlass.api.RowView;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Handle;

/**
 * An account's <em>standing</em>: whether it has no cap, which cap it has, or that it is full. Its owner adds this to the account's
 * address when a link looks the account up. It uses bits that an address leaves free, which are 0 for an account without a cap.
 */
public final class Standing {
    private static final int SHIFT = Long.bitCount(Handle.ADDRESS_MASK);

    /** The value of the bits for a full account. For any other they hold its cap plus one. */
    private static final long FULL = (1 << 14) - 1;

    private static final long MASK = FULL << SHIFT;

    private Standing() {}

    /** Returns the standing of an account of this partition, to be ORed into its address. The key of the given row is the account's id. */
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

    /** Returns an account's cap, from its address with the standing bits. {@link #mayFill} must be true for it. */
    public static int capIn(long account) {
        return (int) ((account & MASK) >>> SHIFT) - 1;
    }

    /** Returns an address without the bits for its account's cap. Any other flags in it are kept. */
    public static long without(long account) {
        return account & ~MASK;
    }
}
