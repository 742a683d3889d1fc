package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;

/**
 * The archives that say how each component was put together.
 *
 * <p>The roots of one partition that one pass attaches to one survivor are a <em>group</em>, whose first {@linkplain Joins hooks} are stored
 * side by side at that partition. The survivor keeps a linked list of its groups. A component's members are its root,
 * the accounts in its groups, and the members of the rings that those accounts were roots of.
 */
public final class MergeLog {
    /**
     * Each group, stored in its survivor's partition. A row has the address of the group's first hook, and then, packed
     * into one field, its number of members and the survivor's previous group.
     */
    public static final ArchiveSpec GROUPS = new ArchiveSpec("merge-groups", 2);

    /**
     * The value and state that a root of several accounts had in the {@link Forest} when it was attached. If it {@link
     * #hadGrown} in that window, the row has no label, and the next row is the root as the window found it.
     */
    public static final ArchiveSpec FORMER_RINGS = new ArchiveSpec("former-rings", 2);

    private MergeLog() {}

    /** Tells from a former ring's state whether an earlier pass of the window that attached it had added to it. */
    public static boolean hadGrown(long state) {
        return !Forest.isRoot(state);
    }

    /** Marks a former ring's state as {@link #hadGrown}, by giving it the kind ATTACHED, which no root has. */
    static long asGrown(long state) {
        return Forest.state(Forest.ATTACHED, Forest.number(state), Forest.reference(state));
    }
}
