package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.reader.RowReader;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import dev.windlass.files.export.ExportFolder;
import dev.windlass.files.export.ExportTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.ToLongFunction;

/**
 * Reads an export's sightings and accounts, sorted by the windows of the cluster that loads it. A cluster has already accepted its ids and
 * times, so none is guessed at or refused as doubtful.
 */
public record ExportedRows(ExportFolder folder, ExportFolder.Description export, Duration window) {
    /** An account's row has its time, and its id as the bytes. */
    public static final int ACCOUNT_WIDTH = FileLinks.WIDTH;

    private interface PartReader {
        void read(int part, Filling rows) throws IOException;
    }

    /** Gathers rows in a block, and sorts them in. */
    private static final class Filling {
        final SortedRows sorted;
        final Rows block = new Rows(FileLinks.WIDTH);
        long rowInFile;

        Filling(SortedRows sorted) {
            this.sorted = sorted;
        }

        void read(ExportFolder folder, ExportTable table, int part, ExportFolder.RowConsumer adder) throws IOException {
            rowInFile = 0;
            folder.read(table, part, row -> {
                rowInFile++;
                adder.accept(row);
                if (block.size() >= SortedRows.BLOCK_ROWS) {
                    flush();
                }
            });
            flush();
        }

        private void flush() {
            sorted.add(block);
            block.truncate(0);
        }
    }

    public static String account(Rows accounts, int row) {
        return new String(accounts.copyBytes(row), UTF_8);
    }

    /** Returns each link's first sighting, and its last if that differs. */
    public SortedRows links(Tally tally) throws IOException {
        return sorted((part, rows) -> {
            tally.startFile(folder.fileOf(ExportTable.LINKS, part).toString(), "row", /* isOneOfSeveral= */ true);
            long before = rows.sorted.size();
            rows.read(folder, ExportTable.LINKS, part, row -> {
                long first = row.getLong("time");
                long last = row.getLong("last_time");
                addLink(row, first, tally.startOfFile() + rows.rowInFile, rows.block);
                if (last != first) {
                    addLink(row, last, tally.startOfFile() + rows.rowInFile, rows.block);
                }
            });
            tally.count(rows.rowInFile, rows.sorted.size() - before);
        });
    }

    /** Returns the accounts without a link, all in the export's last millisecond. */
    public SortedRows loneAccounts() throws IOException {
        return accounts(ExportTable.ACCOUNTS, _ -> export.end() - 1);
    }

    /** Returns the full accounts, each at the time from which it is full. The export must have that table. */
    public SortedRows fullAccounts() throws IOException {
        return accounts(ExportTable.FULL, row -> row.getLong("time"));
    }

    /** Returns the rows of the table of retracted ids or of stamps, all at one time. Fields 1 and 2 have a row's key and hash. */
    public SortedRows digests(ExportTable table, long time) throws IOException {
        return export.tables().contains(table)
                ? sorted((part, rows) -> rows.read(
                        folder, table, part, row -> rows.block.add(time, row.getLong("key"), row.getLong("hash"))))
                : noAccounts();
    }

    public SortedRows noAccounts() throws IOException {
        return sorted((_, _) -> {});
    }

    private SortedRows accounts(ExportTable table, ToLongFunction<RowReader> time) throws IOException {
        return sorted((part, rows) -> rows.read(folder, table, part, row -> {
            byte[] id = row.getString("account").getBytes(UTF_8);
            rows.block.add(time.applyAsLong(row));
            rows.block.appendBytes(id, 0, id.length);
        }));
    }

    private SortedRows sorted(PartReader reader) throws IOException {
        SortedRows sorted = new SortedRows(FileLinks.WIDTH, window.toMillis(), SortedRows.RUN_BYTES);
        try {
            Filling rows = new Filling(sorted);
            for (int part = 0; part < export.parts(); part++) {
                reader.read(part, rows);
            }
            return sorted;
        } catch (IOException | RuntimeException e) {
            sorted.close();
            throw e;
        }
    }

    private static void addLink(RowReader row, long time, long place, Rows block) {
        byte[] from = row.getString("src").getBytes(UTF_8);
        byte[] to = row.getString("dst").getBytes(UTF_8);
        byte[] of = row.getString("kind").getBytes(UTF_8);
        byte[] all = ByteBuffer.allocate(from.length + to.length + of.length)
                .put(from)
                .put(to)
                .put(of)
                .array();
        LinkRows.add(block, all, 0, from.length, from.length, to.length, time, from.length + to.length, of.length);
        FileLinks.setPlace(block, block.size() - 1, place, /* isSrcVouchedFor= */ false, /* isDstVouchedFor= */ false);
    }
}
