package dev.windlass.cluster.ledgers;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.OptionalLong;
import org.apache.bookkeeper.bookie.AbstractLogCompactor;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.EntryLogMetadata;
import org.apache.bookkeeper.bookie.storage.CompactionEntryLog;
import org.apache.bookkeeper.bookie.storage.EntryLogScanner;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie's entry logs, with a scan that compaction can rely on.
 *
 * <p>Compaction copies whatever a scan finds, points the index at the copies, and deletes the log. BookKeeper's own scan
 * would find the damaged bytes that a repair has left behind, and lose its way at a damaged length. So a log that is not
 * sound from end to end is read through the index instead.
 */
final class CheckedEntryLogs implements EntryLogger {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedEntryLogs.class);
    private static final int HEADER_BYTES = 1_024;

    /** Where the header says where the entries end. It holds 0 if the log was never closed. */
    private static final int END_FIELD_OFFSET = 8;

    private final EntryLogger logs;
    private final Path directory;
    private final CheckedStorage storage;

    CheckedEntryLogs(EntryLogger logs, Path directory, CheckedStorage storage) {
        this.logs = logs;
        this.directory = directory;
        this.storage = storage;
    }

    @Override
    public void scanEntryLog(long logId, EntryLogScanner scanner) throws IOException {
        if (isSound(logId)) {
            logs.scanEntryLog(logId, scanner);
            return;
        }
        LOG.info("{} is damaged or unfinished, so only its intact entries are kept", fileOf(logId));
        for (long ledgerId : storage.ledgerIds()) {
            for (long entryId = 0, lastId = lastEntryId(ledgerId); entryId <= lastId; entryId++) {
                long location = storage.getLocation(ledgerId, entryId);
                if (location != 0 && location >>> Integer.SIZE == logId) {
                    offerIfIntact(ledgerId, entryId, location, scanner);
                }
            }
        }
    }

    /** A closed log lists its ledgers. Any other is scanned for them, and is deleted if none is found. */
    @Override
    public EntryLogMetadata getEntryLogMetadata(long logId, AbstractLogCompactor.@Nullable Throttler throttler)
            throws IOException {
        if (recordedEnd(logId).isPresent()) {
            return logs.getEntryLogMetadata(logId, throttler);
        }
        EntryLogMetadata found = new EntryLogMetadata(logId);
        scanEntryLog(logId, forEach((ledgerId, _, entry) -> found.addLedgerSize(ledgerId, bytesInLog(entry))));
        // What the scan left out is garbage, and must count as such, or the log would never seem worth compacting.
        found.addLedgerSize(
                Entries.NO_LEDGER_ID, Math.max(0, Files.size(fileOf(logId)) - HEADER_BYTES - found.getTotalSize()));
        return found;
    }

    private boolean isSound(long logId) {
        long[] intactUntil = {HEADER_BYTES};
        try {
            logs.scanEntryLog(logId, forEach((_, offset, entry) -> {
                if (offset == intactUntil[0] && Entries.isIntact(entry)) {
                    intactUntil[0] += bytesInLog(entry);
                }
            }));
            return intactUntil[0] == recordedEnd(logId).orElse(Files.size(fileOf(logId)));
        } catch (IOException | RuntimeException _) {
            return false;
        }
    }

    /** An entry that is left out is gone with its log, and is fetched again like any other that is unreadable. */
    private void offerIfIntact(long ledgerId, long entryId, long location, EntryLogScanner scanner) throws IOException {
        ByteBuf entry;
        try {
            entry = logs.readEntry(ledgerId, entryId, location);
        } catch (IOException | RuntimeException _) {
            return;
        }
        try {
            if (Entries.isIntact(entry)) {
                // A location points behind the entry's length, and a scan's offset before it.
                scanner.process(ledgerId, (int) location - Integer.BYTES, entry);
            }
        } finally {
            entry.release();
        }
    }

    private long lastEntryId(long ledgerId) throws IOException {
        try {
            return storage.getLastEntryInLedger(ledgerId);
        } catch (Bookie.NoEntryException _) {
            return -1;
        }
    }

    private OptionalLong recordedEnd(long logId) throws IOException {
        try (InputStream file = Files.newInputStream(fileOf(logId))) {
            byte[] header = Arrays.copyOf(file.readNBytes(HEADER_BYTES), HEADER_BYTES);
            long end = ByteBuffer.wrap(header).getLong(END_FIELD_OFFSET);
            return end == 0 ? OptionalLong.empty() : OptionalLong.of(end);
        }
    }

    private static int bytesInLog(ByteBuf entry) {
        return Integer.BYTES + entry.readableBytes();
    }

    private interface Visitor {
        void visit(long ledgerId, long offset, ByteBuf entry);
    }

    private static EntryLogScanner forEach(Visitor visitor) {
        return new EntryLogScanner() {
            @Override
            public boolean accept(long ledgerId) {
                return true;
            }

            @Override
            public void process(long ledgerId, long offset, ByteBuf entry) {
                visitor.visit(ledgerId, offset, entry);
            }
        };
    }

    private Path fileOf(long logId) {
        return directory.resolve(Long.toHexString(logId) + LOG_FILE_SUFFIX);
    }

    @Override
    public long addEntry(long ledgerId, ByteBuf entry) throws IOException {
        return logs.addEntry(ledgerId, entry);
    }

    @Override
    public ByteBuf readEntry(long location) throws IOException {
        return logs.readEntry(location);
    }

    @Override
    public ByteBuf readEntry(long ledgerId, long entryId, long location) throws IOException {
        return logs.readEntry(ledgerId, entryId, location);
    }

    @Override
    public void flush() throws IOException {
        logs.flush();
    }

    @Override
    public void close() throws IOException {
        logs.close();
    }

    @Override
    public CompactionEntryLog newCompactionLog(long logId) throws IOException {
        return logs.newCompactionLog(logId);
    }

    @Override
    public Collection<CompactionEntryLog> incompleteCompactionLogs() {
        return logs.incompleteCompactionLogs();
    }

    @Override
    public Collection<Long> getFlushedLogIds() {
        return logs.getFlushedLogIds();
    }

    @Override
    public boolean logExists(long logId) {
        return logs.logExists(logId);
    }

    @Override
    public boolean removeEntryLog(long logId) {
        return logs.removeEntryLog(logId);
    }
}
