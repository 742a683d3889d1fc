package dev.windlass.cluster.ledgers;

import com.google.common.collect.Lists;
import dev.windlass.cluster.KnownNodes;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.OutOfStepException;
import dev.windlass.cluster.RareLog;
import dev.windlass.engine.platform.Crowding;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;
import org.slf4j.LoggerFactory;

/**
 * Takes a store's checkpoints on one thread. Another, which may wait for the voters, deletes the files of deleted
 * ledgers and raises the {@link StoreGeneration}.
 */
final class StoreUpkeep implements AutoCloseable {
    private static final Duration JOURNAL_POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(5);
    private static final Duration COLLECTION_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_LOOKUPS_PER_ROUND = 1_000;
    static final int ENDS_AT_ONCE = 100;

    private final RareLog failures = RareLog.afterAWhile(LoggerFactory.getLogger(StoreUpkeep.class));
    private final CountDownLatch closed = new CountDownLatch(1);
    private final LedgerStore store;
    private final StoreGeneration generation;
    private final KnownNodes known;
    private final Catalog catalog;
    private final int node;
    private final long maxJournalBytes;
    private final Thread checkpoints;
    private final Thread collections;
    private long checkpointedAtNanos = System.nanoTime();
    private Catalog.Index index = Catalog.Index.UNREAD;
    private int openEnds;

    private Changes witnessed = new Changes(-1, -1);

    private record Changes(long indexVersion, long additions) {}

    private interface Chore {
        void run() throws IOException, InterruptedException;
    }

    StoreUpkeep(
            NodeConfig config, LedgerStore store, StoreGeneration generation, Catalog catalog, long maxJournalBytes) {
        this.store = store;
        this.generation = generation;
        this.known = config.known();
        this.catalog = catalog;
        this.node = config.id();
        this.maxJournalBytes = maxJournalBytes;
        checkpoints = repeating("ledger-checkpoint", () -> JOURNAL_POLL_INTERVAL, this::checkpointIfDue);
        collections =
                repeating("ledger-collector", () -> config.spaced(COLLECTION_INTERVAL), this::keepInStepWithCatalog);
    }

    void start() {
        checkpoints.start();
        collections.start();
    }

    /** Stops the threads. A running checkpoint is not interrupted, because that would close a file that it is using. */
    @Override
    public void close() {
        closed.countDown();
        collections.interrupt();
        try {
            checkpoints.join();
            collections.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void checkpointIfDue() throws IOException, InterruptedException {
        if (store.journalBytes() >= maxJournalBytes
                || System.nanoTime() - checkpointedAtNanos
                        >= Crowding.stretch(CHECKPOINT_INTERVAL).toNanos()) {
            checkpointedAtNanos = System.nanoTime();
            store.checkpoint();
        }
    }

    private void keepInStepWithCatalog() throws IOException, InterruptedException {
        try {
            index = Futures.await(catalog.index(node, index));
            collect();
            forgetFinalEnds();
            Changes now = new Changes(index.version(), store.additions());
            if (!now.equals(witnessed)) {
                generation.advance();
                witnessed = now;
            }
        } catch (OutOfStepException e) {
            known.depart(e.departure());
        }
    }

    /**
     * Deletes the files of deleted ledgers. This node's list of its ledgers may be out of date, so it only picks the
     * candidates, which are then checked with the voters.
     */
    private void collect() throws IOException, InterruptedException {
        List<Long> unlisted = store.ledgerIds().stream()
                .filter(ledgerId -> !index.ledgers().contains(ledgerId))
                .limit(MAX_LOOKUPS_PER_ROUND)
                .toList();
        if (unlisted.isEmpty()) {
            return;
        }
        Set<Long> deleted = Futures.await(catalog.deletedAmong(unlisted));
        generation.requireCurrentCatalog();
        for (long ledgerId : deleted) {
            try {
                store.delete(ledgerId);
            } catch (IOException e) {
                failures.warn("The file of deleted ledger " + ledgerId + " cannot be removed yet: " + e);
            }
        }
    }

    /**
     * Forgets the known ends of ledgers that are closed or deleted, since a closed ledger's record says where it ends. That means
     * asking the voters, so it waits until the number of known ends has doubled.
     */
    private void forgetFinalEnds() throws IOException, InterruptedException {
        List<Long> ledgerIds = store.ends().ledgerIds();
        if (ledgerIds.size() < 2 * openEnds + ENDS_AT_ONCE) {
            return;
        }
        for (List<Long> some : Lists.partition(ledgerIds, ENDS_AT_ONCE)) {
            Map<Long, Versioned<LedgerMetadata>> records = Futures.await(catalog.readFound(some));
            List<Long> unfound =
                    some.stream().filter(id -> !records.containsKey(id)).toList();
            if (!unfound.isEmpty()) {
                Futures.await(catalog.deletedAmong(unfound)).forEach(store.ends()::forget);
            }
            records.forEach((ledgerId, record) -> {
                if (record.getValue().isClosed()) {
                    store.ends().forget(ledgerId);
                }
            });
        }
        openEnds = store.ends().ledgerIds().size();
    }

    private Thread repeating(String name, Supplier<Duration> interval, Chore chore) {
        return Thread.ofPlatform().name(name).daemon().unstarted(() -> {
            try {
                while (!closed.await(interval.get().toMillis(), TimeUnit.MILLISECONDS)) {
                    try {
                        chore.run();
                    } catch (IOException | RuntimeException e) {
                        failures.warn("The ledger store cannot finish its upkeep yet: " + e.getMessage());
                    }
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }
}
