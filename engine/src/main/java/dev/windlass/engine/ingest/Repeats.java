package dev.windlass.engine.ingest;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The old batches that have lately come without being logged. A queue may hold a batch that has its verdict, but then moves on. A sender
 * that keeps coming back to one is not behind, and would otherwise renew the very setback that keeps the batch's window open.
 */
final class Repeats {
    /** To forget one only makes windows wait. */
    private static final int MAX_BATCHES = 4_096;

    private final SequencedSet<Seen> seen = new LinkedHashSet<>();

    private record Seen(int keyHash, long medianTime, long epoch) {}

    /** Notes a batch, and tells whether that is news. It is in each epoch, since a failure may have lost the reply. */
    boolean isFirst(String key, BatchAge age, long epoch) {
        boolean isFirst = seen.add(new Seen(key.hashCode(), age.medianTime(), epoch));
        if (seen.size() > MAX_BATCHES) {
            seen.removeFirst();
        }
        return isFirst;
    }
}
