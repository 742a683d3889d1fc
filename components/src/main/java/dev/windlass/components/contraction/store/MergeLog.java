package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;

/**
 * The archives that say how each component was put together.
 *
 * <p>The roots of one partition that one pass attaches to one survivor are a <em>group</em>, whose merges are stored
 * side by side at that partition. The survivor keeps a linked list of its groups. A component's members are its root,
 * the accounts in its groups, and the members of the rings that those accounts were roots of.
 */
public final class MergeLog {
    /**
     * One row for each attached account: the {@link Edge} that hooked it, and the window. The near field holds the
     * account's slot and the hook's order in its window, and the far field the address of the hook's target. The link's
     * near account was joined to this one, and its far account to the target, by hooks earlier in the order.
     */
    public static final ArchiveSpec MERGES = new ArchiveSpec("merges", Edge.WIDTH + 1);

    /** At the survivor: the address of a group's first merge, then its count of members and the previous group. */
    public static final ArchiveSpec GROUPS = new ArchiveSpec("merge-groups", 2);

    /**
     * The value and state that a root of several accounts had in the {@link Forest} when it was attached. If it {@link
     * #hadGrown} in that window, the row has no label, and the next row is the root as the window found it.
     */
    public static final ArchiveSpec FORMER_RINGS = new ArchiveSpec("former-rings", 2);

    public static final int WINDOW = Edge.WIDTH;

    /**
     * Set in a merge's far field if its window has {@link Corrections}, and former rings that tell whether they {@link
     * #hadGrown}. Releases up to 0.2.0 stored neither.
     */
    public static final long CORRECTED_BIT = Long.MIN_VALUE;

    private static final int ORDER_IN_PASS_BITS = 24;

    private MergeLog() {}

    public static long slotAndOrder(int slot, int pass, long orderInPass) {
        if (orderInPass >>> ORDER_IN_PASS_BITS != 0) {
            throw new IllegalStateException("A pass of contraction has at most 2^24 supersteps and remaining edges");
        }
        return Forest.pack((long) pass << ORDER_IN_PASS_BITS | orderInPass, slot);
    }

    /** Tells from a former ring's state whether an earlier pass of the window that attached it had added to it. */
    public static boolean hadGrown(long state) {
        return !Forest.isRoot(state);
    }

    /** Marks a former ring's state, with the one kind that no root has. */
    static long asGrown(long state) {
        return Forest.state(Forest.ATTACHED, Forest.number(state), Forest.reference(state));
    }

    public static long pass(long order) {
        return order >>> ORDER_IN_PASS_BITS;
    }

    public static int slot(long slotAndOrder) {
        return Forest.reference(slotAndOrder);
    }

    public static long order(long slotAndOrder) {
        return Forest.number(slotAndOrder);
    }
}
