package dev.windlass.engine.ingest;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that one partition still has to repeat.
 *
 * <p>Their age is taken from a clock of their own, since a jump of any wall clock must not expire them. It runs at the
 * monotonic rate and, after a restore, goes on from the latest decision. So it may lose time, but never gains any.
 */
final class Decisions {
    /** About what a decision takes in the heap, besides its key and note. */
    private static final int OVERHEAD_BYTES = 200;

    private final Map<String, Decision> oldestFirst = new LinkedHashMap<>();
    private final LongSupplier monotonicMillis;
    private long clockOffset;
    private long bytes;

    Decisions(LongSupplier monotonicMillis) {
        this.monotonicMillis = monotonicMillis;
        this.clockOffset = -monotonicMillis.getAsLong();
    }

    long now() {
        return monotonicMillis.getAsLong() + clockOffset;
    }

    @Nullable
    Decision get(String key) {
        return oldestFirst.get(key);
    }

    void add(Decision decision) {
        clockOffset += Math.max(0, decision.decidedAt() - now());
        Decision replaced = oldestFirst.put(decision.key(), decision);
        bytes += bytesOf(decision) - (replaced == null ? 0 : bytesOf(replaced));
    }

    /** Forgets those beyond an age, unless a repeat could still add to an unpublished window. */
    void expire(long maxAgeMillis, long published) {
        long decidedBefore = now() - maxAgeMillis;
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
