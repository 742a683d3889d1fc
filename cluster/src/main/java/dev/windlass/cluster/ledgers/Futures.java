package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.RareLog;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.BKException;
import org.slf4j.LoggerFactory;

/** Waiting for the client's futures, on the store's own threads. */
final class Futures {
    /**
     * The longest wait for any future. Each operation has a shorter limit of its own, and this one keeps a lost
     * callback from ending all repair.
     */
    private static final int MAX_WAIT_SECONDS = 30;

    private static final int RETRY_MILLIS = 200;

    private Futures() {}

    static <T> T await(CompletableFuture<T> future) throws IOException, InterruptedException {
        return await(future, MAX_WAIT_SECONDS);
    }

    /** Waits for entries that are on their way to or from bookies, which takes as long as the network needs. */
    static <T> T awaitTransfer(CompletableFuture<T> future) throws IOException, InterruptedException {
        return await(future, ClientSettings.LONGEST_REQUEST_SECONDS);
    }

    private static <T> T await(CompletableFuture<T> future, int seconds) throws IOException, InterruptedException {
        try {
            return future.get(seconds, TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (TimeoutException e) {
            throw new IOException(e);
        }
    }

    /** Repeats a call of the catalog for as long as it fails. */
    static <T> T awaitZooKeeper(Supplier<CompletableFuture<T>> call) throws InterruptedException {
        RareLog progress = RareLog.afterAWhile(LoggerFactory.getLogger(Futures.class));
        while (true) {
            try {
                return await(call.get());
            } catch (IOException e) {
                progress.info("The ledger store waits for ZooKeeper: " + e.getMessage());
                Thread.sleep(RETRY_MILLIS);
            }
        }
    }

    /** Waits for an operation on one ledger, and returns nothing if it has no result or the ledger has been deleted. */
    static <T> Optional<T> awaitUnlessDeleted(CompletableFuture<T> future) throws IOException, InterruptedException {
        try {
            return Optional.ofNullable(await(future));
        } catch (IOException e) {
            if (isDeletedLedger(e)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Tells whether a failure means that somebody else has changed a ledger's record first. */
    static boolean isOvertaken(Throwable failure) {
        return BKException.getExceptionCode(failure) == BKException.Code.MetadataVersionException;
    }

    /** Tells whether a failure means that the catalog has no such ledger. */
    static boolean isDeletedLedger(Throwable failure) {
        return BKException.getExceptionCode(failure) == BKException.Code.NoSuchLedgerExistsOnMetadataServerException;
    }
}
