package dev.windlass.components.contraction.backlog;

import dev.windlass.api.Rows;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** Copies of some rows, grouped by window. The rows of one window keep their order. */
public final class ByWindow {
    private final int width;
    private final NavigableMap<Long, Rows> sorted = new TreeMap<>();

    /** Groups the rows of some batches by the window in their {@code field}. */
    public ByWindow(Iterable<Rows> batches, int width, int field) {
        this(batches, width, field, window -> window);
    }

    /** Groups the rows of some batches by the window that {@code windowOf} works out from their {@code field}. */
    public ByWindow(Iterable<Rows> batches, int width, int field, LongUnaryOperator windowOf) {
        this.width = width;
        for (Rows batch : batches) {
            for (int from = 0, to = 0; from < batch.size(); from = to) {
                long window = windowOf.applyAsLong(batch.get(from, field));
                while (to < batch.size() && windowOf.applyAsLong(batch.get(to, field)) == window) {
                    to++;
                }
                sorted.computeIfAbsent(window, _ -> new Rows(width)).addRange(batch, from, to);
            }
        }
    }

    public Rows of(long window) {
        Rows rows = sorted.get(window);
        return rows == null ? new Rows(width) : rows;
    }

    /** Returns the rows of each window up to and including {@code last}, in the order of the windows. */
    public SortedMap<Long, Rows> through(long last) {
        return sorted.headMap(last, true);
    }
}
