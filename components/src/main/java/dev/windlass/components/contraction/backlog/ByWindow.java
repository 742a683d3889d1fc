package dev.windlass.components.contraction.backlog;

import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;

/**
 * Some batches' rows, grouped by window. The rows of one window keep their order. They are copied only when they are asked for, so
 * the batches must not change.
 */
public final class ByWindow {
    private final int width;
    private final NavigableMap<Long, List<Run>> runs = new TreeMap<>();

    /** Consecutive rows of one window. */
    private record Run(Rows batch, int from, int to) {}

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
                runs.computeIfAbsent(window, _ -> new ArrayList<>()).add(new Run(batch, from, to));
            }
        }
    }

    public Rows of(long window) {
        return copyOf(runs.getOrDefault(window, List.of()));
    }

    /** Returns the rows of each window up to and including {@code last}, in the order of the windows. */
    public SortedMap<Long, Rows> through(long last) {
        SortedMap<Long, Rows> sorted = new TreeMap<>();
        runs.headMap(last, true).forEach((window, all) -> sorted.put(window, copyOf(all)));
        return sorted;
    }

    /** Like {@link #through}, in parts no larger than the batches, so that what a part touches stays in the processor's cache. */
    public void forEachPartThrough(long last, ObjLongConsumer<Rows> consumer) {
        runs.headMap(last, true)
                .forEach((window, all) -> all.forEach(run -> consumer.accept(copyOf(List.of(run)), window)));
    }

    private Rows copyOf(List<Run> some) {
        int size = 0;
        for (Run run : some) {
            size += run.to - run.from;
        }
        Rows rows = new Rows(width, size);
        some.forEach(run -> rows.addRange(run.batch, run.from, run.to));
        return rows;
    }
}
