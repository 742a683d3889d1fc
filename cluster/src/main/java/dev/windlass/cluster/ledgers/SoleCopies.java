package dev.windlass.cluster.ledgers;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.windlass.engine.platform.DataLoss;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;

/**
 * Tells whether a failure on a ledger with one copy will pass, or means that confirmed entries are gone.
 *
 * <p>Nobody can outvote the only bookie when it says that a ledger ends early. So the catalog is the second witness: the
 * writer records each entry there before it confirms it, and the catalog lets no ledger be sealed short of that.
 */
final class SoleCopies {
    static final String REMEDY = "A cluster of one node has no other copy. Check the disk. If it is sound, put back a"
            + " whole copy of the data directory, or restore a backup into a new one, and send the later input again";

    private static final String REMEDY_FOR_LASTING_ERROR =
            "If the error lasts, replace the disk, put back a whole copy of"
                    + " the data directory or restore a backup into a new one, and send the later input again";
    private static final int MAX_FAULTS_KEPT = 4_096;

    /** The local bookie's recent read faults. Unlike its answers, these tell damage from a read error that may pass. */
    private final Cache<EntryId, ReadFault> recentFaults =
            CacheBuilder.newBuilder().maximumSize(MAX_FAULTS_KEPT).build();

    private final Catalog catalog;
    private final BookieClient bookies;
    private final Path directory;

    SoleCopies(Catalog catalog, BookieClient bookies, Path directory) {
        this.catalog = catalog;
        this.bookies = bookies;
        this.directory = directory;
    }

    void note(ReadFault fault) {
        recentFaults.put(new EntryId(fault.ledgerId(), fault.entryId()), fault);
    }

    /** Fails with a {@link DataLoss} if any confirmed entry is gone, or else with the best cause known. */
    <T> CompletableFuture<T> explainSeal(LedgerMetadata ledger, Throwable failure) {
        return explain(ledger, failure, () -> {
            long lastId = Futures.await(catalog.lastConfirmed(ledger));
            // Check from the end backwards, since that is where sealing has most likely failed.
            for (long entryId = lastId; entryId >= 0; entryId--) {
                requireHeld(ledger, entryId);
            }
        });
    }

    /** Fails with a {@link DataLoss} if the first entry of a read is gone, or else with the best cause known. */
    <T> CompletableFuture<T> explainRead(LedgerMetadata ledger, long entryId, Throwable failure) {
        return explain(ledger, failure, () -> requireHeld(ledger, entryId));
    }

    private interface Check {
        void run() throws IOException, InterruptedException;
    }

    private static <T> CompletableFuture<T> explain(LedgerMetadata ledger, Throwable failure, Check check) {
        if (!LedgerRecords.hasOneCopy(ledger)) {
            return failedFuture(failure);
        }
        CompletableFuture<T> explained = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                check.run();
            } catch (DataLoss | DiskError cause) {
                explained.completeExceptionally(cause);
            } catch (IOException | InterruptedException inconclusive) {
                failure.addSuppressed(inconclusive);
            } finally {
                explained.completeExceptionally(failure);
            }
        });
        return explained;
    }

    /**
     * Throws unless the bookie has an entry. It asks the bookie directly, since the client's errors do not tell a
     * missing entry from no answer.
     */
    private void requireHeld(LedgerMetadata ledger, long entryId) throws IOException, InterruptedException {
        CompletableFuture<Integer> answer = new CompletableFuture<>();
        bookies.readEntry(
                ledger.getEnsembleAt(entryId).getFirst(),
                ledger.getLedgerId(),
                entryId,
                (code, _, _, _, _) -> answer.complete(code),
                null,
                BookieProtocol.FLAG_NONE);
        int code = Futures.await(answer);
        ReadFault fault = recentFaults.getIfPresent(new EntryId(ledger.getLedgerId(), entryId));
        String owner =
                LedgerRecords.owner(ledger).map(name -> " (" + name + ")").orElse("");
        String entry = "entry %d of ledger %d%s".formatted(entryId, ledger.getLedgerId(), owner);
        switch (code) {
            case BKException.Code.OK -> {}
            case BKException.Code.NoSuchLedgerExistsException,
                    BKException.Code.NoSuchEntryException,
                    BKException.Code.UnauthorizedAccessException -> throw loss(ledger, entry + " is missing");
            default -> {
                if (code != BKException.Code.ReadException || fault == null) {
                    throw new IOException(BKException.create(code));
                }
                if (fault.damaged()) {
                    throw loss(ledger, entry + " is unreadable");
                }
                throw new DiskError("The disk cannot read %s in %s (%s). The node keeps trying. %s"
                        .formatted(entry, directory, fault.cause(), REMEDY_FOR_LASTING_ERROR));
            }
        }
    }

    private DataLoss loss(LedgerMetadata ledger, String what) throws IOException, InterruptedException {
        // Check that the ledger still exists. This throws if it has been deleted meanwhile, which is no loss.
        Futures.await(catalog.read(ledger.getLedgerId()));
        return new DataLoss("The store in %s has lost confirmed entries: %s. %s".formatted(directory, what, REMEDY));
    }

    private record EntryId(long ledgerId, long entryId) {}

    /** An error that may pass, but that the operator has to hear of, since nothing else can end it. */
    private static final class DiskError extends IOException {
        DiskError(String message) {
            super(message);
        }
    }
}
