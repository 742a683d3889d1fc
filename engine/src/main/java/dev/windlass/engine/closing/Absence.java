package dev.windlass.engine.closing;

import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;
import static dev.windlass.engine.protocol.Retries.RETRY_MILLIS;
import static dev.windlass.engine.protocol.Retries.TIMEOUT_MILLIS;

/**
 * A stretch of time in which a node could not report, and so may have delayed any request that was sent to it.
 *
 * @param lastSign when it last reported before that
 * @param refusedAt since when its client port is known to refuse connections, or {@link #NEVER}
 * @param settledAt when all that it delayed has come to light after its return, or {@link #NEVER} while it is away
 */
record Absence(int node, long lastSign, long refusedAt, long settledAt) {
    static final long NEVER = Long.MAX_VALUE;

    /** No window waits for a node for longer than this from its last sign of life. */
    static final long LIMIT_MILLIS = 10_000;

    /** Keeps the lag that one absence causes, publishing included, within the same limit. */
    private static final long LIMIT_PAST_DUE_MILLIS = LIMIT_MILLIS - 1_000;

    boolean isOver() {
        return settledAt != NEVER;
    }

    /** Returns how much later a request that has met the node may reach another. */
    long detourMillis() {
        return refusedAt == NEVER ? DETOUR_MILLIS : RETRY_MILLIS;
    }

    /** Tells whether a client may have left the node for another. One that was back within the time-out has kept its clients. */
    boolean sendsClientsOn() {
        return refusedAt != NEVER || settledAt >= lastSign + detourMillis();
    }

    /** Tells whether it is more than a stutter, which may go on for hours and merely slows a node's clients. */
    boolean stopsClients(long now) {
        return sendsClientsOn() && (refusedAt != NEVER || now >= lastSign + RETRY_MILLIS);
    }

    Absence withRefusedAt(long time) {
        return new Absence(node, lastSign, time, settledAt);
    }

    /**
     * TCP doubles its pauses, so a request that a broken network has held up for some time may take as long again.
     *
     * @param cutOffMillis for how long the node may have been out of reach
     */
    Absence endedAt(long time, long cutOffMillis) {
        long settleMillis = Math.max(cutOffMillis, time - lastSign >= TIMEOUT_MILLIS ? RETRY_MILLIS : 0);
        return new Absence(node, lastSign, refusedAt, time + Math.min(settleMillis, detourMillis()));
    }

    /**
     * Returns when the last request for a window is back, if it was sent by {@code sentBy} and met this node. A client that
     * sent it before the window's end may also sit the silence out.
     */
    long lastReturn(long sentBy, long windowEnd, long windowDue) {
        if (lastSign > sentBy) {
            return sentBy;
        }
        long back = refusedAt == NEVER
                ? Math.max(sentBy + detourMillis(), windowEnd + LIMIT_MILLIS)
                : Math.max(sentBy, refusedAt) + detourMillis();
        long limit = Math.min(lastSign + LIMIT_MILLIS, Math.max(lastSign, windowDue) + LIMIT_PAST_DUE_MILLIS);
        return Math.max(sentBy, Math.min(Math.min(back, limit), settledAt));
    }
}
