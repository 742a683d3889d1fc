package dev.windlass.components.contraction.query;

import dev.windlass.components.contraction.store.Bypasses;
import dev.windlass.components.contraction.store.Era;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.OldHooks;
import java.util.Comparator;
import java.util.List;

/**
 * A hook as a reader sees it: the link that joined an account's tree to a higher account, its target. It is a row of
 * the {@link Joins}. The link's near account is joined to the hooked one, and its far account to the target, by hooks
 * that come {@linkplain #OLDEST_FIRST before} this one.
 *
 * @param era its {@linkplain Era#number number}
 * @param order the era's round, or the position within its window of one of the {@link OldHooks}
 * @param nearAccount like {@code farAccount}, the {@linkplain Nodes node} that the account had then
 */
record Hook(
        long era,
        Age age,
        long order,
        long tieBreaker,
        long target,
        long nearAccount,
        long farAccount,
        boolean isNearSrc,
        StoredLink link,
        Standing standing) {
    static final Comparator<Hook> OLDEST_FIRST = Comparator.comparingLong(Hook::era)
            .thenComparingLong(Hook::order)
            .thenComparingLong(hook -> hook.link.time)
            .thenComparingLong(Hook::tieBreaker)
            .thenComparingLong(hook -> hook.link.src)
            .thenComparingLong(hook -> hook.link.dst);

    /** What kind of link a hook holds, which depends on the release that published its window. */
    enum Age {
        /**
         * Any link between the two rings, and not always the earliest. The two rings may also have formed within the
         * same window, in an earlier pass.
         */
        UNCORRECTED,
        /** Any link between the two rings. Stored {@linkplain EarliestLinks corrections} give the earliest. */
        CORRECTED,
        /** The link that really joined the two rings first. */
        CURRENT,
        /** A link that was chosen again after a retraction. Its direction may be reversed. */
        ANEW
    }

    /** What has become of the accounts of a hook's link. */
    enum Standing {
        /** The link and its accounts are as when it joined, because the cluster has had no retraction. */
        AS_JOINED,
        /** Both of the link's accounts are still in the ring, but the link itself may have been removed. */
        STAYED,
        /** One of the link's accounts has left the ring, though it may have come back with another node. */
        MOVED
    }

    /** A link between two addresses. */
    record StoredLink(long src, long dst, long time, String kind) {
        long otherThan(long end) {
            return end == src ? dst : src;
        }
    }

    /**
     * Wraps one of the {@link Bypasses}, a link between two nodes that took the place of a removed one, so that a path
     * can treat it like a hook.
     */
    static Hook ofBypass(StoredLink link) {
        return new Hook(
                Era.REBUILT,
                Age.ANEW,
                0,
                0,
                link.dst,
                link.src,
                link.dst,
                /* isNearSrc= */ true,
                link,
                Standing.STAYED);
    }

    /** Tells whether a rebuild has chosen this hook's link. */
    boolean isRebuilt() {
        return era == Era.REBUILT && order > 0;
    }

    Bypasses.Pair nodes() {
        return Bypasses.Pair.of(nearAccount, farAccount);
    }

    long otherThan(long node) {
        return node == nearAccount ? farAccount : nearAccount;
    }

    long srcNode() {
        return isNearSrc ? nearAccount : farAccount;
    }

    long moment() {
        return new Era(Era.windowOf(era), (int) order).moment();
    }

    Hook between(long near, long far, Standing now) {
        return new Hook(era, age, order, tieBreaker, target, near, far, isNearSrc, link, now);
    }

    static boolean areAllCurrent(List<Hook> hooks) {
        return hooks.stream().allMatch(hook -> hook.age == Age.CURRENT);
    }

    /**
     * Tells whether this hook lies within one of the two rings that {@code exit} joined. Those rings are from before
     * {@code exit}'s window, or for an {@link Age#UNCORRECTED} hook from before its pass.
     */
    boolean isInsidePartJoinedBy(Hook exit) {
        return era != exit.era
                ? era < exit.era
                : age == Age.UNCORRECTED && OldHooks.pass(order) < OldHooks.pass(exit.order);
    }
}
