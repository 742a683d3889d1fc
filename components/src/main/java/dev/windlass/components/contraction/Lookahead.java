package dev.windlass.components.contraction;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;

/** Loads the keyed rows that the next messages will need. A partition's turn starts with cold caches, and misses are cheap only if they overlap. */
final class Lookahead {
    static final int ROWS = 256;

    private final long[] keys = new long[ROWS];
    private final int[] slots = new int[ROWS];
    private int count;

    static Lookahead of(LoopPhase phase) {
        return phase.memo(Lookahead.class, Lookahead::new);
    }

    /** Loads the rows whose keys are some bits of a field, in up to {@link #ROWS} messages from one on. */
    void load(KeyedRows rows, Rows messages, int from, int field, long keyMask) {
        count = Math.min(ROWS, messages.size() - from);
        for (int index = 0; index < count; index++) {
            keys[index] = messages.get(from + index, field) & keyMask;
        }
        rows.prefetch(keys, count, slots);
    }

    /** Goes on to the rows of {@code others} that those refer to, by their number plus one. */
    void follow(KeyedRows rows, int field, Rows others) {
        if (rows.size() > 0 && !others.isEmpty()) {
            for (int index = 0; index < count; index++) {
                slots[index] = Math.max(0, (int) rows.get(slots[index], field) - 1);
            }
            others.prefetch(slots, 0, count);
        }
    }
}
