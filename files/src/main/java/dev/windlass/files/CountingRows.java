package dev.windlass.files;

import dev.windlass.files.IdKinds.End;
import dev.windlass.files.Sample.Line;
import dev.windlass.text.CommandFailure;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.math.NumberUtils;
import org.jspecify.annotations.Nullable;

/** Stops a file whose first or last link counts the others, as {@code 5000 3000} or {@code TRAILER,3000} does. */
final class CountingRows {
    /** A row is taken for a count of the links only among at least so many. Among fewer, a match is chance. */
    private static final int LEAST_LINKS = 3;

    /** A footer may count the header and itself. */
    private static final int MOST_EXTRA_LINES = 2;

    private final Layout layout;
    private final List<Integer> ends;
    private final List<End> kinds;
    private final List<Integer> numbered;

    /** The last row so far with a word where other ids have digits. */
    private @Nullable Line wordy;

    CountingRows(Layout layout, Columns columns, List<End> kinds) {
        this.layout = layout;
        this.kinds = kinds;
        ends = List.of(columns.of(Role.SRC), columns.of(Role.DST));
        numbered = ends.stream()
                .filter(end -> layout.body().mostly(end, Sample::hasDigit))
                .toList();
    }

    /** Notes a row whose id in a column is not an integer. Any thread may call this. */
    void see(Row row, int column) {
        if (numbered.contains(column) && !row.hasDigit(column)) {
            synchronized (this) {
                wordy = wordy == null || wordy.number() < row.line() ? new Line(row) : wordy;
            }
        }
    }

    /**
     * Stops the command if the file's first or last link is really a count of its rows.
     *
     * @param rows how many of the file's rows hold values
     * @param lastLine the line number of the last link
     */
    synchronized void check(long rows, long lastLine) {
        long others = rows - 1;
        if (others < LEAST_LINKS || ends.contains(Columns.NONE)) {
            return;
        }
        Line last = wordy;
        if (last != null && last.number() == lastLine) {
            List<String> ids = ends.stream().map(last::cell).toList();
            boolean counts = ids.stream()
                    .map(id -> NumberUtils.toLong(id, -1) - others)
                    .anyMatch(extra -> extra >= 0 && extra <= MOST_EXTRA_LINES);
            int column = Sample.hasDigit(ids.getFirst()) ? ends.getLast() : ends.getFirst();
            String word = last.cell(column);
            String prefix = kinds.stream()
                    .filter(kind -> kind.column() == column)
                    .map(End::prefix)
                    .findFirst()
                    .orElse("");
            if (counts && !layout.options().takesLiterally(prefix, word)) {
                throw new CommandFailure("%s could be a link, or a footer that counts the rows. Add --missing-id %2$s"
                                .formatted(last.describe(), word)
                        + " to leave it out, or --allow-id %s if it is a link".formatted(word));
            }
        }
        if (layout.names().isEmpty() && layout.options().header == null && layout.options().skipLines == 0) {
            checkFirst(others);
        }
    }

    /** Lists of edges often start with the numbers of their vertices and edges. */
    private void checkFirst(long others) {
        Line first = layout.body().rows().getFirst();
        Sample rest = layout.body().below(first);
        long accounts = ends.stream()
                .flatMap(end -> rest.values(end).stream())
                .distinct()
                .count();
        boolean counts = NumberUtils.toLong(first.cell(0), -1) >= accounts
                && Stream.of(1, 2).anyMatch(cell -> first.cell(cell).equals(Long.toString(others)));
        if (counts) {
            throw new CommandFailure("%s could be a link, or count the accounts and the links. Add --skip-lines %d,"
                            .formatted(first.describe(), first.number())
                    + " or --no-header if it is a link");
        }
    }
}
