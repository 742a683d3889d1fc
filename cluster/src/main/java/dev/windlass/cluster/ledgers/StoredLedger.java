package dev.windlass.cluster.ledgers;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.windlass.cluster.DirectBuffers;
import io.netty.buffer.ByteBuf;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.Bookie.NoEntryException;
import org.apache.bookkeeper.bookie.BookieException.LedgerFencedException;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one ledger, which has a file to itself.
 *
 * <p>Sealing rests on one rule: <em>once {@link #fence} has returned, every entry that the writer can still have
 * confirmed can be read</em>. Both an append and the fence therefore take effect under this object's lock, and only the
 * sync comes later.
 */
final class StoredLedger {
    private final long id;
    private final RecordFile file;

    /** The index of the ledger's file. It is null until it is needed, and again once the store has reclaimed its memory. */
    private @Nullable LedgerScan scan;

    /** When a scan that has met an error may be repeated. Such repeats take no more than half of the time. */
    private long rescanFromNanos;

    /** Where this run's records begin, or -1 until the file has been scanned for the first. */
    private long runStart = -1;

    /**
     * The entries that this run of the process has stored. Sealing may rely on this copy alone to say that an entry was never
     * written, so that answer must not depend on the file.
     */
    private final RangeSet<Long> takenInRun = TreeRangeSet.create();

    private boolean fenced;
    private boolean mayBeFenced = true;
    private boolean withdrawn;

    StoredLedger(long id, RecordFile file) {
        this.id = id;
        this.file = file;
    }

    long id() {
        return id;
    }

    /** Adds an entry from the ledger's writer. */
    synchronized void append(ByteBuf entry) throws IOException, LedgerFencedException {
        if (mayBeFenced) {
            requireWhole(scan());
        }
        if (fenced || file.isDeleted()) {
            throw new LedgerFencedException();
        }
        restore(entry);
    }

    /** Adds an entry whether or not the ledger is fenced. If the ledger has just been deleted, it does nothing. */
    synchronized void restore(ByteBuf entry) throws IOException {
        if (withdrawn) {
            throw new IllegalStateException("This copy of ledger " + id + " is being freed");
        }
        if (file.isDeleted()) {
            return;
        }
        long position = appendRecord(entry);
        long entryId = Entries.entryIdOf(entry);
        takenInRun.add(Range.closedOpen(entryId, entryId + 1));
        if (scan != null) {
            scan.index().add(entryId, position, entry.readableBytes());
        }
    }

    /** Refuses the writer from now on. The result completes once that will outlast a crash. */
    synchronized CompletableFuture<Void> fence() throws IOException {
        prepareToAppend();
        if (!fenced) {
            appendRecord(Records.fencedNote());
            fenced = true;
        }
        return file.sync();
    }

    synchronized CompletableFuture<Void> sync() {
        return file.sync();
    }

    /** Syncs the ledger's file on the calling thread. It does not hold this object's lock, so reads go on meanwhile. */
    CompletableFuture<Void> syncHere() {
        return file.syncHere();
    }

    /**
     * Waits until all entries so far are durable, and notes that in the file. Returns the highest entry id that this run of the
     * process has written, or -1.
     */
    long checkpoint() throws IOException, InterruptedException {
        long highestId;
        ByteBuf note;
        CompletableFuture<Void> synced;
        synchronized (this) {
            highestId = highestIdOfRun();
            note = Records.syncedNote(highestId, runStart, file.end());
            synced = file.sync();
        }
        Futures.await(synced);
        synchronized (this) {
            if (!file.isDeleted()) {
                boolean wasReleased = !file.isOpen();
                appendRecord(note);
                if (wasReleased) {
                    file.close();
                }
            }
            return file.isDeleted() ? -1 : highestId;
        }
    }

    /** Returns the bytes that should be an entry, which the caller checks and releases. */
    synchronized ByteBuf read(long entryId) throws IOException {
        if (withdrawn) {
            throw new NoEntryException(id, entryId);
        }
        LedgerScan found = scan();
        if (!found.index().has(entryId)) {
            requireWhole(found);
            boolean hasLostItsEnd = entryId >= 0
                    && entryId <= highestIdOfRun()
                    && !found.index().has(highestIdOfRun());
            boolean hasLostIt = (hasLostItsEnd || takenInRun.contains(entryId)) && !file.isDeleted();
            throw hasLostIt || found.mayHaveLost(entryId)
                    ? new DamagedEntryException(id, entryId)
                    : new NoEntryException(id, entryId);
        }
        int length = found.index().lengthOf(entryId);
        ByteBuf entry = DirectBuffers.POOL.directBuffer(length);
        try {
            file.read(found.index().positionOf(entryId), length, entry);
            return entry.retain();
        } catch (EOFException | NoSuchFileException _) {
            throw file.isDeleted() ? new NoEntryException(id, entryId) : new DamagedEntryException(id, entryId);
        } finally {
            entry.release();
        }
    }

    /** Returns the highest id of an entry below the given one, or -1. */
    synchronized long lastEntryBefore(long entryId) throws IOException {
        return scan().index().lastBefore(entryId);
    }

    synchronized long highestIdOfRun() {
        return takenInRun.isEmpty() ? -1 : takenInRun.span().upperEndpoint() - 1;
    }

    long fileBytes() {
        return file.path().toFile().length();
    }

    synchronized long indexBytes() {
        return scan == null ? 0 : scan.index().bytes();
    }

    /** Frees the index and the file's descriptor, until they are needed again. */
    synchronized void release() throws IOException {
        scan = null;
        file.close();
    }

    /** Marks this copy as about to be freed. It then shows no entry and accepts none, so that nobody counts on it. */
    synchronized void setWithdrawn(boolean isWithdrawn) {
        withdrawn = isWithdrawn || file.isDeleted();
    }

    synchronized void delete() throws IOException {
        scan = null;
        file.delete();
    }

    private long appendRecord(ByteBuf body) throws IOException {
        prepareToAppend();
        return file.append(body);
    }

    private void prepareToAppend() throws IOException {
        if (file.isDeleted()) {
            throw new IOException("Ledger " + id + " has been deleted");
        }
        if (runStart < 0) {
            runStart = scan().end();
            file.continueAt(runStart);
        }
    }

    private LedgerScan scan() throws IOException {
        if (scan == null || (scan.error().isPresent() && System.nanoTime() - rescanFromNanos > 0)) {
            long startNanos = System.nanoTime();
            scan = LedgerScan.of(file.path());
            rescanFromNanos = 2 * System.nanoTime() - startNanos;
            fenced |= scan.isFenced();
            mayBeFenced &= scan.error().isPresent();
        }
        return scan;
    }

    private static void requireWhole(LedgerScan found) throws IOException {
        if (found.error().isPresent()) {
            throw new IOException(found.error().get());
        }
    }
}
