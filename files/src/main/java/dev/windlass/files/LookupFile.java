package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.files.folders.Parts;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a file of accounts, each with a time, in any of the forms that a {@link LinkFile} may have. */
public final class LookupFile implements AutoCloseable {
    private static final int TIME = 0;
    private static final int LINE = 1;
    private static final int WIDTH = 2;

    private final SortedRows rows;

    /** {@code line} is that of a text, or the number of a row of Parquet. The files of a folder are counted through. */
    public record Entry(long line, String account, long time) {}

    private LookupFile(SortedRows rows) {
        this.rows = rows;
    }

    /**
     * Reads the whole file. The tally gets every row that does not become an entry.
     *
     * @param column the name or number of the accounts' column, if the user has given it
     * @param prefix goes before each id
     */
    public static LookupFile read(
            String file, FileOptions options, @Nullable String column, String prefix, Tally tally) {
        options.src = column;
        Selection selection = new Selection(options);
        Tables tables = new Tables(
                new Header(options, List.of()),
                WIDTH,
                tally,
                (_, layout) -> readerOf(layout, prefix, selection, tally.rowsRead()));
        return new LookupFile(tables.inOrder(Parts.of(List.of(file), tally::say), () -> selection.finish(tally)));
    }

    public long size() {
        return rows.size();
    }

    /** Returns the next entries in the order of their lines, or none at the end. */
    public List<Entry> next(int most) {
        Rows taken = new Rows(WIDTH);
        if (rows.hasNext()) {
            rows.take(taken, most);
        }
        return IntStream.range(0, taken.size())
                .mapToObj(row ->
                        new Entry(taken.get(row, LINE), new String(taken.copyBytes(row), UTF_8), taken.get(row, TIME)))
                .toList();
    }

    @Override
    public void close() {
        rows.close();
    }

    private static Section.Reader readerOf(Layout layout, String prefix, Selection selection, long rowsBefore) {
        Columns columns = Columns.ofAccountAndTime(layout);
        int account = columns.of(Role.SRC);
        TimeColumn time = new TimeColumn(columns, layout, LinkFile.Timing.REQUIRED, Duration.ZERO);
        TableWidth width = new TableWidth(columns.width(), layout, columns, Set.of(account));
        String description = "account in " + columns.describe(account) + ", " + time.description;
        Selection.OfFile selected = selection.of(layout, columns);
        IdCells.checkSample(layout, selected.filter.sample(), columns, account);
        Set<Integer> used = new HashSet<>(columns.used());
        used.addAll(selected.filter.columns());
        return new Section.Reader(description, used, Set.of(account), (row, out) -> {
            width.require(row);
            if (!selected.takes(row)) {
                return;
            }
            long millis = time.read(row);
            if (!AccountId.parse(row.text(account)).isInteger()) {
                row.requireDecoded(account);
                DoubtfulIds.check(row, account, layout.options());
            }
            byte[] id = AccountId.parse(prefix + row.text(account)).toString().getBytes(UTF_8);
            out.add(millis, rowsBefore + row.line());
            out.appendBytes(id, 0, id.length);
        });
    }
}
