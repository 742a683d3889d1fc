package dev.windlass.components.contraction.query;

import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.OldHooks;
import java.util.Comparator;
import java.util.List;

/**
 * What joined an account's tree to a higher account: a row of the {@link Joins}. The link's near account is joined to the hooked one, and its
 * far account to the target, by hooks that come {@linkplain #OLDEST_FIRST before} this one.
 *
 * @param oldOrder 0 unless it is one of the {@link OldHooks}
 */
record Hook(
        long window,
        Age age,
        long oldOrder,
        long tieBreaker,
        long target,
        long nearAccount,
        long farAccount,
        StoredLink link) {
    static final Comparator<Hook> OLDEST_FIRST = Comparator.comparingLong(Hook::window)
            .thenComparingLong(Hook::oldOrder)
            .thenComparingLong(hook -> hook.link.time)
            .thenComparingLong(Hook::tieBreaker)
            .thenComparingLong(hook -> hook.link.src)
            .thenComparingLong(hook -> hook.link.dst);

    /** What the release that published a window stored. */
    enum Age {
        /** Any link of each pair. Its parts may have formed in an early pass. */
        UNCORRECTED,
        /** Any link of each pair, with {@linkplain EarliestLinks corrections}. */
        CORRECTED,
        /** The links that joined. */
        CURRENT
    }

    /** A link between two addresses. */
    record StoredLink(long src, long dst, long time, String kind) {}

    static boolean areAllCurrent(List<Hook> hooks) {
        return hooks.stream().allMatch(hook -> hook.age == Age.CURRENT);
    }

    /** Parts are older than the window that joins them. Where that is not corrected, they are older than the pass. */
    boolean isInsidePartJoinedBy(Hook exit) {
        return window != exit.window
                ? window < exit.window
                : age == Age.UNCORRECTED && OldHooks.pass(oldOrder) < OldHooks.pass(exit.oldOrder);
    }
}
