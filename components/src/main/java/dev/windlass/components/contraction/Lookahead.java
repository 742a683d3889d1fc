package dev.windlass.components.contraction;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;

/**
 * Prefetches the keyed rows that the next messages will need into the CPU's cache. A partition starts each superstep
 * with cold caches, and misses are cheap only if they overlap.
 */
final class Lookahead {
    static final int ROWS = 256;

    private final long[] keys = new long[ROWS];
    private final int[] slots = new int[ROWS];
    private int count;

    static Lookahead of(LoopPhase phase) {
        return phase.memo(Lookahead.class, Lookahead::new);
    }

    /**
     * Prefetches the rows for up to {@link #ROWS} messages, starting at {@code from}. A row's key is the message's
     * {@code field}, masked by {@code keyMask}.
     */
    void load(KeyedRows rows, Rows messages, int from, int field, long keyMask) {
        takeKeys(messages, from, field, keyMask);
        rows.prefetch(keys, count, slots);
    }

    /** Prefetches a table's rows for up to {@link #ROWS} messages, starting at {@code from}, whose first field is the key. */
    void load(TableView table, Rows messages, int from) {
        takeKeys(messages, from, 0, -1L);
        table.prefetchKeys(keys, count);
    }

    /**
     * Prefetches the rows of {@code others} that the rows of the last {@link #load} refer to. Their {@code field} has
     * such a row's number plus one.
     */
    void follow(KeyedRows rows, int field, Rows others) {
        if (rows.size() > 0 && !others.isEmpty()) {
            for (int index = 0; index < count; index++) {
                slots[index] = Math.max(0, (int) rows.get(slots[index], field) - 1);
            }
            others.prefetch(slots, 0, count);
        }
    }

    private void takeKeys(Rows messages, int from, int field, long keyMask) {
        count = Math.min(ROWS, messages.size() - from);
        for (int index = 0; index < count; index++) {
            keys[index] = messages.get(from + index, field) & keyMask;
        }
    }
}
