package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import dev.windlass.files.export.ExportFolder;
import dev.windlass.files.export.ExportTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Reads an export's sightings as links. A cluster has already accepted its ids and times, so none is guessed at or refused as doubtful. */
public final class ExportedLinks {
    private final ExportFolder folder;
    private final SortedRows sorted;
    private final Tally tally;
    private final Rows block = new Rows(FileLinks.WIDTH);
    private long rowInFile;

    private ExportedLinks(ExportFolder folder, SortedRows sorted, Tally tally) {
        this.folder = folder;
        this.sorted = sorted;
        this.tally = tally;
    }

    /**
     * Returns each link's first sighting, and its last if that differs. An account without a link is linked to itself in the export's last
     * millisecond, which makes it exist.
     */
    public static SortedRows read(ExportFolder folder, ExportFolder.Description export, Duration window, Tally tally)
            throws IOException {
        SortedRows sorted = new SortedRows(FileLinks.WIDTH, window.toMillis(), SortedRows.RUN_BYTES);
        ExportedLinks links = new ExportedLinks(folder, sorted, tally);
        try {
            for (int part = 0; part < export.parts(); part++) {
                links.readFile(ExportTable.LINKS, part, row -> {
                    long first = row.getLong("time");
                    long last = row.getLong("last_time");
                    links.add(row.getString("src"), row.getString("dst"), row.getString("kind"), first);
                    if (last != first) {
                        links.add(row.getString("src"), row.getString("dst"), row.getString("kind"), last);
                    }
                });
                links.readFile(
                        ExportTable.ACCOUNTS,
                        part,
                        row -> links.add(row.getString("account"), row.getString("account"), "", export.end() - 1));
            }
            return sorted;
        } catch (IOException | RuntimeException e) {
            sorted.close();
            throw e;
        }
    }

    private void readFile(ExportTable table, int part, ExportFolder.RowConsumer consumer) throws IOException {
        tally.startFile(folder.fileOf(table, part).toString(), "row", /* isOneOfSeveral= */ true);
        long before = sorted.size();
        rowInFile = 0;
        folder.read(table, part, row -> {
            rowInFile++;
            consumer.accept(row);
            if (block.size() >= SortedRows.BLOCK_ROWS) {
                flush();
            }
        });
        flush();
        tally.count(rowInFile, sorted.size() - before);
    }

    private void flush() {
        sorted.add(block);
        block.truncate(0);
    }

    private void add(String src, String dst, String kind, long time) {
        byte[] from = src.getBytes(UTF_8);
        byte[] to = dst.getBytes(UTF_8);
        byte[] of = kind.getBytes(UTF_8);
        byte[] all = ByteBuffer.allocate(from.length + to.length + of.length)
                .put(from)
                .put(to)
                .put(of)
                .array();
        LinkRows.add(block, all, 0, from.length, from.length, to.length, time, from.length + to.length, of.length);
        FileLinks.setPlace(
                block,
                block.size() - 1,
                tally.startOfFile() + rowInFile,
                /* isSrcVouchedFor= */ false,
                /* isDstVouchedFor= */ false);
    }
}
