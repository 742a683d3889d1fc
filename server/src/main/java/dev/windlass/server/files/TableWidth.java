package dev.windlass.server.files;

import dev.windlass.server.files.Sample.Line;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a row in which a separator inside a value has shifted the rest. */
final class TableWidth {
    /** If one row in so many ends with the table and in an empty cell, the longer ones are not all just padded. */
    private static final int TELLING_SHARE = 10;

    private final int mostValues;
    private final int mostCells;
    private final int fewestValues;

    TableWidth(int mostValues, Columns columns, Sample body) {
        this.mostValues = mostValues;
        // A footer or a broken row shows nothing about where a link may end.
        List<Line> whole = body.rows().stream()
                .filter(row ->
                        Stream.of(Role.SRC, Role.DST, Role.TIME).allMatch(role -> columns.of(role) < row.width()))
                .toList();
        List<Line> unpadded =
                whole.stream().filter(row -> row.length() == mostValues).toList();
        IntSummaryStatistics endingEmpty = unpadded.stream()
                .mapToInt(Line::width)
                .filter(width -> width < mostValues)
                .summaryStatistics();
        boolean longerOnesAreWider =
                whole.stream().noneMatch(row -> row.length() > mostValues && row.width() <= endingEmpty.getMin());
        boolean endsWithTable = TELLING_SHARE * endingEmpty.getCount() > whole.size()
                || (endingEmpty.getCount() > 0 && unpadded.size() > 1 && longerOnesAreWider);
        mostCells = endsWithTable ? mostValues : Math.max(mostValues, body.usualLength());
        fewestValues = whole.stream()
                .filter(row -> row.length() == mostCells)
                .mapToInt(Line::width)
                .min()
                .orElse(mostValues);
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
