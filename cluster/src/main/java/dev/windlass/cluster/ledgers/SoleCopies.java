package dev.windlass.cluster.ledgers;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.cache.CacheBuilder;
import dev.windlass.engine.platform.DataLoss;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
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

    private static final int MAX_FAULTS_KEPT = 4_096;

    /** The only bookie is this node's. Its answers do not tell damage from a read error that may pass, but these do. */
    private final Set<ReadFault> recentFaults = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_FAULTS_KEPT)
            .<ReadFault, Boolean>build()
            .asMap());

    private final Catalog catalog;
    private final BookieClient bookies;
    private final Path directory;

    SoleCopies(Catalog catalog, BookieClient bookies, Path directory) {
        this.catalog = catalog;
        this.bookies = bookies;
        this.directory = directory;
    }

    void note(ReadFault fault) {
        recentFaults.add(fault);
    }

    /** Fails with a {@link DataLoss} if any confirmed entry is gone, and otherwise as the seal did. */
    <T> CompletableFuture<T> explainSeal(LedgerMetadata ledger, Throwable failure) {
        return explain(ledger, failure, () -> {
            long lastId = Futures.await(catalog.lastConfirmed(ledger));
            // From the end, where a seal is likely to have stumbled.
            for (long entryId = lastId; entryId >= 0; entryId--) {
                requireHeld(ledger, entryId);
            }
        });
    }

    /** Fails with a {@link DataLoss} if the first entry of a read is gone, and otherwise as the read did. */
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
            } catch (DataLoss loss) {
                explained.completeExceptionally(loss);
            } catch (IOException | InterruptedException inconclusive) {
                failure.addSuppressed(inconclusive);
            } finally {
                explained.completeExceptionally(failure);
            }
        });
        return explained;
    }

    /** Asks the bookie itself, since the client's own errors do not tell its denial from its silence. */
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
        String fate = switch (code) {
            case BKException.Code.OK -> "";
            case BKException.Code.NoSuchLedgerExistsException, BKException.Code.NoSuchEntryException -> "missing";
            case BKException.Code.ReadException -> {
                if (!recentFaults.contains(new ReadFault(ledger.getLedgerId(), entryId, /* damaged= */ true))) {
                    throw new IOException(BKException.create(code));
                }
                yield "unreadable";
            }
            default -> throw new IOException(BKException.create(code));
        };
        if (!fate.isEmpty()) {
            // This fails if the ledger has been deleted meanwhile.
            Futures.await(catalog.read(ledger.getLedgerId()));
            String owner =
                    LedgerRecords.owner(ledger).map(name -> " (" + name + ")").orElse("");
            throw new DataLoss("The store in %s has lost confirmed entries: entry %d of ledger %d%s is %s. %s"
                    .formatted(directory, entryId, ledger.getLedgerId(), owner, fate, REMEDY));
        }
    }
}
