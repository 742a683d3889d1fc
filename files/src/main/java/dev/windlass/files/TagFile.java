package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.files.folders.Parts;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the columns {@code account} and {@code time} of a file that says from when accounts have a tag. */
public final class TagFile {
    /** The width of a row: its time, and its {@linkplain Tally#startOfFile place} in the file. The account's id is the row's bytes. */
    public static final int WIDTH = 2;

    private static final int TIME = 0;
    private static final int PLACE = 1;
    private static final int STEP_ROWS = 1_024;

    private TagFile() {}

    /**
     * Returns the rows in the order of their windows. The tally gets every other row.
     *
     * @param ofLinks the options for the links. Only those about how times and text are written apply here too.
     * @param linksTime the time of any of those links
     */
    public static SortedRows read(
            String tag, String file, FileOptions ofLinks, long linksTime, Duration window, Tally tally) {
        FileOptions options = ofLinks.forTags();
        boolean linksHaveDates = TimeScale.ofLikelyTime(linksTime).isPresent();
        Tables tables = new Tables(new Header(options, List.of()), WIDTH, tally, (_, layout) -> {
            Columns columns = Columns.ofAccountAndTime(layout);
            options.timeScale = unitOf(layout.body(), columns.of(Role.TIME), ofLinks.timeScale, linksHaveDates);
            return readerOf(tag, layout, columns, tally.startOfFile());
        });
        SortedRows rows = tables.sort(Parts.of(List.of(file), tally::say), window, () -> {});
        Set<String> prefixes = ofLinks.prefixesOfLinks;
        if (rows.hasNext() && !prefixes.isEmpty() && !anyStartsWith(prefixes, rows)) {
            rows.close();
            throw new CommandFailure(
                    "%s: no id starts with %s, as all ids of the links do. A file of tags has whole ids, with their prefixes. If its accounts are others, send it without the links"
                            .formatted(
                                    file, prefixes.stream().map(Excerpts::quote).collect(joining(" or "))));
        }
        return rows;
    }

    private static boolean anyStartsWith(Set<String> prefixes, SortedRows rows) {
        Rows some = new Rows(WIDTH);
        boolean isFound = false;
        while (!isFound && rows.hasNext()) {
            some.truncate(0);
            rows.take(some, STEP_ROWS);
            isFound = IntStream.range(0, some.size())
                    .anyMatch(row -> prefixes.stream().anyMatch(account(some, row)::startsWith));
        }
        rows.rewind();
        return isFound;
    }

    /**
     * Chooses the unit of a tag file's numeric times. {@code --time-unit} may be meant for the links alone, so if the links have
     * real dates, a Unix time's unit is told from its size. Without the option, small numbers are milliseconds, as under the header
     * {@code src,dst,time}.
     */
    private static @Nullable TimeScale unitOf(
            Sample body, int column, @Nullable TimeScale given, boolean linksHaveDates) {
        if (body.mostly(column, Dates::looksLikeDigitsOfDate) && (linksHaveDates || given == null)) {
            return null;
        }
        List<String> numbers =
                body.values(column).stream().filter(Sample::isNumber).toList();
        if (given == null) {
            return !linksHaveDates && TimeScale.areSmallAndWhole(numbers) ? TimeScale.MS : null;
        }
        boolean showUnit = body.mostly(
                column,
                value -> Sample.isNumber(value)
                        && TimeScale.ofLikelyTime((long) TimeScale.magnitude(value))
                                .isPresent());
        return linksHaveDates && showUnit ? null : given;
    }

    public static long time(RowView rows, int row) {
        return rows.get(row, TIME);
    }

    public static long place(RowView rows, int row) {
        return rows.get(row, PLACE);
    }

    public static String account(RowView rows, int row) {
        return new String(rows.bytes(), rows.bytesOffset(row), rows.bytesLength(row), UTF_8);
    }

    private static Section.Reader readerOf(String tag, Layout layout, Columns columns, long startOfFile) {
        int account = columns.of(Role.SRC);
        TimeColumn time = new TimeColumn(columns, layout, LinkFile.Timing.REQUIRED, Duration.ZERO);
        TableWidth width = new TableWidth(columns.width(), layout, columns, Set.of(account));
        DeletedRows deleted = new DeletedRows(layout, columns, List.of());
        IdCells.checkSample(layout, layout.body(), columns, account, "");
        Set<Integer> used = new HashSet<>(columns.used());
        used.addAll(deleted.columns());
        ClearedAccounts cleared = new ClearedAccounts(tag, layout, columns);
        used.addAll(cleared.columns());
        String description = "account in " + columns.describe(account) + ", " + time.description;
        return new Section.Reader(description, used, Set.of(account), (row, out) -> {
            width.require(row);
            deleted.refuse(row);
            cleared.check(row);
            out.add(time.read(row), startOfFile + row.line());
            DoubtfulIds.checkAny(row, account, "", layout.options());
            out.appendBytes(row.bytes(), row.offset(account), row.length(account));
        });
    }
}
