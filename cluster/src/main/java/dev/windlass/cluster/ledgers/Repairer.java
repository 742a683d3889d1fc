package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.ledgers.LedgerRecords.Fragment;
import dev.windlass.engine.platform.Crowding;
import dev.windlass.engine.platform.DataLoss;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads back the entries that this node's bookie should hold, and fetches those that are missing or damaged.
 *
 * <p>A node cannot tell that its disk is old, so every start checks every ledger. Later a ledger is checked when the
 * catalog asks for it, when a read finds damage, and by a slow scan of all ledgers.
 *
 * <p>A start first seals the open ledgers, since only there could a forgotten entry decide anything, and repairs the
 * ledgers whose ends are missing. Reading the others through gives way to the engine while that catches up.
 */
final class Repairer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(5);
    private static final int SCRUBBED_LEDGERS_PER_TURN = 4;
    private static final int SCRUBBED_BYTES_PER_TURN = 8 << 20;
    private static final Duration COMPLAINT_INTERVAL = Duration.ofSeconds(30);

    /**
     * The longest that checks give way to the engine. One that takes longer to catch up may be waiting for a repair
     * itself.
     */
    private static final Duration MAX_DEFERRAL = Duration.ofSeconds(60);

    private final int self;
    private final NodeConfig config;
    private final Catalog catalog;
    private final LedgerClient client;
    private final Relocator relocator;
    private final Spreader spreader;
    private final SurplusCopies surplus;
    private final LentCopies lent;
    private final CountDownLatch closed = new CountDownLatch(1);

    private final BooleanSupplier engineIsCatchingUp;
    private final long startNanos = System.nanoTime();

    /** The ledgers that the node held at its start, and has not looked at since. */
    private final DueLedgers unseen = new DueLedgers();

    /**
     * Open ledgers that another holder will seal first, if all nodes have started. Each lost race to seal one costs the
     * voters a write.
     */
    private final DueLedgers leftForLater = new DueLedgers();

    /** The ledgers held at the start whose files had the right size, and have yet to be read through. */
    private final DueLedgers unread = new DueLedgers();

    /** The ledgers of which any entry may be missing here. They are sealed if this bookie holds their open end. */
    private final DueLedgers inDoubt = new DueLedgers();

    /**
     * The ledgers that the catalog has asked this node to check. Only their finished fragments need that, so their
     * writers are left alone.
     */
    private final DueLedgers requested = new DueLedgers();

    /**
     * The ledgers with entries of which no copy is left. No repair would help, so only the slow scan looks at them
     * again.
     */
    private final Set<Long> lost = ConcurrentHashMap.newKeySet();

    private final Queue<Long> scrubQueue = new ArrayDeque<>();
    private Catalog.Index index = Catalog.Index.UNREAD;
    private long nextScrubNanos;
    private long quietSinceNanos = System.nanoTime();
    private volatile boolean upToDate;
    private volatile BooleanSupplier straysAreReturned = () -> false;
    private @Nullable Thread thread;

    private interface Chore {
        void run() throws IOException, InterruptedException;
    }

    private interface RecordWork {
        void on(Versioned<LedgerMetadata> record) throws IOException, InterruptedException;
    }

    Repairer(
            Peers peers,
            Catalog catalog,
            LedgerClient client,
            Set<Long> heldAtStart,
            BooleanSupplier engineIsCatchingUp) {
        this.engineIsCatchingUp = engineIsCatchingUp;
        this.self = peers.self();
        this.config = peers.config();
        nextScrubNanos = System.nanoTime() + config.spaced(SCRUB_INTERVAL).toNanos();
        this.catalog = catalog;
        this.client = client;
        relocator = new Relocator(peers, catalog, client);
        spreader = new Spreader(peers, catalog, client, heldAtStart);
        surplus = new SurplusCopies(peers, catalog);
        lent = new LentCopies(peers, catalog, client);
        // Shuffle them, or after a start of all nodes, a ledger's three holders would race to seal it at the same time.
        List<Long> shuffled = new ArrayList<>(heldAtStart);
        Collections.shuffle(shuffled);
        shuffled.forEach(unseen::add);
    }

    void start(GuardedBookie bookie, Strays strays) {
        straysAreReturned = strays::areAllReturned;
        thread = Thread.ofPlatform().name("ledger-repair").daemon().start(() -> run(bookie, strays));
    }

    void suspect(long ledgerId) {
        if (!lost.contains(ledgerId)) {
            inDoubt.add(ledgerId);
        }
    }

    boolean isComplete() {
        return upToDate
                && straysAreReturned.getAsBoolean()
                && unseen.isEmpty()
                && leftForLater.isEmpty()
                && unread.isEmpty()
                && inDoubt.isEmpty()
                && requested.isEmpty()
                && !relocator.isBusy()
                && !spreader.isBusy();
    }

    int crowdedLedgers() {
        return spreader.crowdedLedgers();
    }

    /** Stops the repairs. The thread is not interrupted, because that would close the bookie's files under it. */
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

    private void run(GuardedBookie bookie, Strays strays) {
        List<Chore> chores = List.of(
                this::takeRequests,
                () -> strays.round(this::isClosed),
                () -> workOff(unseen, record -> takeFirstLook(bookie, record), this::isClosed),
                () -> workOff(leftForLater, record -> glanceAt(bookie, client.settleFor(self, record)), this::isClosed),
                () -> inDoubt.workOff(ledgerId -> repair(bookie, client.settleFor(self, ledgerId)), this::isClosed),
                () -> workOff(requested, record -> meetRequest(bookie, record), this::isClosed),
                () -> surplus.round(bookie, index.ledgers(), strays.areAllReturned(), this::isClosed),
                () -> workOff(unread, record -> repair(bookie, record), () -> isClosed() || givesWay()),
                () -> relocator.round(index.ledgers(), this::isClosed),
                this::giveBack,
                this::spread,
                () -> scrub(bookie));
        try {
            do {
                round(chores);
            } while (!closed.await(pause().toMillis(), TimeUnit.MILLISECONDS));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private Duration pause() {
        return isComplete() ? config.spaced(POLL_INTERVAL) : Crowding.stretch(RETRY_INTERVAL);
    }

    private void round(List<Chore> chores) throws InterruptedException {
        boolean failed = false;
        for (Chore chore : chores) {
            try {
                if (!isClosed()) {
                    chore.run();
                }
            } catch (IOException | RuntimeException e) {
                failed = true;
                complain(e);
            }
        }
        if (!failed) {
            quietSinceNanos = System.nanoTime();
        }
    }

    /**
     * Takes the catalog's requests to check ledgers. They are deleted there before the checks are done, which is safe
     * because a crash leads to a check of everything.
     */
    private void takeRequests() throws IOException, InterruptedException {
        try {
            index = Futures.await(catalog.index(self, index));
            index.requests().forEach(request -> requested.add(request.ledgerId()));
            upToDate = true;
        } catch (IOException e) {
            upToDate = false;
            throw e;
        }
        if (!index.requests().isEmpty()) {
            Futures.await(catalog.dismiss(index.requests()));
        }
    }

    private void giveBack() throws IOException, InterruptedException {
        if (upToDate) {
            lent.round(index.ledgers(), this::isClosed);
        }
    }

    private void spread() throws IOException, InterruptedException {
        if (upToDate) {
            spreader.round(index, () -> isClosed() || givesWay());
        }
    }

    private void takeFirstLook(GuardedBookie bookie, Versioned<LedgerMetadata> record)
            throws IOException, InterruptedException {
        LedgerMetadata ledger = record.getValue();
        List<Integer> holders = LedgerRecords.lastNodes(ledger);
        if (ledger.isClosed() || holders.get(Math.floorMod(ledger.getLedgerId(), holders.size())) == self) {
            glanceAt(bookie, client.settleFor(self, record));
        } else {
            leftForLater.add(ledger.getLedgerId());
        }
    }

    private void glanceAt(GuardedBookie bookie, Versioned<LedgerMetadata> record) {
        long ledgerId = record.getValue().getLedgerId();
        surplus.consider(record.getValue());
        lent.consider(record.getValue());
        boolean holdsEnds = bookie.seemsWhole(record.getValue())
                || LedgerRecords.finishedFragments(record.getValue(), self).stream()
                        .allMatch(fragment ->
                                fragment.first() >= fragment.end() || bookie.holdsIntact(ledgerId, fragment.end() - 1));
        (holdsEnds ? unread : requested).add(ledgerId);
    }

    private boolean givesWay() {
        return engineIsCatchingUp.getAsBoolean() && System.nanoTime() - startNanos < MAX_DEFERRAL.toNanos();
    }

    private void meetRequest(GuardedBookie bookie, Versioned<LedgerMetadata> record)
            throws IOException, InterruptedException {
        surplus.consider(record.getValue());
        lent.consider(record.getValue());
        repair(bookie, record);
    }

    private void repair(GuardedBookie bookie, Versioned<LedgerMetadata> record)
            throws IOException, InterruptedException {
        long ledgerId = record.getValue().getLedgerId();
        for (Fragment fragment : LedgerRecords.finishedFragments(record.getValue(), self)) {
            long first = nextWhere(bookie, ledgerId, fragment.first(), fragment.end(), false);
            while (first < fragment.end()) {
                long end = nextWhere(bookie, ledgerId, first + 1, fragment.end(), true);
                try {
                    client.copy(ledgerId, first, end, self);
                } catch (IOException e) {
                    if (!(e.getCause() instanceof DataLoss loss)) {
                        throw e;
                    }
                    lost.add(ledgerId);
                    LOG.error("Reads that need these entries will fail. {}", loss.getMessage());
                    return;
                }
                first = nextWhere(bookie, ledgerId, end, fragment.end(), false);
            }
        }
    }

    /** Finds damage in entries that nobody reads. It seals only a ledger whose open end is damaged here. */
    private void scrub(GuardedBookie bookie) throws IOException, InterruptedException {
        if (System.nanoTime() - nextScrubNanos < 0 || givesWay()) {
            return;
        }
        nextScrubNanos = System.nanoTime() + config.spaced(SCRUB_INTERVAL).toNanos();
        if (scrubQueue.isEmpty()) {
            scrubQueue.addAll(index.ledgers());
        }
        scrubQueue.retainAll(index.ledgers());
        lost.retainAll(index.ledgers());
        long bytes = 0;
        for (int count = 0;
                count < SCRUBBED_LEDGERS_PER_TURN && bytes < SCRUBBED_BYTES_PER_TURN && !scrubQueue.isEmpty();
                count++) {
            long ledgerId = scrubQueue.remove();
            bytes += bookie.reopen(ledgerId);
            Futures.awaitUnlessDeleted(catalog.read(ledgerId)).ifPresent(record -> scrub(bookie, record.getValue()));
        }
    }

    private void scrub(GuardedBookie bookie, LedgerMetadata ledger) {
        long ledgerId = ledger.getLedgerId();
        surplus.notice(ledger);
        if (LedgerRecords.holdsOpenEnd(ledger, self)
                && !bookie.holdsOpenEnd(ledgerId, ledger.getAllEnsembles().lastKey())) {
            suspect(ledgerId);
        } else if (holdsAll(bookie, ledger)) {
            lost.remove(ledgerId);
        } else if (!lost.contains(ledgerId)) {
            requested.add(ledgerId);
        }
    }

    private boolean holdsAll(GuardedBookie bookie, LedgerMetadata metadata) {
        return LedgerRecords.finishedFragments(metadata, self).stream()
                .flatMapToLong(fragment -> LongStream.range(fragment.first(), fragment.end()))
                .allMatch(entryId -> bookie.holdsIntact(metadata.getLedgerId(), entryId));
    }

    private void workOff(DueLedgers due, RecordWork work, BooleanSupplier stop)
            throws IOException, InterruptedException {
        RecordsAhead records = new RecordsAhead(catalog, due);
        due.workOff(ledgerId -> work.on(records.take(ledgerId)), stop);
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

    /** Logs a failed round. Failures are routine while nodes start and stop, so only lasting ones get a warning. */
    private void complain(Exception failure) {
        LOG.debug("A round of repair failed", failure);
        if (System.nanoTime() - quietSinceNanos > COMPLAINT_INTERVAL.toNanos()) {
            quietSinceNanos = System.nanoTime();
            LOG.warn("Lost copies cannot be made again yet: {}", failure.getMessage());
        }
    }
}
