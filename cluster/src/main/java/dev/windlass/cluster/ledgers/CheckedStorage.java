package dev.windlass.cluster.ledgers;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.StatsLogger;
import org.jspecify.annotations.Nullable;

/** BookKeeper's storage, made to distrust its journal after a crash, its entry logs when it compacts them, and itself after a failed write. */
final class CheckedStorage extends DbLedgerStorage {
    private final Consumer<ReadFault> onFault;
    private volatile boolean replayingJournal = true;
    private volatile boolean closing;
    private volatile @Nullable IOException flushFailure;

    CheckedStorage(Consumer<ReadFault> onFault) {
        this.onFault = onFault;
    }

    /** Returns why this storage must be opened again before it can be trusted, if it must. */
    Optional<IOException> failure() {
        return Optional.ofNullable(flushFailure);
    }

    Iterable<Long> ledgerIds() throws IOException {
        return getLedgerStorageList().getFirst().getActiveLedgersInRange(0, Long.MAX_VALUE);
    }

    /** A flush writes entries to a log before it indexes them. BookKeeper waits for it before any change of locations. */
    void awaitRunningFlush() throws IOException {
        getLedgerStorageList().getFirst().updateEntriesLocations(List.of());
    }

    @Override
    public void start() {
        replayingJournal = false;
        super.start();
    }

    /**
     * The journal has no checksums and is sized in advance, so an entry that a crash cut short is replayed padded with
     * zeros. It was never confirmed. If two bookies kept it, nobody could read it or deny it, and so seal its ledger.
     */
    @Override
    public long addEntry(ByteBuf entry) throws IOException, BookieException {
        return replayingJournal && !Entries.isIntact(entry) ? Entries.entryIdOf(entry) : super.addEntry(entry);
    }

    /** May be called twice, since a bookie shuts its storage down only if it had started. */
    @Override
    public synchronized void shutdown() {
        if (!closing && getLedgerStorageList() != null) {
            closing = true;
            try {
                super.shutdown();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }

    @Override
    protected SingleDirectoryDbLedgerStorage newSingleDirectoryDbLedgerStorage(
            ServerConfiguration settings,
            LedgerManager ledgers,
            LedgerDirsManager entryDirectories,
            LedgerDirsManager indexDirectories,
            EntryLogger entryLogger,
            StatsLogger stats,
            long writeCacheBytes,
            long readCacheBytes,
            int readAheadEntries,
            long readAheadBytes)
            throws IOException {
        return new SingleDirectoryDbLedgerStorage(
                settings,
                ledgers,
                entryDirectories,
                indexDirectories,
                new CheckedEntryLogs(
                        entryLogger,
                        entryDirectories.getAllLedgerDirs().getFirst().toPath(),
                        this,
                        onFault),
                stats,
                allocator,
                writeCacheBytes,
                readCacheBytes,
                readAheadEntries,
                readAheadBytes) {
            // A later flush that succeeded would let the journal drop the entries of the one that failed.
            @Override
            public synchronized void checkpoint(Checkpoint checkpoint) throws IOException {
                if (flushFailure != null) {
                    throw new IOException("An earlier flush failed", flushFailure);
                }
                try {
                    super.checkpoint(checkpoint);
                } catch (IOException e) {
                    flushFailure = e;
                    throw e;
                }
            }

            // Shutting down stops at a failed flush, which would leave the index locked. The journal has the entries.
            @Override
            public void flush() throws IOException {
                try {
                    super.flush();
                } catch (IOException e) {
                    if (!closing) {
                        throw e;
                    }
                }
            }
        };
    }
}
