package dev.windlass.cluster.ledgers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.windlass.cluster.DirectBuffers;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.ledgers.Entries.Entry;
import dev.windlass.cluster.ledgers.LedgerRecords.Fragment;
import dev.windlass.engine.platform.Crowding;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.ClientContext;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.LedgerEntries;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteFlag;
import org.apache.bookkeeper.client.api.WriteHandle;
import org.apache.bookkeeper.proto.BookieClientImpl;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.PerChannelBookieClientPool;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.commons.lang3.reflect.FieldUtils;

/** BookKeeper's client, narrowed to what the store does with it. */
final class LedgerClient implements AutoCloseable {
    private static final int BATCH_ENTRIES = 4_096;
    static final int BATCH_BYTES = 3 << 20;
    private static final int MAX_KEPT_HANDLES = 256;
    private static final Method READ_BATCH = batchReadMethod();
    private static final Constructor<?> NEW_READ_HANDLE = readHandleConstructor();

    /** Caches open ledgers, since a standby reads the same ledger after every pass. */
    private final Cache<Long, ReadHandle> openedLately =
            CacheBuilder.newBuilder().maximumSize(MAX_KEPT_HANDLES).build();

    /** Limits the batches that are being copied at once, and so the memory that copying takes. */
    private final Semaphore batchesInFlight = new Semaphore(3);

    private final Peers peers;
    private final Catalog catalog;
    private final EventLoopGroup ioThread;
    private final BookKeeper bookKeeper;
    private final ClientCallbacks callbacks;
    private final BookieClientImpl bookies;
    private final Map<?, ?> poolsByBookie;
    private final StallWatch stallWatch;
    private final SoleCopies soleCopies;
    private final Sealer sealer;
    private final Receipts receipts;
    private final StrayBarrier strayBarrier;

    LedgerClient(Peers peers, Catalog catalog) throws IOException, InterruptedException {
        this.peers = peers;
        this.catalog = catalog;
        ioThread = new ClientThread(peers.config());
        try {
            bookKeeper = BookKeeper.forConfig(ClientSettings.of(peers, catalog))
                    .eventLoopGroup(ioThread)
                    .allocator(DirectBuffers.POOL)
                    .build();
        } catch (BKException e) {
            throw new IOException("Cannot start the ledger client", e);
        }
        callbacks = ClientCallbacks.takeOver(bookKeeper, ioThread.next());
        bookies = (BookieClientImpl) bookKeeper.getClientCtx().getBookieClient();
        poolsByBookie = poolsOf(bookies);
        soleCopies = new SoleCopies(catalog, bookies, BookKeeperLedgers.directoryOf(peers.config()));
        sealer = new Sealer(peers, catalog, bookies, this::store);
        receipts = new Receipts(this::store, callbacks);
        strayBarrier = new StrayBarrier(peers, catalog);
        stallWatch = new StallWatch(peers, this::probe, this::disconnect, this::afterTick);
        peers.config().known().onChange(this::leaveOldAddresses);
        // A cluster that grows from three nodes has idle ledgers without notaries.
        peers.config().known().onChange((_, _) -> stallWatch.wake());
    }

    /** Returns the thread on which BookKeeper's client confirms entries and moves ledgers. */
    Executor callbacks() {
        return callbacks;
    }

    StallWatch stallWatch() {
        return stallWatch;
    }

    Notary notaryOf(LedgerMetadata ledger) {
        return new Notary(peers, catalog, receipts, ledger);
    }

    void noteLocalFault(ReadFault fault) {
        soleCopies.note(fault);
    }

    CompletableFuture<WriteHandle> create(String owner) {
        return bookKeeper
                .newCreateLedgerOp()
                .withEnsembleSize(peers.copies())
                .withWriteQuorumSize(peers.copies())
                .withAckQuorumSize(peers.copies())
                .withDigestType(Entries.CHECKSUM)
                .withPassword(new byte[0])
                .withCustomMetadata(LedgerRecords.firstNotes(owner))
                .execute();
    }

    /** Opens a ledger as the catalog has it now. A handle for reading holds nothing that needs closing. */
    CompletableFuture<ReadHandle> open(long ledgerId) {
        openedLately.invalidate(ledgerId);
        return catalog.read(ledgerId).thenApply(record -> {
            ReadHandle handle = newReadHandle(record);
            openedLately.put(ledgerId, handle);
            return handle;
        });
    }

    /**
     * Like {@link #open}, but it may return a cached handle, whose copies may have moved since. A read then fails, or finds the same
     * entries on the old nodes.
     */
    CompletableFuture<ReadHandle> openAsLastSeen(long ledgerId) {
        ReadHandle kept = openedLately.getIfPresent(ledgerId);
        return kept != null ? CompletableFuture.completedFuture(kept) : open(ledgerId);
    }

    CompletableFuture<ReadHandle> seal(long ledgerId) {
        return catalog.read(ledgerId)
                .thenCompose(record -> record.getValue().isClosed()
                        ? CompletableFuture.completedFuture(record)
                        : sealInBackground(record)
                                .exceptionallyCompose(failure -> soleCopies.explainSeal(record.getValue(), failure)))
                .thenApply(this::newReadHandle);
    }

    /**
     * Returns a ledger's record, having sealed the ledger if that is the only way to learn what a node should hold of
     * it. A ledger of which nothing is stored stays open.
     */
    Versioned<LedgerMetadata> settleFor(int node, long ledgerId) throws IOException, InterruptedException {
        return settleFor(node, Futures.await(catalog.read(ledgerId)));
    }

    Versioned<LedgerMetadata> settleFor(int node, Versioned<LedgerMetadata> record)
            throws IOException, InterruptedException {
        try {
            return LedgerRecords.holdsOpenEnd(record.getValue(), node) ? sealOpen(record) : record;
        } catch (Sealer.NothingStored _) {
            return Futures.await(catalog.read(record.getValue().getLedgerId()));
        }
    }

    /**
     * Fails unless some bookie has the last entry of each fragment that a node should hold. Repair stores that entry
     * last, so it stands for the whole fragment.
     */
    CompletableFuture<Void> probeCopiesOf(int node, long ledgerId) {
        return open(ledgerId)
                .thenCompose(ledger -> CompletableFuture.allOf(
                        LedgerRecords.finishedFragments(ledger.getLedgerMetadata(), node).stream()
                                .filter(fragment -> fragment.first() < fragment.end())
                                .map(fragment -> readSome(ledger, fragment.end() - 1, fragment.end(), BATCH_BYTES))
                                .toArray(CompletableFuture<?>[]::new)));
    }

    /**
     * Reads at least one of the entries from {@code first} up to {@code end}, which must all be confirmed. Further
     * ones come only within {@code maxBytes} and {@link #BATCH_BYTES}.
     */
    CompletableFuture<List<Entry>> readSome(ReadHandle ledger, long first, long end, int maxBytes) {
        // One bookie answers the whole batch, and only entries of the same fragment are known to be on it.
        Long nextFragment = ledger.getLedgerMetadata().getAllEnsembles().higherKey(first);
        long count = Math.min(nextFragment == null ? end : Math.min(end, nextFragment), first + BATCH_ENTRIES) - first;
        return readBatch(ledger, first, (int) count, Math.clamp(maxBytes, 1, BATCH_BYTES))
                .thenApply(LedgerClient::copyAndFree)
                .exceptionallyCompose(failure -> explainRead(ledger.getLedgerMetadata(), first, failure));
    }

    /** Turns a failed read into a clearer error. BookKeeper's names no node, and reports an empty or old disk as a wrong password. */
    private <T> CompletableFuture<T> explainRead(LedgerMetadata ledger, long entryId, Throwable failure) {
        int code = BKException.getExceptionCode(failure);
        List<Integer> nodes =
                Peers.nodesOf(ledger.getEnsembleAt(entryId)).stream().sorted().toList();
        if (Survey.Answer.of(code) == Survey.Answer.FORGOTTEN) {
            return CompletableFuture.failedFuture(new IOException(
                    ("Ledger %d cannot be read from nodes %s, of which some or all have empty or old disks."
                                    + " Start any that are down, and put back the disks that they last ran on")
                            .formatted(ledger.getLedgerId(), nodes)));
        }
        if (code == BKException.Code.BookieHandleNotAvailableException && nodes.size() > 1) {
            return CompletableFuture.failedFuture(
                    new IOException("Ledger %d cannot be read from nodes %s. Start those that are down"
                            .formatted(ledger.getLedgerId(), nodes)));
        }
        return soleCopies.explainRead(ledger, entryId, failure);
    }

    /** Copies confirmed entries, from {@code first} up to {@code end}, to one bookie. It waits until they are synced. */
    void copy(long ledgerId, long first, long end, int toNode) throws IOException, InterruptedException {
        ReadHandle ledger = Futures.await(open(ledgerId));
        long next = first;
        while (next < end) {
            batchesInFlight.acquire();
            try {
                List<Entry> batch = Futures.awaitTransfer(readSome(ledger, next, end, BATCH_BYTES));
                Futures.awaitTransfer(CompletableFuture.allOf(batch.stream()
                        .map(entry -> store(toNode, ledgerId, entry, entry.id() - 1))
                        .toArray(CompletableFuture<?>[]::new)));
                next += batch.size();
            } finally {
                batchesInFlight.release();
            }
        }
    }

    Survey survey(List<Integer> nodes, long ledgerId, long entryId) {
        return Survey.begin(bookies, nodes, ledgerId, entryId);
    }

    /** Moves one copy of a fragment from the node {@code from} to {@code to}, and returns the ledger's new record. */
    Versioned<LedgerMetadata> moveCopy(Versioned<LedgerMetadata> record, Fragment fragment, int from, int to)
            throws IOException, InterruptedException {
        return move(record, fragment, from, to, LedgerRecords.withCopyMoved(record.getValue(), fragment, from, to));
    }

    /** Like {@link #moveCopy}, for a node that is away and is to get the copy back. */
    Versioned<LedgerMetadata> lendCopy(Versioned<LedgerMetadata> record, Fragment fragment, int from, int to)
            throws IOException, InterruptedException {
        return move(record, fragment, from, to, LedgerRecords.withCopyLent(record.getValue(), fragment, from, to));
    }

    boolean holdsEnds(int node, long ledgerId, Fragment fragment) throws IOException, InterruptedException {
        return fragment.first() >= fragment.end()
                || (holds(node, ledgerId, fragment.first()) && holds(node, ledgerId, fragment.end() - 1));
    }

    private Versioned<LedgerMetadata> move(
            Versioned<LedgerMetadata> record, Fragment fragment, int from, int to, LedgerMetadata moved)
            throws IOException, InterruptedException {
        long ledgerId = record.getValue().getLedgerId();
        // Skip the copying if the target has kept the entries from earlier, since it would store them twice.
        boolean mayHaveIt = LedgerRecords.holders(record.getValue()).contains(to);
        if (!(mayHaveIt && holdsEnds(to, ledgerId, fragment))) {
            copy(ledgerId, fragment.first(), fragment.end(), to);
        }
        // Notify both nodes. The new holder checks its copy, in case it lost its disk before the catalog listed the
        // ledger for it. The old one may free its copy.
        Set<Integer> told = peers.retiring().contains(from) ? Set.of(to) : Set.of(to, from);
        return Futures.await(catalog.update(moved, record.getVersion(), told));
    }

    CompletableFuture<Boolean> reaches(int node) {
        return codeOfRead(node, Entries.PROBE_LEDGER_ID, 0)
                .thenApply(code -> Survey.Answer.of(code) != Survey.Answer.UNREACHABLE);
    }

    private boolean holds(int node, long ledgerId, long entryId) throws IOException, InterruptedException {
        return Futures.awaitTransfer(codeOfRead(node, ledgerId, entryId)) == BKException.Code.OK;
    }

    private CompletableFuture<Integer> codeOfRead(int node, long ledgerId, long entryId) {
        CompletableFuture<Integer> answer = new CompletableFuture<>();
        bookies.readEntry(
                Peers.bookieOf(node),
                ledgerId,
                entryId,
                (code, _, _, _, _) -> answer.complete(code),
                null,
                BookieProtocol.FLAG_NONE);
        return answer;
    }

    /** Stores an entry on one bookie, even if the ledger is sealed. */
    CompletableFuture<Void> store(int node, long ledgerId, Entry entry, long lastConfirmed) {
        CompletableFuture<Void> stored = new CompletableFuture<>();
        ReferenceCounted request = Entries.addRequest(ledgerId, entry, lastConfirmed, BookieProtocol.FLAG_RECOVERY_ADD);
        try {
            bookies.addEntry(
                    Peers.bookieOf(node),
                    ledgerId,
                    Entries.key(),
                    entry.id(),
                    request,
                    (code, _, _, _, _) -> {
                        if (code == BKException.Code.OK) {
                            stored.complete(null);
                        } else {
                            stored.completeExceptionally(BKException.create(code));
                        }
                    },
                    null,
                    BookieProtocol.FLAG_RECOVERY_ADD,
                    false,
                    WriteFlag.NONE);
        } finally {
            request.release();
        }
        return stored;
    }

    @Override
    public void close() {
        if (ioThread.isShuttingDown()) {
            return;
        }
        try {
            callbacks.handBack();
            bookKeeper.close();
        } catch (BKException e) {
            throw new IllegalStateException("Cannot close the ledger client", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            var _ = ioThread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    private Versioned<LedgerMetadata> sealOpen(Versioned<LedgerMetadata> record)
            throws IOException, InterruptedException {
        strayBarrier.requirePassed(record.getValue());
        return sealer.seal(record);
    }

    private CompletableFuture<Versioned<LedgerMetadata>> sealInBackground(Versioned<LedgerMetadata> record) {
        CompletableFuture<Versioned<LedgerMetadata>> sealed = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                sealed.complete(sealOpen(record));
            } catch (IOException | InterruptedException | RuntimeException e) {
                sealed.completeExceptionally(e);
            }
        });
        return sealed;
    }

    private void afterTick(Runnable task) {
        long millis = (long) StallWatch.TICK_MILLIS * Crowding.factorOfProcess();
        CompletableFuture.delayedExecutor(
                        millis, TimeUnit.MILLISECONDS, bookKeeper.getClientCtx().getScheduler())
                .execute(task);
    }

    /** Writes to a bookie, and so finds a disk that hangs as well as a process that does. */
    private CompletableFuture<Void> probe(int node) {
        return store(node, Entries.PROBE_LEDGER_ID, new Entry(0, 0, new byte[0]), -1);
    }

    /**
     * Drops the connections to nodes whose addresses have changed. A mere disconnect is not enough, since the client would still
     * finish a connection that it had begun to the old machine.
     */
    private void leaveOldAddresses(NodeList before, NodeList after) {
        IntStream.range(0, before.size())
                .filter(node -> !before.addressOf(node).equals(after.addressOf(node)))
                .forEach(node -> {
                    if (poolsByBookie.remove(Peers.bookieOf(node)) instanceof PerChannelBookieClientPool pool) {
                        pool.close(false);
                    }
                });
    }

    /**
     * Reads a batch of entries through BookKeeper's private method. The public one mistakes a bookie that is down for one that is
     * too old for batches, and from then on asks for all entries at once, whatever their size.
     */
    @SuppressWarnings("unchecked") // As the method declares it.
    private static CompletableFuture<LedgerEntries> readBatch(ReadHandle ledger, long first, int count, long maxBytes) {
        try {
            return (CompletableFuture<LedgerEntries>)
                    READ_BATCH.invoke(ledger, first, count, maxBytes, /* isRecoveryRead */ false);
        } catch (ReflectiveOperationException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static Method batchReadMethod() {
        try {
            Method method = LedgerHandle.class.getDeclaredMethod(
                    "batchReadEntriesInternalAsync", long.class, int.class, long.class, boolean.class);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw new LinkageError("BookKeeper's client has changed", e);
        }
    }

    /**
     * Creates a read handle through a private constructor. The public way also fetches the ledger's whole last entry from every
     * bookie, to learn what is confirmed, which our readers know already.
     */
    private ReadHandle newReadHandle(Versioned<LedgerMetadata> record) {
        try {
            return (ReadHandle) NEW_READ_HANDLE.newInstance(
                    bookKeeper.getClientCtx(),
                    record.getValue().getLedgerId(),
                    record,
                    BookKeeper.DigestType.fromApiDigestType(Entries.CHECKSUM),
                    /* password */ new byte[0],
                    /* watchImmediately */ false);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "Cannot open ledger " + record.getValue().getLedgerId(), e);
        }
    }

    private static Constructor<?> readHandleConstructor() {
        try {
            Constructor<?> constructor = Class.forName("org.apache.bookkeeper.client.ReadOnlyLedgerHandle")
                    .getDeclaredConstructor(
                            ClientContext.class,
                            long.class,
                            Versioned.class,
                            BookKeeper.DigestType.class,
                            byte[].class,
                            boolean.class);
            constructor.setAccessible(true);
            return constructor;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("BookKeeper's client has changed", e);
        }
    }

    /** Returns the client's private map of connections, since it has no public call that makes it forget a bookie. */
    private static Map<?, ?> poolsOf(BookieClientImpl bookies) {
        try {
            return (Map<?, ?>) FieldUtils.readField(bookies, "channels", /* forceAccess= */ true);
        } catch (IllegalAccessException e) {
            throw new LinkageError("BookKeeper's client has changed", e);
        }
    }

    /** Fails every request that waits for a bookie, so that their writers move to another. */
    void disconnect(int node) {
        PerChannelBookieClientPool connection = bookies.lookupClient(Peers.bookieOf(node));
        if (connection != null) {
            connection.disconnect(false);
        }
    }

    private static List<Entry> copyAndFree(LedgerEntries batch) {
        try (batch) {
            List<Entry> entries = new ArrayList<>();
            batch.forEach(entry -> entries.add(Entry.copyOf(entry)));
            return entries;
        }
    }
}
