package dev.windlass.cluster.ledgers;

import com.google.common.util.concurrent.RateLimiter;
import dev.windlass.cluster.RareLog;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookieRequestHandler;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.slf4j.LoggerFactory;

/** A bookie that trusts its disk neither to remember which ledgers are sealed nor to return what it was given. */
final class GuardedBookie extends BookieImpl {
    private static final double CHECKED_BYTES_PER_CORE_SECOND = 128 << 20;
    /** Finding an entry takes about as long as reading this many bytes. */
    private static final int LOOKUP_COST_BYTES = 4 << 10;

    private final RateLimiter checkPace = RateLimiter.create(
            CHECKED_BYTES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors());
    private final RareLog readFailures = new RareLog(LoggerFactory.getLogger(GuardedBookie.class));
    private final Catalog catalog;
    private final DiskSpace space;
    private final Consumer<ReadFault> onFault;

    /** Whether the catalog had each ledger as open when this bookie first heard from its writer. */
    private final Map<Long, CompletableFuture<Boolean>> admitted = new ConcurrentHashMap<>();

    GuardedBookie(
            ServerConfiguration settings,
            CheckedStorage storage,
            LedgerDirsManager directories,
            ByteBufAllocator allocator,
            Catalog catalog,
            DiskSpace space,
            Consumer<ReadFault> onFault)
            throws IOException, InterruptedException, BookieException {
        super(
                settings,
                null,
                storage,
                directories.getDiskChecker(),
                directories,
                directories,
                NullStatsLogger.INSTANCE,
                allocator,
                BookieServiceInfo.NO_INFO);
        this.catalog = catalog;
        this.space = space;
        this.onFault = onFault;
        storage.registerLedgerDeletionListener(admitted::remove);
    }

    /**
     * A bookie forgets that a ledger is sealed when its disk is replaced or the ledger is deleted. So it asks the catalog
     * once for each ledger, or a writer that wakes from a long pause could have entries confirmed that nobody will read.
     */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The outcome goes to the callback.
    public void addEntry(ByteBuf entry, boolean ackBeforeSync, WriteCallback callback, Object connection, byte[] key)
            throws IOException, BookieException, InterruptedException {
        long ledgerId = Entries.ledgerIdOf(entry);
        long entryId = Entries.entryIdOf(entry);
        CompletableFuture<Boolean> open = admitted.computeIfAbsent(ledgerId, this::isOpen);
        if (open.state() == CompletableFuture.State.SUCCESS && open.resultNow()) {
            super.addEntry(entry, ackBeforeSync, callback, connection, key);
            return;
        }
        BookieRequestHandler handler = (BookieRequestHandler) connection;
        open.whenCompleteAsync(
                (isOpen, failure) -> {
                    int code;
                    if (failure == null && isOpen) {
                        code = addAdmitted(entry, callback, handler, key);
                    } else {
                        admitted.remove(ledgerId, open);
                        entry.release();
                        boolean sealed = failure == null || Futures.isDeletedLedger(failure);
                        code = sealed ? BookieProtocol.EFENCED : BookieProtocol.EIO;
                    }
                    if (code != BookieProtocol.EOK) {
                        callback.writeComplete(code, ledgerId, entryId, null, handler);
                        handler.flushPendingResponse();
                    }
                },
                handler.ctx().executor());
    }

    /** Reports an entry that it cannot read for repair, and fails the read so that the client asks another bookie. */
    @Override
    public ByteBuf readEntry(long ledgerId, long entryId) throws IOException, BookieException {
        try {
            return readIntact(ledgerId, entryId);
        } catch (NoLedgerException | NoEntryException e) {
            throw e;
        } catch (IOException e) {
            boolean damaged = e instanceof DamagedEntryException || OpenIndexes.isCorruption(e);
            readFailures.warn("The bookie could not read entry %d of ledger %d: %s".formatted(entryId, ledgerId, e));
            onFault.accept(new ReadFault(ledgerId, entryId, damaged, ExceptionUtils.getRootCauseMessage(e)));
            throw e;
        }
    }

    /** It may sleep, so that checking all of a node's data leaves most of its CPU to the engine. */
    boolean holdsIntact(long ledgerId, long entryId) {
        try {
            ByteBuf entry = readIntact(ledgerId, entryId);
            int bytes = entry.readableBytes();
            entry.release();
            checkPace.acquire(bytes + LOOKUP_COST_BYTES);
            return true;
        } catch (IOException | BookieException _) {
            return false;
        }
    }

    /** A bookie cleans up after a failed start only if it already counts as running. */
    @Override
    public synchronized void start() {
        getStateManager().initState();
        super.start();
    }

    /** Keeps two threads from both shutting it down, which the journal's end would otherwise cause. */
    @Override
    public boolean isRunning() {
        return super.isRunning() && !getStateManager().isShuttingDown();
    }

    @Override
    public boolean isReadOnly() {
        return super.isReadOnly() || space.isFull();
    }

    @Override
    public boolean isAvailableForHighPriorityWrites() {
        return super.isAvailableForHighPriorityWrites() && space.hasRoomToSeal();
    }

    private CompletableFuture<Boolean> isOpen(long ledgerId) {
        return catalog.read(ledgerId).thenApply(record -> record.getValue().getState() == LedgerMetadata.State.OPEN);
    }

    private int addAdmitted(ByteBuf entry, WriteCallback callback, BookieRequestHandler handler, byte[] key) {
        try {
            super.addEntry(entry, false, callback, handler, key);
            return BookieProtocol.EOK;
        } catch (BookieException.LedgerFencedException | BookieException.LedgerFencedAndDeletedException _) {
            return BookieProtocol.EFENCED;
        } catch (IOException | BookieException | InterruptedException | RuntimeException _) {
            return BookieProtocol.EIO;
        }
    }

    private ByteBuf readIntact(long ledgerId, long entryId) throws IOException, BookieException {
        ByteBuf entry;
        try {
            entry = super.readEntry(ledgerId, entryId);
        } catch (RuntimeException e) {
            throw new IOException("Entry " + entryId + " of ledger " + ledgerId + " cannot be read", e);
        }
        if (!Entries.isIntact(entry)) {
            entry.release();
            throw new DamagedEntryException(ledgerId, entryId);
        }
        return entry;
    }
}
