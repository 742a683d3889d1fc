package dev.windlass.cluster.ledgers;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
 * A bookie's entry logs, which keep one law: <em>a log is not deleted while the index places an entry of a live ledger in
 * it</em>.
 *
 * <p>BookKeeper deletes a log once a scan has ended, however little that found, or once the list of ledgers at the log's
 * end, which has no checksum, names none that is live. Here the index decides what is moved and when a log may go. An
 * entry that cannot be moved is reported for repair, and holds its log until it can be read or has been fetched again.
 */
final class CheckedEntryLogs implements EntryLogger {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedEntryLogs.class);

    private final EntryLogger logs;
    private final Path directory;
    private final CheckedStorage storage;
    private final Consumer<ReadFault> onFault;

    /** What was left in each log whose deletion has begun, when it was last looked at. Only the collector uses these two. */
    private final Map<Long, List<Stored>> remainders = new HashMap<>();

    private final Set<Long> reportedLogs = new HashSet<>();

    /** A location is a log's id in the upper half, and an offset in the lower. */
    private record Stored(long ledgerId, long entryId, long location) {}

    CheckedEntryLogs(EntryLogger logs, Path directory, CheckedStorage storage, Consumer<ReadFault> onFault) {
        this.logs = logs;
        this.directory = directory;
        this.storage = storage;
        this.onFault = onFault;
    }

    /** Offers the entries that are still needed and can be read. Only compaction calls it, to move them. */
    @Override
    public void scanEntryLog(long logId, EntryLogScanner scanner) throws IOException {
        for (Stored stored : remainderOf(logId)) {
            ByteBuf entry = tryToRead(stored).orElse(null);
            if (entry != null) {
                try {
                    scanner.process(stored.ledgerId(), offsetOf(stored.location()) - Integer.BYTES, entry);
                } finally {
                    entry.release();
                }
            }
        }
    }

    /** The collector tries again in its next round if this returns false. */
    @Override
    public boolean removeEntryLog(long logId) {
        List<Stored> remainder;
        try {
            remainder = remainderOf(logId);
        } catch (IOException e) {
            LOG.warn(
                    "{} is kept, because the index cannot be read: {}",
                    fileOf(logId).path(),
                    e.toString());
            return false;
        }
        if (remainder.isEmpty()) {
            remainders.remove(logId);
            reportedLogs.remove(logId);
            return logs.removeEntryLog(logId);
        }
        if (reportedLogs.add(logId)) {
            LOG.warn(
                    "{} is kept for {} entries that could not be moved",
                    fileOf(logId).path(),
                    remainder.size());
            remainder.forEach(stored ->
                    onFault.accept(new ReadFault(stored.ledgerId(), stored.entryId(), false, "It cannot be moved")));
        }
        return false;
    }

    /** A closed log lists its ledgers, and any other is scanned for them. This only decides when a log's deletion begins. */
    @Override
    public EntryLogMetadata getEntryLogMetadata(long logId, AbstractLogCompactor.@Nullable Throttler throttler)
            throws IOException {
        EntryLogFile file = fileOf(logId);
        EntryLogMetadata found =
                file.recordedEnd().isPresent() ? logs.getEntryLogMetadata(logId, throttler) : tally(logId, file);
        // A log that seems to hold nothing would never be compacted.
        remainders.getOrDefault(logId, List.of()).forEach(stored -> found.addLedgerSize(stored.ledgerId(), 1));
        return found;
    }

    /** Throws a {@link DamagedEntryException} only if the file, read a second time, shows damage. */
    @Override
    public ByteBuf readEntry(long ledgerId, long entryId, long location) throws IOException {
        try {
            return logs.readEntry(ledgerId, entryId, location);
        } catch (IOException | RuntimeException e) {
            LOG.debug("Entry {} of ledger {} is read again", entryId, ledgerId, e);
        }
        return fileOf(logOf(location))
                .entryAt(offsetOf(location))
                .filter(entry -> Entries.ledgerIdOf(entry) == ledgerId && Entries.entryIdOf(entry) == entryId)
                .orElseThrow(() -> new DamagedEntryException(ledgerId, entryId));
    }

    private static EntryLogMetadata tally(long logId, EntryLogFile file) throws IOException {
        EntryLogMetadata found = new EntryLogMetadata(logId);
        file.scan((entry, _) -> found.addLedgerSize(Entries.ledgerIdOf(entry), Integer.BYTES + entry.readableBytes()));
        // What the scan left out must count as garbage, or the log would never seem worth compacting.
        long restBytes = Files.size(file.path()) - EntryLogFile.HEADER_BYTES - found.getTotalSize();
        found.addLedgerSize(Entries.NO_LEDGER_ID, Math.max(0, restBytes));
        return found;
    }

    private Optional<ByteBuf> tryToRead(Stored stored) {
        try {
            ByteBuf entry = readEntry(stored.ledgerId(), stored.entryId(), stored.location());
            if (Entries.isIntact(entry)) {
                return Optional.of(entry);
            }
            entry.release();
        } catch (IOException e) {
            LOG.debug("{} cannot be read", stored, e);
        }
        return Optional.empty();
    }

    /** Nothing is added to a log that the collector may touch, so its remainder only shrinks. */
    private List<Stored> remainderOf(long logId) throws IOException {
        List<Stored> earlier = remainders.get(logId);
        List<Stored> remainder = neededAmong(earlier != null ? earlier : candidatesIn(logId));
        remainders.put(logId, remainder);
        return remainder;
    }

    /** A closed and sound log names its own entries, which is far quicker than searching the whole index for them. */
    private List<Stored> candidatesIn(long logId) throws IOException {
        storage.awaitRunningFlush();
        List<Stored> found = new ArrayList<>();
        try {
            if (fileOf(logId)
                    .scan((entry, offset) -> found.add(new Stored(
                            Entries.ledgerIdOf(entry), Entries.entryIdOf(entry), logId << Integer.SIZE | offset)))) {
                return found;
            }
        } catch (IOException e) {
            LOG.debug("Log {} cannot be scanned", logId, e);
        }
        return searchIndexFor(logId);
    }

    private List<Stored> searchIndexFor(long logId) throws IOException {
        List<Stored> found = new ArrayList<>();
        for (long ledgerId : storage.ledgerIds()) {
            for (long entryId = 0, lastId = lastEntryId(ledgerId); entryId <= lastId; entryId++) {
                long location = storage.getLocation(ledgerId, entryId);
                if (location != 0 && logOf(location) == logId) {
                    found.add(new Stored(ledgerId, entryId, location));
                }
            }
        }
        return found;
    }

    private List<Stored> neededAmong(List<Stored> candidates) throws IOException {
        Set<Long> live = new HashSet<>();
        storage.ledgerIds().forEach(live::add);
        live.remove(Entries.PROBE_LEDGER_ID);
        List<Stored> needed = new ArrayList<>();
        for (Stored stored : candidates) {
            if (live.contains(stored.ledgerId())
                    && storage.getLocation(stored.ledgerId(), stored.entryId()) == stored.location()) {
                needed.add(stored);
            }
        }
        return needed;
    }

    private long lastEntryId(long ledgerId) throws IOException {
        try {
            return storage.getLastEntryInLedger(ledgerId);
        } catch (Bookie.NoEntryException _) {
            return -1;
        }
    }

    private EntryLogFile fileOf(long logId) {
        return new EntryLogFile(directory.resolve(Long.toHexString(logId) + LOG_FILE_SUFFIX));
    }

    private static long logOf(long location) {
        return location >>> Integer.SIZE;
    }

    private static long offsetOf(long location) {
        return Integer.toUnsignedLong((int) location);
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
}
