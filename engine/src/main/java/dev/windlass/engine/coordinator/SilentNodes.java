package dev.windlass.engine.coordinator;

import java.util.Map;
import java.util.TreeMap;

/**
 * Allows for the requests that are stuck in a silent node, member or not. Nobody else can see them, and they come out only
 * when the node runs again or their clients give up on it. All times are monotonic.
 */
final class SilentNodes {
    /** Covers a client that runs into a time-out of 4 s twice, and one that sits out a pause of that length. */
    private static final long MAX_WAIT_MILLIS = 10_000;

    /** The least grace while a node is silent. It covers one time-out there, and the retry elsewhere. */
    private static final long MIN_GRACE_MILLIS = 5_000;

    /** By now clients have learnt to avoid the node. */
    private static final long AVOIDED_AFTER_MILLIS = 60_000;

    private final Map<Integer, Wait> waits = new TreeMap<>();
    private long raisedUntil;

    private record Wait(long silentSince, long until) {}

    /** Notes that a node is still silent. */
    void note(int node, long silentSince, long now) {
        if (now - silentSince < MAX_WAIT_MILLIS) {
            long until = Math.min(now + WallCloser.RETRY_MILLIS, silentSince + MAX_WAIT_MILLIS);
            waits.put(node, new Wait(silentSince, until));
        }
        if (now - silentSince < AVOIDED_AFTER_MILLIS) {
            raisedUntil = now + MIN_GRACE_MILLIS;
        }
    }

    /** Returns the earliest moment from which requests may still be stuck, or {@code now}. */
    long stuckSince(long now) {
        waits.values().removeIf(wait -> wait.until() <= now);
        return waits.values().stream().mapToLong(Wait::silentSince).reduce(now, Math::min);
    }

    long minGraceMillis(long now) {
        return now < raisedUntil ? MIN_GRACE_MILLIS : 0;
    }
}
