package dev.windlass.cluster.ledgers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import dev.windlass.cluster.disk.DurableFiles;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.bookkeeper.bookie.Bookie.NoEntryException;
import org.apache.bookkeeper.bookie.Bookie.NoLedgerException;
import org.apache.bookkeeper.bookie.BookieException.LedgerFencedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie's entries, in one file for each ledger. An entry stays where it was first written, and its space is freed with its
 * ledger's file, so there is no compaction and no stored index.
 */
final class LedgerStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerStore.class);
    private static final String SUFFIX = ".ledger";
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,19})" + Pattern.quote(SUFFIX));

    /**
     * Entries from this size on are synced in their ledger's own file. A smaller one costs less to write a second time, to the
     * journal, than to sync by itself.
     */
    static final int MIN_DIRECT_BYTES = 32 << 10;

    private static final int INDEX_BYTES = 8 << 20;
    static final int MAX_OPEN_FILES = 512;

    private final Path directory;
    private final Syncer syncer;
    private final KnownEnds ends;
    private final StoreJournal journal;
    private final LongAdder additions = new LongAdder();
    private final Map<Long, StoredLedger> ledgers = new ConcurrentHashMap<>();

    /** The ledgers that may have an open file and an index, each with its share of the room for those. */
    private final Cache<StoredLedger, Integer> inUse = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(INDEX_BYTES)
            .<StoredLedger, Integer>weigher((_, share) -> share)
            .removalListener(LedgerStore::releaseIfEvicted)
            .build();

    private final Map<Long, Refusals> refusals = new ConcurrentHashMap<>();

    private record Refusals(long firstNanos, long lastNanos) {}

    /** Creates a store. Call {@link #recover} next, and close the store even if that fails. */
    LedgerStore(Path directory, Syncer.Device device) throws IOException {
        DurableFiles.createDirectories(directory);
        this.directory = directory;
        this.syncer = new Syncer(device);
        this.ends = new KnownEnds(directory, syncer);
        this.journal = new StoreJournal(directory, syncer, ends);
    }

    static boolean mayHoldEntries(String fileName) {
        return fileName.endsWith(SUFFIX) || fileName.endsWith(StoreJournal.SUFFIX);
    }

    /** Returns the ledgers that have a file in a store. */
    static Set<Long> ledgersIn(Path directory) throws IOException {
        return DurableFiles.list(directory).stream()
                .map(file -> FILE_NAME.matcher(file.getFileName().toString()))
                .filter(Matcher::matches)
                .map(name -> Long.parseUnsignedLong(name.group(1)))
                .collect(Collectors.toSet());
    }

    void recover() throws IOException, InterruptedException {
        for (long ledgerId : ledgersIn(directory)) {
            var _ = ledger(ledgerId);
        }
        ends.load();
        journal.replayInto(this);
    }

    /** Returns a ledger, which gets its file with its first record. After a deletion, this is another object. */
    StoredLedger ledger(long ledgerId) {
        return ledgers.computeIfAbsent(
                ledgerId,
                _ -> new StoredLedger(ledgerId, new RecordFile(directory.resolve(ledgerId + SUFFIX), syncer)));
    }

    Set<Long> ledgerIds() {
        return Set.copyOf(ledgers.keySet());
    }

    /** Adds an entry from a ledger's writer, and completes once it is durable. {@code afterBurst} runs a task once the entries that have come with it are added too. */
    CompletableFuture<Void> append(StoredLedger ledger, ByteBuf entry, Executor afterBurst)
            throws IOException, LedgerFencedException {
        ledger.append(entry);
        return makeDurable(ledger, entry, afterBurst);
    }

    /** Adds an entry even if its ledger is fenced, and completes once it is durable. */
    CompletableFuture<Void> restore(ByteBuf entry) throws IOException {
        StoredLedger ledger = ledger(Entries.ledgerIdOf(entry));
        try {
            ledger.restore(entry);
        } catch (IOException e) {
            long now = System.nanoTime();
            refusals.merge(
                    ledger.id(), new Refusals(now, now), (earlier, _) -> new Refusals(earlier.firstNanos(), now));
            throw e;
        }
        refusals.remove(ledger.id());
        return makeDurable(ledger, entry, StoreJournal.AT_ONCE);
    }

    /** Stores a batch of {@link Receipts}, and completes once they are durable. It throws if one of their ledgers is being sealed. */
    CompletableFuture<Void> takeReceipts(ByteBuf entry, Executor afterBurst) throws LedgerFencedException {
        if (!ends.take(Entries.dataOf(entry))) {
            throw new LedgerFencedException();
        }
        return journal.append(entry, afterBurst);
    }

    KnownEnds ends() {
        return ends;
    }

    /**
     * Tells whether an entry that this store lacks was lost with the end of its ledger: the ledger is known to reach further than
     * this copy does.
     */
    boolean hasLostEnd(long ledgerId, long entryId) throws IOException {
        long known = ends.lastEntryOf(ledgerId);
        return entryId >= 0
                && entryId <= known
                && (!ledgers.containsKey(ledgerId) || lastEntryBefore(ledgerId, known + 1) < known);
    }

    /** Tells whether every try to {@link #restore} an entry of some ledger has failed for so long. */
    boolean refusesRestoresFor(Duration span) {
        return refusals.values().stream().anyMatch(tries -> tries.lastNanos() - tries.firstNanos() >= span.toNanos());
    }

    /** Like {@link #restore}, but the entry is durable only after the next {@link #checkpoint}. */
    void load(ByteBuf entry) throws IOException {
        if (Entries.holdsReceipts(entry)) {
            var _ = ends.take(Entries.dataOf(entry));
            return;
        }
        StoredLedger ledger = ledger(Entries.ledgerIdOf(entry));
        ledger.restore(entry);
        noteUse(ledger);
        journal.noteChange(ledger);
    }

    CompletableFuture<Void> fence(long ledgerId) throws IOException {
        StoredLedger ledger = ledger(ledgerId);
        CompletableFuture<Void> durable = ledger.fence();
        noteUse(ledger);
        return durable;
    }

    /**
     * Returns an entry that matches its checksum, which the caller releases.
     *
     * @throws NoEntryException if it was never stored, and likewise a {@link NoLedgerException}
     * @throws DamagedEntryException if its bytes are wrong or gone
     * @throws IOException if the disk fails the read, which may pass
     */
    ByteBuf read(long ledgerId, long entryId) throws IOException {
        StoredLedger ledger = existing(ledgerId);
        ByteBuf entry;
        try {
            entry = ledger.read(entryId);
        } finally {
            noteUse(ledger);
        }
        if (!Entries.isIntact(entry) || Entries.ledgerIdOf(entry) != ledgerId || Entries.entryIdOf(entry) != entryId) {
            entry.release();
            throw new DamagedEntryException(ledgerId, entryId);
        }
        return entry;
    }

    /** Returns the highest id of a ledger's entries below the given one, or -1. */
    long lastEntryBefore(long ledgerId, long entryId) throws IOException {
        StoredLedger ledger = existing(ledgerId);
        long found = ledger.lastEntryBefore(entryId);
        noteUse(ledger);
        return found;
    }

    /** Returns the highest id of an entry that a ledger has been given since the store was opened, or -1. */
    long highestIdOfRun(long ledgerId) {
        StoredLedger ledger = ledgers.get(ledgerId);
        return ledger == null ? -1 : ledger.highestIdOfRun();
    }

    /** Closes a ledger's file and forgets its index, until they are needed again. */
    void release(long ledgerId) {
        StoredLedger ledger = ledgers.get(ledgerId);
        if (ledger != null) {
            release(ledger);
        }
    }

    long bytesOf(long ledgerId) {
        StoredLedger ledger = ledgers.get(ledgerId);
        return ledger == null ? 0 : ledger.fileBytes();
    }

    void delete(long ledgerId) throws IOException {
        StoredLedger ledger = ledger(ledgerId);
        refusals.remove(ledgerId);
        ledger.delete();
        ends.forget(ledgerId);
        ledgers.remove(ledgerId, ledger);
        inUse.invalidate(ledger);
    }

    /** Returns a number that grows with every entry that is added. */
    long additions() {
        return additions.sum();
    }

    long journalBytes() {
        return journal.bytes();
    }

    /** Syncs the ledgers that have changed, and empties the journal. One thread calls it at a time. */
    void checkpoint() throws IOException, InterruptedException {
        journal.checkpoint();
    }

    /** Fails if the store must be opened again before it can take entries. */
    void requireHealthy() throws IOException {
        syncer.requireHealthy();
    }

    /** Closes the files without a last sync, as a crash would. */
    @Override
    public void close() {
        syncer.close();
        ledgers.values().forEach(LedgerStore::release);
        try {
            journal.close();
        } catch (IOException e) {
            LOG.warn("The journal could not be closed: {}", e.getMessage());
        }
    }

    private CompletableFuture<Void> makeDurable(StoredLedger ledger, ByteBuf entry, Executor afterBurst) {
        noteUse(ledger);
        if (ledger.id() != Entries.PROBE_LEDGER_ID) {
            additions.increment();
        }
        // The more syncs are pending, the more entries go through the journal. So a slow disk gets fewer syncs, and one
        // that keeps up fewer bytes.
        if (entry.readableBytes() < MIN_DIRECT_BYTES * (1L + syncer.pending())) {
            return journal.append(ledger, entry, afterBurst);
        }
        journal.noteChange(ledger);
        return ledger.sync();
    }

    private StoredLedger existing(long ledgerId) throws NoLedgerException {
        StoredLedger ledger = ledgers.get(ledgerId);
        if (ledger == null) {
            throw new NoLedgerException(ledgerId);
        }
        return ledger;
    }

    /**
     * Marks a ledger as recently used, which may evict and so lock another, so the caller must hold no lock. A huge index counts as
     * less than its size, or it would be evicted at once.
     */
    private void noteUse(StoredLedger ledger) {
        Integer share = Math.clamp(ledger.indexBytes(), INDEX_BYTES / MAX_OPEN_FILES, INDEX_BYTES / 4);
        if (!share.equals(inUse.getIfPresent(ledger))) {
            inUse.put(ledger, share);
        }
    }

    private static void releaseIfEvicted(RemovalNotification<StoredLedger, Integer> removal) {
        if (removal.wasEvicted()) {
            release(Objects.requireNonNull(removal.getKey()));
        }
    }

    private static void release(StoredLedger ledger) {
        try {
            ledger.release();
        } catch (IOException e) {
            LOG.warn("The file of ledger {} could not be closed: {}", ledger.id(), e.getMessage());
        }
    }
}
