package dev.windlass.engine.closing;

import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;
import static dev.windlass.engine.protocol.Retries.RETRY_MILLIS;
import static dev.windlass.engine.protocol.Retries.TIMEOUT_MILLIS;

import dev.windlass.engine.protocol.TimeLimits;

/**
 * A stretch of time in which a node could not report, or its client port took no connection, so that it may have delayed any
 * request that was sent to it. However long it lasts, a client may meet the node for the first time.
 *
 * @param lastSign when it last reported before that
 * @param refusedAt since when its client port is known to refuse connections, or {@link #NEVER}
 * @param settledAt when all that it delayed has come to light after its return, or {@link #NEVER} while it is away
 * @param hasKeptRequests whether it was only paused, and so has found every request that was sent to it
 * @param isOfPort whether only its client port was out of reach. The node may have an absence of its own meanwhile.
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

    /** Returns how much later a request that has met the node may reach another. */
    long detourMillis() {
        return refusesConnections() ? RETRY_MILLIS : DETOUR_MILLIS;
    }

    /** Tells whether a client may have left the node for another. One that was back within the time-out has kept its clients. */
    boolean sendsClientsOn() {
        return refusesConnections() || settledAt >= lastSign + detourMillis();
    }

    /** Tells whether it is more than a stutter, which may go on for hours and merely slows a node's clients. */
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
     * TCP doubles its pauses, so a request that a broken network has held up for some time may take as long again.
     *
     * @param cutOffMillis for how long the node may have been out of reach
     */
    Absence endedAt(long time, long cutOffMillis) {
        long settleMillis = Math.max(cutOffMillis, time - lastSign >= TIMEOUT_MILLIS ? RETRY_MILLIS : 0);
        return settlingAt(time + Math.min(settleMillis, detourMillis()));
    }

    /** Clients need some time to learn that a node has left for good. */
    Absence retiredAt(long time) {
        return settlingAt(time + TimeLimits.RECENTLY_LEFT_MILLIS + detourMillis());
    }

    private Absence settlingAt(long time) {
        return new Absence(node, lastSign, refusedAt, time, /* hasKeptRequests= */ false, isOfPort);
    }

    /**
     * Returns when the last request for a window is back, if it was sent by {@code sentBy} and met this node. A client that
     * sent it before the window's end may also sit out a silence that is still recent.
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
