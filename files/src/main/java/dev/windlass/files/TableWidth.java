package dev.windlass.files;

import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses a row in which a separator inside a value may have shifted the rest. Each row is judged by itself: however
 * many others are as long, they may all be shifted.
 */
final class TableWidth {
    private final int mostValues;
    private final int mostCells;

    /** A row with no more values than this would be no link if it were shifted back. */
    private final int fewestValues;

    /** The column of times, if a time that is in its place shows that the values which matter are in theirs. */
    private final int anchor;

    /** @param ids the columns of ids, or a job's own */
    TableWidth(int mostValues, Layout layout, Columns columns, Set<Integer> ids) {
        this.mostValues = mostValues;
        mostCells = layout.options().paddedRows ? Integer.MAX_VALUE : Math.max(mostValues, layout.length());
        fewestValues = 1
                + Stream.of(Role.SRC, Role.DST, Role.TIME)
                        .mapToInt(columns::of)
                        .max()
                        .orElseThrow();
        int time = columns.of(Role.TIME);
        boolean timeIsLast = ids.stream().allMatch(id -> id < time)
                && columns.used().stream().allMatch(used -> used <= time + 1);
        anchor = timeIsLast ? time : Columns.NONE;
    }

    void require(Row row) {
        if (row.width() > mostValues) {
            throw refusal(row.width(), "");
        }
        // Empty cells past the table's end are padding, or else the row's own empty end, pushed out.
        if (row.cells() > mostCells && row.width() > fewestValues && !hasItsTimeInPlace(row)) {
            throw refusal(row.cells(), ", or add --padded-rows if rows just end in extra separators");
        }
    }

    private boolean hasItsTimeInPlace(Row row) {
        if (anchor == Columns.NONE || !isTime(row, anchor)) {
            return false;
        }
        for (int later = anchor + 1; later <= anchor + row.cells() - mostCells; later++) {
            if (isTime(row, later)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isTime(Row row, int cell) {
        return row.hasDigit(cell)
                && (TimeScale.looksLikeUnixTime(row.text(cell)) || Dates.looksLikeDate(row.text(cell)));
    }

    private IllegalArgumentException refusal(int values, String advice) {
        return new IllegalArgumentException(
                "it has %d values where the table has %d. Put quotes round a value that holds the separator%s"
                        .formatted(values, mostValues, advice));
    }
}
