package dev.windlass.files;

import dev.windlass.files.Sample.Line;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a row in which a separator inside a value has shifted the rest. */
final class TableWidth {
    /** If one row in so many ends with the table and in an empty cell, the longer ones are not all just padded. */
    private static final int TELLING_SHARE = 10;

    private final int mostValues;
    private final int mostCells;

    /** A row with no more values than this would be no link if it were shifted back. */
    private final int fewestValues;

    TableWidth(int mostValues, Columns columns, Sample body) {
        this.mostValues = mostValues;
        int needed = 1
                + Stream.of(Role.SRC, Role.DST, Role.TIME)
                        .mapToInt(columns::of)
                        .max()
                        .orElseThrow();
        // A footer or a broken row shows nothing about where a link may end.
        List<Line> whole =
                body.rows().stream().filter(row -> row.width() >= needed).toList();
        long unpadded = whole.stream().filter(row -> row.length() == mostValues).count();
        long endingEmpty = endingEmpty(whole, mostValues);
        boolean longerOnesMayBeShifted =
                whole.stream().noneMatch(row -> row.length() > mostValues && row.width() == needed);
        boolean endsWithTable = TELLING_SHARE * endingEmpty > whole.size()
                || (endingEmpty > 0 && unpadded > 1 && longerOnesMayBeShifted);
        mostCells = endsWithTable ? mostValues : Math.max(mostValues, body.usualLength());
        boolean lastIsAlwaysFilled = endingEmpty(whole, mostCells) == 0;
        fewestValues = lastIsAlwaysFilled ? mostValues : needed;
    }

    private long endingEmpty(List<Line> rows, int length) {
        return rows.stream()
                .filter(row -> row.length() == length && row.width() < mostValues)
                .count();
    }

    /** Empty cells past the table's end are padding, unless they could be the row's own empty end, pushed out. */
    void require(Row row) {
        boolean mayBePushed = row.cells() > mostCells && row.width() > fewestValues;
        if (row.width() > mostValues || mayBePushed) {
            throw new IllegalArgumentException(
                    "it has %d values where the table has %d. Put quotes round a value that holds the separator"
                            .formatted(row.width() > mostValues ? row.width() : row.cells(), mostValues));
        }
    }
}
