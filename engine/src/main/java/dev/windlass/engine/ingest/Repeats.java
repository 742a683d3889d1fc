package dev.windlass.engine.ingest;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Remembers the old batches that have lately come again without being logged. A client's backlog may hold a batch that
 * already has its verdict, but then moves on. A sender that keeps repeating one batch is not catching up, and must not
 * keep its window open that way.
 */
final class Repeats {
    /** The most batches that are remembered. Forgetting one only makes windows wait longer. */
    private static final int MAX_BATCHES = 4_096;

    private final SequencedSet<Seen> seen = new LinkedHashSet<>();

    private record Seen(int keyHash, long medianTime, long epoch) {}

    /**
     * Notes a batch, and tells whether it is the first time in this epoch. Each epoch counts anew, since a failure may
     * have lost the reply.
     */
    boolean isFirst(String key, BatchAge age, long epoch) {
        boolean isFirst = seen.add(new Seen(key.hashCode(), age.medianTime(), epoch));
        if (seen.size() > MAX_BATCHES) {
            seen.removeFirst();
        }
        return isFirst;
    }
}
