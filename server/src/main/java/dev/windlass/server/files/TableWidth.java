package dev.windlass.server.files;

/** Refuses a row in which a separator inside a value has shifted the rest. */
final class TableWidth {
    private final int mostValues;
    private final int mostCells;
    private final int fewestValues;

    TableWidth(int mostValues, Sample body) {
        this.mostValues = mostValues;
        mostCells = Math.max(mostValues, body.usualLength());
        fewestValues = body.leastUsualWidth();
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
