package dev.windlass.components.common;

import dev.windlass.api.Rows;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Works out the sorted order of some rows, without moving them. */
public final class RowOrder {
    private RowOrder() {}

    /** Returns the numbers of some rows, sorted by two fields. Rows that tie keep their order. */
    public static int[] by(Rows rows, int field, int nextField) {
        return IntStream.range(0, rows.size())
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(row -> rows.get(row, field))
                        .thenComparingLong(row -> rows.get(row, nextField)))
                .mapToInt(Integer::intValue)
                .toArray();
    }
}
