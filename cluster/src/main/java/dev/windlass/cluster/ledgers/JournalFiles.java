package dev.windlass.cluster.ledgers;

import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;
import org.apache.bookkeeper.conf.ServerConfiguration;

/**
 * Walks a bookie's journal ahead of its replay, which allocates on the heap whatever length it finds there.
 *
 * <p>A file is a header and then records, each a length and that many bytes. A length of 0 ends it.
 */
final class JournalFiles {
    private static final int HEADER_BYTES = 512;

    /** The letters BKLG, and the format's version. */
    private static final long HEADER_START = 0x424b4c47_00000006L;

    /** Stands before the length of a record that is only padding. */
    private static final int PADDING = -0x100;

    /** A record starts with a ledger's id and an entry's. With these entry ids, another length comes next. */
    private static final long LEDGER_KEY_ID = BookieImpl.METAENTRY_ID_LEDGER_KEY;

    private static final long EXPLICIT_LAC_ID = -0x8000;

    private JournalFiles() {}

    /** Fails if a length that the replay would meet is one that no record can have. */
    static void requirePlausible(ServerConfiguration settings, Path markFile) throws IOException {
        LogMark mark = new LogMark();
        byte[] stored = Files.readAllBytes(markFile);
        if (stored.length >= 2 * Long.BYTES) {
            mark.readLogMark(ByteBuffer.wrap(stored));
        }
        File directory = BookieImpl.getCurrentDirectory(settings.getJournalDirs()[0]);
        for (long id : Journal.listJournalIds(directory, each -> each >= mark.getLogFileId())) {
            long start = id == mark.getLogFileId() ? mark.getLogFileOffset() : 0;
            walk(new File(directory, Long.toHexString(id) + ".txn"), start, settings.getNettyMaxFrameSizeBytes());
        }
    }

    private static void walk(File path, long start, int maxRecordBytes) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path, "r")) {
            byte[] first = new byte[Long.BYTES];
            file.readFully(first, 0, (int) Math.min(first.length, file.length()));
            long header = ByteBuffer.wrap(first).getLong();
            if (header == 0 && start <= 0) {
                // A crash came before the header was synced.
                return;
            }
            // Any other header would be replayed as the first length of an older format.
            require(header == HEADER_START, path, 0);
            for (long position = start > 0 ? start : HEADER_BYTES; ; ) {
                file.seek(position);
                int length = file.readInt();
                if (length == 0) {
                    return;
                }
                boolean padding = length == PADDING;
                length = padding ? file.readInt() : length;
                require(length >= 0 && length <= maxRecordBytes, path, position);
                long next = file.getFilePointer() + length;
                if (!padding) {
                    file.readLong();
                    long entryId = file.readLong();
                    boolean nested = entryId == LEDGER_KEY_ID || entryId == EXPLICIT_LAC_ID;
                    require(!nested || Integer.compareUnsigned(file.readInt(), length) < 0, path, position);
                }
                position = next;
            }
        } catch (EOFException _) {
            // The replay ends here too. Whether entries are missing is for other copies or the catalog to say.
        }
    }

    private static void require(boolean plausible, File path, long position) throws IOException {
        if (!plausible) {
            throw new IOException("The journal " + path + " is damaged at byte " + position);
        }
    }
}
