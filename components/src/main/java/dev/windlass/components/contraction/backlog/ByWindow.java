package dev.windlass.components.contraction.backlog;

import dev.windlass.api.Rows;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** Copies of some rows, sorted into their windows. Each window's keep their order. */
public final class ByWindow {
    private final int width;
    private final NavigableMap<Long, Rows> sorted = new TreeMap<>();

    /** {@code field} holds each row's window. */
    public ByWindow(Iterable<Rows> batches, int width, int field) {
        this(batches, width, field, window -> window);
    }

    /** {@code windowOf} tells a row's window from one of its fields. */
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

    /** Returns the rows of each window up to one, in order. */
    public SortedMap<Long, Rows> through(long last) {
        return sorted.headMap(last, true);
    }
}
