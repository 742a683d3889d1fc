package dev.windlass.engine.ingest;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The verdicts that one partition still has to repeat. */
final class Decisions {
    /** About what a decision takes in the heap, besides its key and note. */
    private static final int OVERHEAD_BYTES = 200;

    private final Map<String, Decision> oldestFirst = new LinkedHashMap<>();
    private long bytes;

    @Nullable
    Decision get(String key) {
        return oldestFirst.get(key);
    }

    void add(Decision decision) {
        Decision replaced = oldestFirst.put(decision.key(), decision);
        bytes += bytesOf(decision) - (replaced == null ? 0 : bytesOf(replaced));
    }

    /** Forgets those decided before a time, unless a repeat could still add to an unpublished window. */
    void expire(long decidedBefore, long published) {
        for (Iterator<Decision> all = oldestFirst.values().iterator(); all.hasNext(); ) {
            Decision decision = all.next();
            if (decision.decidedAt() >= decidedBefore) {
                return;
            }
            if (decision.lastWindow() <= published) {
                all.remove();
                bytes -= bytesOf(decision);
            }
        }
    }

    List<Decision> all() {
        return List.copyOf(oldestFirst.values());
    }

    long bytes() {
        return bytes;
    }

    private static long bytesOf(Decision decision) {
        return (long) OVERHEAD_BYTES
                + decision.key().length()
                + decision.verdict().note().length;
    }
}
