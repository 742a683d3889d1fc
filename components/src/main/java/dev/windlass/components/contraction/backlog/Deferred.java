package dev.windlass.components.contraction.backlog;

import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Holds rows in a loop's state until their window is finished, in a pass that several windows share. */
public final class Deferred {
    private final Rows rows;
    private final int field;
    private final LongUnaryOperator windowOf;
    private @Nullable ByWindow sorted;

    /** Holds {@code rows}, each of which has its window in {@code field}. */
    public Deferred(Rows rows, int field) {
        this(rows, field, window -> window);
    }

    /** Holds {@code rows}, whose windows {@code windowOf} works out from their {@code field}. */
    public Deferred(Rows rows, int field, LongUnaryOperator windowOf) {
        this.rows = rows;
        this.field = field;
        this.windowOf = windowOf;
    }

    /** Returns the rows, to which more may be added until the first {@link #take}. */
    public Rows rows() {
        return rows;
    }

    public void addAll(Iterable<Rows> batches) {
        addAll(batches, rows);
    }

    /** Appends copies of some batches to {@code into}, reserving the room for all at once. */
    public static void addAll(Iterable<Rows> batches, Rows into) {
        List<Rows> all = new ArrayList<>();
        batches.forEach(all::add);
        into.reserve(all.stream().mapToInt(Rows::size).sum());
        all.forEach(batch -> into.addRange(batch, 0, batch.size()));
    }

    public Rows take(long window) {
        if (sorted == null) {
            Rows all = new Rows(rows.width());
            all.takeOver(rows);
            sorted = new ByWindow(List.of(all), rows.width(), field, windowOf);
        }
        return sorted.of(window);
    }
}
