package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.ledgers.Catalog.CheckRequest;
import dev.windlass.cluster.ledgers.LedgerRecords.Fragment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads back the entries that this node's bookie should hold, and fetches those that are missing or damaged.
 *
 * <p>A node cannot tell that its disk is old, so every start checks every ledger. Later a ledger is checked when the
 * catalog asks for it, when a read finds damage, and slowly in turn.
 */
final class Repairer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(5);
    private static final Duration COMPLAINT_INTERVAL = Duration.ofSeconds(30);

    private final int self;
    private final Catalog catalog;
    private final LedgerClient client;
    private final Relocator relocator;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final DueLedgers due = new DueLedgers();
    private final Queue<Long> scrubQueue = new ArrayDeque<>();
    private Catalog.Index index = Catalog.Index.UNREAD;
    private long nextScrubNanos = System.nanoTime() + SCRUB_INTERVAL.toNanos();
    private long quietSinceNanos = System.nanoTime();
    private volatile boolean upToDate;
    private @Nullable Thread thread;

    Repairer(Peers peers, Catalog catalog, LedgerClient client, Set<Long> heldAtStart) {
        this.self = peers.self();
        this.catalog = catalog;
        this.client = client;
        relocator = new Relocator(peers, catalog, client);
        heldAtStart.forEach(due::add);
    }

    void start(GuardedBookie bookie) {
        thread = Thread.ofPlatform().name("ledger-repair").daemon().start(() -> run(bookie));
    }

    void suspect(long ledgerId) {
        due.add(ledgerId);
    }

    boolean isComplete() {
        return upToDate && due.isEmpty() && !relocator.isBusy();
    }

    /** The thread is not interrupted, because that would close the bookie's files under it. */
    @Override
    public void close() {
        closed.countDown();
        try {
            if (thread != null) {
                thread.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void run(GuardedBookie bookie) {
        try {
            do {
                try {
                    round(bookie);
                    quietSinceNanos = System.nanoTime();
                } catch (IOException | RuntimeException e) {
                    complain(e);
                }
            } while (!closed.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void round(GuardedBookie bookie) throws IOException, InterruptedException {
        takeRequests();
        try {
            due.workOff(ledgerId -> repair(bookie, ledgerId), this::isClosed);
        } finally {
            relocator.round(index.ledgers(), this::isClosed);
        }
        scrubOne(bookie);
    }

    /** A request can be dismissed before it is met, because a crash leads to a check of everything. */
    private void takeRequests() throws IOException, InterruptedException {
        try {
            index = Futures.await(catalog.index(self, index));
            index.requests().forEach(request -> due.add(request.ledgerId()));
            upToDate = true;
        } catch (IOException e) {
            upToDate = false;
            throw e;
        }
        for (CheckRequest request : index.requests()) {
            Futures.await(catalog.dismiss(request));
        }
    }

    private void repair(GuardedBookie bookie, long ledgerId) throws IOException, InterruptedException {
        LedgerMetadata metadata = client.settleFor(self, ledgerId).getValue();
        for (Fragment fragment : LedgerRecords.finishedFragments(metadata, self)) {
            long first = nextWhere(bookie, ledgerId, fragment.first(), fragment.end(), false);
            while (first < fragment.end()) {
                long end = nextWhere(bookie, ledgerId, first + 1, fragment.end(), true);
                client.copy(ledgerId, first, end, self);
                first = nextWhere(bookie, ledgerId, end, fragment.end(), false);
            }
        }
    }

    /** Finds damage in entries that nobody reads. It seals nothing. */
    private void scrubOne(GuardedBookie bookie) throws IOException, InterruptedException {
        if (System.nanoTime() - nextScrubNanos < 0) {
            return;
        }
        nextScrubNanos = System.nanoTime() + SCRUB_INTERVAL.toNanos();
        if (scrubQueue.isEmpty()) {
            scrubQueue.addAll(index.ledgers());
        }
        scrubQueue.retainAll(index.ledgers());
        Long ledgerId = scrubQueue.poll();
        if (ledgerId != null) {
            Futures.awaitUnlessDeleted(catalog.read(ledgerId)).stream()
                    .flatMap(record -> LedgerRecords.finishedFragments(record.getValue(), self).stream())
                    .filter(fragment ->
                            nextWhere(bookie, ledgerId, fragment.first(), fragment.end(), false) < fragment.end())
                    .findAny()
                    .ifPresent(_ -> due.add(ledgerId));
        }
    }

    /** Returns the first entry from {@code first} on that is, or is not, intact here; or {@code end}. */
    private static long nextWhere(GuardedBookie bookie, long ledgerId, long first, long end, boolean intact) {
        long entryId = first;
        while (entryId < end && bookie.holdsIntact(ledgerId, entryId) != intact) {
            entryId++;
        }
        return entryId;
    }

    private boolean isClosed() {
        return closed.getCount() == 0;
    }

    /** Failures are routine while nodes start and stop, so only lasting ones are worth a line. */
    private void complain(Exception failure) {
        LOG.debug("A round of repair failed", failure);
        if (System.nanoTime() - quietSinceNanos > COMPLAINT_INTERVAL.toNanos()) {
            quietSinceNanos = System.nanoTime();
            LOG.warn("Lost copies cannot be made again yet: {}", failure.getMessage());
        }
    }
}
