package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.files.folders.Parts;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Prefixes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Reads a file whose rows have accounts and a time, in any of the forms that a {@link LinkFile} may have. */
public final class LookupFile implements AutoCloseable {
    private static final int TIME = 0;
    private static final int LINE = 1;
    private static final int WIDTH = 2;

    private final SortedRows rows;

    /**
     * One row.
     *
     * @param line its line number in a text file, or its row number in Parquet. The numbers run on through all files of a folder.
     * @param accounts one for each column of accounts. Some may be empty, if the file was read with {@code takesEmptyIds}.
     */
    public record Entry(long line, List<String> accounts, long time) {}

    private LookupFile(SortedRows rows) {
        this.rows = rows;
    }

    /**
     * Reads the whole file. The tally gets every row that does not become an entry.
     *
     * @param named the names or numbers of the accounts' columns. Without any, the file must have just one.
     * @param prefix goes before the ids of each column that has no {@code --id-prefix}
     * @param takesEmptyIds whether a row with an empty id is an entry, and not invalid
     */
    public static LookupFile read(
            String file, FileOptions options, List<String> named, String prefix, boolean takesEmptyIds, Tally tally) {
        options.accounts = named;
        Selection selection = new Selection(options);
        Tables tables = new Tables(
                new Header(options, List.of()),
                WIDTH,
                tally,
                (_, layout) -> readerOf(layout, prefix, takesEmptyIds, selection, tally.linesBeforeFile()));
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
                .mapToObj(row -> new Entry(taken.get(row, LINE), idsIn(taken.copyBytes(row)), taken.get(row, TIME)))
                .toList();
    }

    /** Unpacks ids, each of which is preceded by one byte with its length. */
    private static List<String> idsIn(byte[] bytes) {
        List<String> ids = new ArrayList<>();
        for (int at = 0; at < bytes.length; at += 1 + Byte.toUnsignedInt(bytes[at])) {
            ids.add(new String(bytes, at + 1, Byte.toUnsignedInt(bytes[at]), UTF_8));
        }
        return ids;
    }

    @Override
    public void close() {
        rows.close();
    }

    private static Section.Reader readerOf(
            Layout layout, String prefix, boolean takesEmptyIds, Selection selection, long linesBefore) {
        Columns columns = Columns.ofAccountAndTime(layout);
        FileOptions options = layout.options();
        List<Integer> accounts = options.accounts.size() > 1 ? columns.ends() : List.of(columns.of(Role.SRC));
        Set<Integer> ids =
                accounts.stream().filter(column -> column != Columns.NONE).collect(toSet());
        List<String> prefixes = prefixesOf(accounts, prefix, options, columns);
        TimeColumn time = new TimeColumn(columns, layout, LinkFile.Timing.REQUIRED, Duration.ZERO);
        TableWidth width = new TableWidth(columns.width(), layout, columns, ids);
        Selection.OfFile selected = selection.of(layout, columns);
        Sample taken = selected.filter.sample();
        ids.forEach(
                column -> IdCells.checkSample(layout, taken, columns, column, prefixes.get(accounts.indexOf(column))));
        Set<Integer> used = new HashSet<>(columns.used());
        used.addAll(selected.filter.columns());
        String description = accounts.stream()
                .filter(ids::contains)
                .map(column -> "account in " + columns.describe(column) + ", ")
                .collect(joining("", "", time.description));
        return new Section.Reader(description, used, ids, (row, out) -> {
            width.require(row);
            if (!selected.takes(row)) {
                return;
            }
            out.add(time.read(row), linesBefore + row.line());
            for (int place = 0; place < accounts.size(); place++) {
                String id = row.text(accounts.get(place));
                id = options.missingIds.contains(id) ? "" : id;
                byte[] utf8 = id.isEmpty() && takesEmptyIds
                        ? new byte[0]
                        : checked(id, prefixes.get(place), row, accounts.get(place), options);
                out.appendBytes(new byte[] {(byte) utf8.length}, 0, 1);
                out.appendBytes(utf8, 0, utf8.length);
            }
        });
    }

    private static byte[] checked(String id, String prefix, Row row, int column, FileOptions options) {
        var _ = AccountId.parse(id);
        DoubtfulIds.checkAny(row, column, prefix, options);
        return AccountId.parse(prefix + id).toString().getBytes(UTF_8);
    }

    private static List<String> prefixesOf(List<Integer> accounts, String usual, FileOptions options, Columns columns) {
        Map<Integer, String> stated = new HashMap<>();
        options.idPrefixes.forEach((name, prefix) -> {
            int column = columns.findOptional("--id-prefix", name);
            // One file of a table may lack the column. The option must then name it exactly as --account does.
            if (column == Columns.NONE ? !options.accounts.contains(name) : !accounts.contains(column)) {
                throw new CommandFailure("--id-prefix " + Excerpts.quote(name) + " names no column of accounts");
            }
            stated.put(column, CommandFailure.onBadInput(() -> Prefixes.requireOne("--id-prefix", prefix)));
        });
        if (!usual.isEmpty() && !stated.isEmpty() && accounts.size() == 1) {
            throw new CommandFailure("--prefix and --id-prefix are for the same column. Give one");
        }
        return accounts.stream()
                .map(column -> stated.getOrDefault(column, usual))
                .toList();
    }
}
