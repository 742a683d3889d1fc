package dev.windlass.engine.closing;

import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;
import static dev.windlass.engine.protocol.Retries.RETRY_MILLIS;
import static dev.windlass.engine.protocol.Retries.TIMEOUT_MILLIS;

import dev.windlass.engine.protocol.TimeLimits;

/**
 * A stretch of time in which a node could not report, or its client port took no connection, so that it may have
 * delayed any request that was sent to it. However long it has lasted, some client may not know of it yet, and try the
 * node.
 *
 * @param lastSign when it last reported before that
 * @param refusedAt since when its client port is known to refuse connections, or {@link #NEVER}
 * @param settledAt when all that it delayed has come to light after its return, or {@link #NEVER} while it is
 *     away
 * @param hasKeptRequests whether it was only paused, and so has found every request that was sent to it
 * @param isOfPort whether only its client port was out of reach. The node may have an absence of its own
 *     meanwhile.
 */
record Absence(int node, long lastSign, long refusedAt, long settledAt, boolean hasKeptRequests, boolean isOfPort) {
    static final long NEVER = Long.MAX_VALUE;

    Absence(int node, long lastSign, long refusedAt, long settledAt) {
        this(node, lastSign, refusedAt, settledAt, /* hasKeptRequests= */ false, /* isOfPort= */ false);
    }

    static Absence ofPort(int node, long lastSign, long refusedAt) {
        return new Absence(node, lastSign, refusedAt, NEVER, /* hasKeptRequests= */ false, /* isOfPort= */ true);
    }

    Absence asPause() {
        return new Absence(node, lastSign, refusedAt, settledAt, /* hasKeptRequests= */ true, isOfPort);
    }

    boolean isSameAs(Absence other) {
        return node == other.node && lastSign == other.lastSign && isOfPort == other.isOfPort;
    }

    boolean isOver() {
        return settledAt != NEVER;
    }

    boolean refusesConnections() {
        return refusedAt != NEVER;
    }

    /** Returns how much later a request reaches another node if it was first sent to this absent one. */
    long detourMillis() {
        return refusesConnections() ? RETRY_MILLIS : DETOUR_MILLIS;
    }

    /**
     * Tells whether a client may have left the node for another. A node that was back within the clients' time-out has
     * kept them.
     */
    boolean sendsClientsOn() {
        return refusesConnections() || settledAt >= lastSign + detourMillis();
    }

    /**
     * Tells whether the absence is long enough to stop the node's clients. Brief ones may recur for hours, and merely
     * slow them.
     */
    boolean stopsClients(long now) {
        return sendsClientsOn() && (refusesConnections() || now >= lastSign + RETRY_MILLIS);
    }

    boolean overlapsAtAnotherNode(Absence other) {
        return other.node != node && other.lastSign <= settledAt && lastSign <= other.settledAt;
    }

    Absence withRefusedAt(long time) {
        return new Absence(node, lastSign, time, settledAt, /* hasKeptRequests= */ false, isOfPort);
    }

    /**
     * Returns this absence as ending at {@code time}, plus the time for delayed requests to arrive. TCP doubles its
     * pauses, so a request that a broken network has held up for some time may take as long again.
     *
     * @param cutOffMillis for how long the node may have been out of reach
     */
    Absence endedAt(long time, long cutOffMillis) {
        long settleMillis = Math.max(cutOffMillis, time - lastSign >= TIMEOUT_MILLIS ? RETRY_MILLIS : 0);
        return settlingAt(time + Math.min(settleMillis, detourMillis()));
    }

    /**
     * Returns this absence as ending some time after the node's retirement, since clients need time to learn that it
     * has left.
     */
    Absence retiredAt(long time) {
        return settlingAt(time + TimeLimits.RECENTLY_LEFT_MILLIS + detourMillis());
    }

    private Absence settlingAt(long time) {
        return new Absence(node, lastSign, refusedAt, time, /* hasKeptRequests= */ false, isOfPort);
    }

    /**
     * Returns by when a request for a window has reached a working node, if it was sent to this absent one by
     * {@code sentBy}. If the node fell silent only recently, a client that sent it before the window's end is given
     * longer.
     */
    long lastReturn(long sentBy, long windowEnd) {
        if (lastSign > sentBy) {
            return sentBy;
        }
        long back = refusesConnections()
                ? Math.clamp(refusedAt, sentBy, sentBy + TIMEOUT_MILLIS) + RETRY_MILLIS
                : Math.max(sentBy + DETOUR_MILLIS, Math.min(windowEnd, lastSign) + TimeLimits.RECENTLY_LEFT_MILLIS);
        return Math.max(sentBy, Math.min(back, settledAt));
    }
}
