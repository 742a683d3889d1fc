package dev.windlass.cluster.ledgers;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.RateLimiter;
import dev.windlass.cluster.RareLog;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieException.LedgerFencedException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookieRequestHandler;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.slf4j.LoggerFactory;

/**
 * Serves BookKeeper's requests from a {@link LedgerStore}. It trusts the disk neither to remember which ledgers are sealed nor to
 * return what it was given.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Outcomes go to the callbacks.
final class GuardedBookie extends MinimalBookie {
    private static final double CHECKED_BYTES_PER_CORE_SECOND = 128 << 20;

    /** Finding an entry takes about as long as reading this many bytes. */
    private static final int LOOKUP_COST_BYTES = 4 << 10;

    private final RateLimiter checkPace = RateLimiter.create(
            CHECKED_BYTES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors());
    private final RareLog failures = new RareLog(LoggerFactory.getLogger(GuardedBookie.class));
    private final LedgerStore store;
    private final StoreGeneration generation;

    /**
     * The ledgers for which this run of the process cannot say from memory which entries it never got: those that it
     * held at its start, and those that it has freed.
     */
    private final Set<Long> unwitnessed = ConcurrentHashMap.newKeySet();

    private final Catalog catalog;
    private final DiskSpace space;
    private final Consumer<ReadFault> onFault;

    /** Whether the catalog had each ledger as open when this bookie first heard from its writer. */
    private final Map<StoredLedger, CompletableFuture<Boolean>> admitted =
            new MapMaker().weakKeys().makeMap();

    /** The connections whose answers are about to be sent. The answers for all entries of one sync go out together. */
    private final Set<BookieRequestHandler> owingAnswers = ConcurrentHashMap.newKeySet();

    GuardedBookie(
            LedgerStore store,
            StoreGeneration generation,
            Set<Long> heldAtStart,
            Catalog catalog,
            DiskSpace space,
            Consumer<ReadFault> onFault) {
        this.store = store;
        this.generation = generation;
        unwitnessed.addAll(heldAtStart);
        this.catalog = catalog;
        this.space = space;
        this.onFault = onFault;
    }

    /**
     * Stores an entry, unless its ledger is sealed. A bookie forgets that a ledger is sealed when its disk is replaced or the ledger
     * is deleted. So it asks the catalog once for each ledger, or a writer that wakes from a long pause could have entries confirmed
     * that nobody will read.
     */
    @Override
    public void addEntry(ByteBuf entry, boolean ackBeforeSync, WriteCallback callback, Object connection, byte[] key) {
        Add add = new Add(entry, callback, (BookieRequestHandler) connection);
        StoredLedger ledger = store.ledger(add.ledgerId);
        CompletableFuture<Boolean> open = admitted.computeIfAbsent(ledger, this::isOpen);
        Runnable decide = () -> add.run(() -> {
            if (open.isCompletedExceptionally() || !open.resultNow()) {
                admitted.remove(ledger, open);
                if (open.isCompletedExceptionally()) {
                    return CompletableFuture.failedFuture(open.exceptionNow());
                }
                throw new LedgerFencedException();
            }
            return store.append(ledger, entry, add.connection.ctx().executor());
        });
        if (open.isDone()) {
            decide.run();
        } else {
            open.whenCompleteAsync((_, _) -> decide.run(), add.connection.ctx().executor());
        }
    }

    @Override
    public void recoveryAddEntry(ByteBuf entry, WriteCallback callback, Object connection, byte[] key) {
        Add add = new Add(entry, callback, (BookieRequestHandler) connection);
        add.run(() -> Entries.holdsReceipts(entry)
                ? store.takeReceipts(entry, add.connection.ctx().executor())
                : store.restore(entry));
    }

    @Override
    public CompletableFuture<Boolean> fenceLedger(long ledgerId, byte[] key) throws IOException {
        return store.fence(ledgerId).thenApply(_ -> true);
    }

    /**
     * Reads an entry. If it is missing, the type of the exception tells a {@link Survey} how far it can rely on that, since the
     * protocol has no other way to say it.
     */
    @Override
    public ByteBuf readEntry(long ledgerId, long entryId) throws IOException, BookieException {
        if (entryId >= Entries.RECEIPT_ZERO_ID) {
            if (store.ends().fence(ledgerId) >= entryId - Entries.RECEIPT_ZERO_ID) {
                throw new BookieException.BookieUnauthorizedAccessException();
            }
            throw new NoEntryException(ledgerId, entryId);
        }
        if (entryId >= Entries.GENERATION_ZERO_ID) {
            generation.compareWith(entryId - Entries.GENERATION_ZERO_ID);
        }
        try {
            return entryId == BookieProtocol.LAST_ADD_CONFIRMED ? readLast(ledgerId) : readOrReport(ledgerId, entryId);
        } catch (NoLedgerException | NoEntryException missing) {
            if (generation.hasForgotten(ledgerId) || store.hasLostEnd(ledgerId, entryId)) {
                throw new BookieException.BookieUnauthorizedAccessException();
            }
            throw unwitnessed.contains(ledgerId) ? new NoLedgerException(ledgerId) : missing;
        }
    }

    /**
     * Tells whether the store has an undamaged copy of an entry. It may sleep, so that checking all of a node's data leaves most of
     * its CPU to the engine.
     */
    boolean holdsIntact(long ledgerId, long entryId) {
        try {
            ByteBuf entry = store.read(ledgerId, entryId);
            int bytes = entry.readableBytes();
            entry.release();
            checkPace.acquire(bytes + LOOKUP_COST_BYTES);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /**
     * Tells whether the entries from {@code first} on that this run of the process has stored are all still intact.
     * Ledgers with entries of earlier runs are sealed at the start.
     */
    boolean holdsOpenEnd(long ledgerId, long first) {
        return LongStream.rangeClosed(first, store.highestIdOfRun(ledgerId))
                .allMatch(entryId -> holdsIntact(ledgerId, entryId));
    }

    /** Closes a ledger's file so that it is opened again, since an open file would hide that it has been deleted. Returns its size. */
    long reopen(long ledgerId) {
        store.release(ledgerId);
        return store.bytesOf(ledgerId);
    }

    Set<Long> ledgerIds() {
        return store.ledgerIds();
    }

    long bytesOf(long ledgerId) {
        return store.bytesOf(ledgerId);
    }

    /**
     * Deletes the file of a closed ledger, provided that {@code write} to the catalog succeeds. From before that write
     * until the file is gone, the copy shows and accepts no entry.
     */
    void free(long ledgerId, Supplier<CompletableFuture<?>> write) throws IOException, InterruptedException {
        StoredLedger ledger = store.ledger(ledgerId);
        unwitnessed.add(ledgerId);
        ledger.setWithdrawn(true);
        try {
            Futures.await(write.get());
            generation.requireCurrentCatalog();
            store.delete(ledgerId);
        } finally {
            ledger.setWithdrawn(false);
        }
    }

    /** Tells whether a ledger is closed and its file is as long as all its entries, which takes no read. */
    boolean seemsWhole(LedgerMetadata ledger) {
        return ledger.isClosed() && store.bytesOf(ledger.getLedgerId()) > ledger.getLength();
    }

    @Override
    public boolean isReadOnly() {
        return space.isFull();
    }

    @Override
    public boolean isAvailableForHighPriorityWrites() {
        return space.hasRoomToSeal();
    }

    private CompletableFuture<Boolean> isOpen(StoredLedger ledger) {
        if (unwitnessed.contains(ledger.id())) {
            // Refuse it: it is sealed or about to be, and the seal may depend on a fence that this store has forgotten.
            return CompletableFuture.completedFuture(false);
        }
        return catalog.read(ledger.id())
                .thenCompose(record -> record.getValue().getState() == LedgerMetadata.State.OPEN
                        ? requireSoundCompany(record.getValue()).thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false))
                .exceptionallyCompose(failure -> Futures.isDeletedLedger(failure)
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Void> requireSoundCompany(LedgerMetadata ledger) {
        List<Integer> nodes = LedgerRecords.lastNodes(ledger);
        return generation.mayShareWith(nodes).thenAccept(allowed -> {
            if (!allowed) {
                String refusal = "Nodes " + nodes + " all have empty or old disks, so they take no ledger together."
                        + " Put back the disks that they last ran on";
                failures.warn(refusal);
                throw new IllegalStateException(refusal);
            }
        });
    }

    /**
     * Returns the ledger's last readable entry. Sealing only uses it to learn what was confirmed, so an earlier entry can stand in
     * for a damaged one.
     */
    private ByteBuf readLast(long ledgerId) throws IOException {
        long entryId = store.lastEntryBefore(ledgerId, Long.MAX_VALUE);
        while (true) {
            try {
                return readOrReport(ledgerId, entryId);
            } catch (DamagedEntryException e) {
                entryId = store.lastEntryBefore(ledgerId, entryId);
                if (entryId < 0) {
                    throw e;
                }
            }
        }
    }

    /** Reports an entry that it cannot read for repair, and fails the read so that the client asks another bookie. */
    private ByteBuf readOrReport(long ledgerId, long entryId) throws IOException {
        try {
            return store.read(ledgerId, entryId);
        } catch (NoLedgerException | NoEntryException e) {
            throw e;
        } catch (IOException e) {
            String cause = ExceptionUtils.getRootCauseMessage(e);
            failures.warn("The bookie could not read entry %d of ledger %d: %s".formatted(entryId, ledgerId, cause));
            onFault.accept(new ReadFault(ledgerId, entryId, e instanceof DamagedEntryException, cause));
            throw e;
        }
    }

    private interface Write {
        CompletableFuture<Void> begin() throws IOException, LedgerFencedException;
    }

    /** One request to add an entry, whose buffer it releases. */
    private final class Add {
        private final ByteBuf entry;
        private final long ledgerId;
        private final long entryId;
        private final WriteCallback callback;
        private final BookieRequestHandler connection;

        Add(ByteBuf entry, WriteCallback callback, BookieRequestHandler connection) {
            this.entry = entry;
            this.ledgerId = Entries.ledgerIdOf(entry);
            this.entryId = Entries.entryIdOf(entry);
            this.callback = callback;
            this.connection = connection;
        }

        void run(Write write) {
            try {
                if (entryId < 0 || entryId >= Integer.MAX_VALUE || !Records.isBodyLength(entry.readableBytes())) {
                    answer(BookieProtocol.EBADREQ);
                    return;
                }
                write.begin()
                        .whenComplete(
                                (_, failure) -> answer(failure == null ? BookieProtocol.EOK : BookieProtocol.EIO));
            } catch (LedgerFencedException _) {
                answer(BookieProtocol.EFENCED);
            } catch (IOException | RuntimeException e) {
                failures.warn("The bookie could not store entry %d of ledger %d: %s".formatted(entryId, ledgerId, e));
                answer(BookieProtocol.EIO);
            } finally {
                entry.release();
            }
        }

        private void answer(int code) {
            callback.writeComplete(code, ledgerId, entryId, null, connection);
            if (owingAnswers.add(connection)) {
                connection.ctx().executor().execute(() -> {
                    owingAnswers.remove(connection);
                    connection.flushPendingResponse();
                });
            }
        }
    }
}
