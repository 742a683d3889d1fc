package dev.windlass.engine.coordinator;

import dev.windlass.engine.protocol.Retries;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stands in for the nodes that cannot report which batches they have delayed. A silent node, member or not, is taken to
 * have been sent one at every moment of its silence. All times are monotonic.
 */
final class SilentNodes {
    /** Earlier than any window, and far from overflowing. */
    private static final long ANY_TIME = Long.MIN_VALUE / 4;

    /** At first a client may run into the node twice, or sit out a pause of that length. */
    private static final long UNNOTICED_MILLIS = 2 * Retries.AFTER_SILENCE_MILLIS;

    /** By now clients have learnt to avoid the node. */
    private static final long AVOIDED_AFTER_MILLIS = 60_000;

    private final Map<Integer, Silence> silences = new TreeMap<>();

    /** The sightings of the last time-out's length. Both their fields ascend, so the first is of the oldest queue. */
    private final Deque<Queue> queues = new ArrayDeque<>();

    /** At {@code seenAt}, clients were sending records that they had kept since that earlier time. */
    private record Queue(long seenAt, long since) {}

    /**
     * @param crashedAt when the node's connections broke, which sent their clients elsewhere, or {@link Long#MAX_VALUE}
     * @param inOutage whether ingest was down at its end, so that going to another node was of no use
     */
    private record Silence(long from, long to, long crashedAt, boolean inOutage) {
        long outstandingSince(long now) {
            long age = now - from;
            if (inOutage || age < Retries.AFTER_REFUSAL_MILLIS) {
                // The client of a broken connection is still to come back, perhaps with records from a window's grace.
                return ANY_TIME;
            }
            if (age < UNNOTICED_MILLIS && crashedAt > now - Retries.AFTER_REFUSAL_MILLIS) {
                return from;
            }
            // This goes for a crashed node too, whose machine may be about to shut down and refuse nothing any more.
            return isCalled(now) ? Math.max(from, now - Retries.AFTER_SILENCE_MILLIS) : now;
        }

        boolean isCalled(long now) {
            return now - from < AVOIDED_AFTER_MILLIS;
        }
    }

    /** Notes that a node is still silent. */
    void note(int node, long silentSince, long crashedAt, long now, boolean inOutage) {
        silences.put(node, new Silence(silentSince, now, crashedAt, inOutage));
    }

    /** Notes that clients are sending records that have waited since a time. A silent node gets its share of those too. */
    void noteQueue(long since, long now) {
        while (!queues.isEmpty() && queues.getLast().since() >= since) {
            queues.removeLast();
        }
        queues.add(new Queue(now, since));
    }

    /** Tells whether some nodes are silent, and all of them are known to have crashed. */
    boolean allHaveCrashed() {
        return !silences.isEmpty()
                && silences.values().stream().allMatch(silence -> silence.crashedAt() < Long.MAX_VALUE);
    }

    /** Returns the time of the oldest record that may be outstanding, or {@code now}. */
    long outstandingSince(long now) {
        silences.values().removeIf(silence -> now - silence.to() >= Retries.AFTER_REFUSAL_MILLIS);
        boolean called = silences.values().stream().anyMatch(silence -> silence.isCalled(now));
        queues.removeIf(queue -> now - queue.seenAt() >= Retries.AFTER_SILENCE_MILLIS);
        return silences.values().stream()
                .mapToLong(silence -> silence.outstandingSince(now))
                .reduce(called && !queues.isEmpty() ? queues.getFirst().since() : now, Math::min);
    }
}
