package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.OutOfStepException;
import dev.windlass.cluster.Port;
import dev.windlass.cluster.RareLog;
import dev.windlass.engine.platform.Crowding;
import dev.windlass.engine.platform.Ledgers.Copies;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's bookie running: it starts it again after a failed write, and empty if its files are beyond use. */
final class BookieSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BookieSupervisor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration HOPELESS_INTERVAL = Duration.ofSeconds(3);
    private static final int FAILURES_BEFORE_SETTING_ASIDE = 3;

    private final Peers peers;
    private final Catalog catalog;
    private final LedgerClient client;
    private final StoreDirectory directory;
    private final DiskSpace space;
    private final Thread thread =
            Thread.ofPlatform().name("bookie-supervisor").daemon().unstarted(this::supervise);
    private final CountDownLatch closed = new CountDownLatch(1);
    private final RareLog waiting = new RareLog(LOG);
    private volatile @Nullable Run run;
    private volatile boolean catchingUp = true;

    /** How many times in a row the store has failed for a reason other than a full disk. */
    private int failures;

    private long failingSinceNanos;
    private @Nullable Run clearedAfter;

    private record Run(LocalBookie bookie, Repairer repairer, StoreGeneration generation) {}

    BookieSupervisor(Peers peers, Catalog catalog, LedgerClient client, StoreDirectory directory, DiskSpace space) {
        this.peers = peers;
        this.catalog = catalog;
        this.client = client;
        this.directory = directory;
        this.space = space;
    }

    /**
     * Starts the bookie. If that fails, it tries again later provided that there is hope: room may be freed, or other
     * nodes have copies.
     */
    void start() throws IOException, InterruptedException {
        requireFreePort();
        Catalog.Holdings held = Futures.awaitZooKeeper(this::holdings);
        try {
            startRun(held);
        } catch (OutOfStepException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            if (!space.isFull() && peers.copies() == 1) {
                throw new IOException(
                        "The ledgers in %s cannot be opened: %s. %s"
                                .formatted(directory.store(), e.getMessage(), SoleCopies.REMEDY),
                        e);
            }
            noteFailure(e);
        }
        peers.config().known().followStore(this::hasCurrentStore);
        thread.start();
    }

    void setCatchingUp(boolean busy) {
        catchingUp = busy;
    }

    boolean isRefilling() {
        Run current = run;
        return current != null && current.generation().isBehind();
    }

    private boolean hasCurrentStore() {
        Run current = run;
        return current != null && !current.generation().isBehind();
    }

    int crowdedLedgers() {
        Run current = run;
        return current == null ? 0 : current.repairer().crowdedLedgers();
    }

    Copies copies() {
        if (space.isFull()) {
            return Copies.DISK_FULL;
        }
        Run current = run;
        return current != null
                        && current.repairer().isComplete()
                        && !current.generation().isBehind()
                ? Copies.COMPLETE
                : Copies.REPAIRING;
    }

    @Override
    public void close() {
        closed.countDown();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void supervise() {
        try {
            while (!closed.await(Crowding.stretch(pause()).toMillis(), TimeUnit.MILLISECONDS)) {
                Run current = run;
                if (current != null) {
                    check(current);
                } else if (space.hasRoomToSeal()) {
                    restart();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            stopRun();
        }
    }

    private Duration pause() {
        return run == null && failures > FAILURES_BEFORE_SETTING_ASIDE ? HOPELESS_INTERVAL : CHECK_INTERVAL;
    }

    private void check(Run current) throws InterruptedException {
        try {
            current.bookie().requireHealthy();
            current.generation().requireOwnPast();
        } catch (IOException e) {
            noteFailure(e);
            stopRun();
            return;
        }
        if (peers.copies() > 1 && !space.isFull() && current.bookie().refusesRepairFor(peers.giveUpAfter())) {
            LOG.error("A ledger's file in {} cannot be opened, and so cannot be repaired", directory.store());
            failures = FAILURES_BEFORE_SETTING_ASIDE;
            failingSinceNanos = System.nanoTime() - peers.giveUpAfter().toNanos();
            stopRun();
        } else if (current.repairer().isComplete()) {
            try {
                current.generation().noteRefilled();
                if (!current.equals(clearedAfter)) {
                    directory.discardDamagedStores();
                    clearedAfter = current;
                }
            } catch (IOException e) {
                waiting.warn(
                        "The ledger store is whole, but what its repair has left cannot be cleared away yet: " + e);
            }
        }
    }

    private void restart() throws InterruptedException {
        Catalog.Holdings held;
        try {
            held = Futures.await(holdings());
        } catch (IOException e) {
            waiting.warn("The bookie cannot start again until ZooKeeper answers: " + e.getMessage());
            return;
        }
        if (isBeyondUse()) {
            trySettingStoreAside(held.ledgers());
        }
        try {
            startRun(held);
        } catch (OutOfStepException e) {
            peers.config().known().depart(e.departure());
        } catch (IOException | RuntimeException e) {
            noteFailure(e);
        }
    }

    /**
     * Moves a damaged store aside, so that it can be refilled. The other nodes must first fix the end of every ledger.
     * They must also show that they hold the ledgers, since this store's trouble may pass, and may have struck theirs
     * too.
     */
    private void trySettingStoreAside(Set<Long> held) throws InterruptedException {
        peers.setGivingUpOwnStore(hasFailedForLong());
        try {
            for (long ledgerId : held) {
                requireHeldElsewhere(ledgerId);
            }
            Path aside = directory.setStoreAside();
            failures = 0;
            LOG.error("The ledger store is damaged. It is now in {}, until other nodes have refilled it", aside);
        } catch (IOException e) {
            waiting.warn("The damaged ledger store cannot be replaced until other nodes answer: " + e.getMessage());
        } finally {
            peers.setGivingUpOwnStore(false);
        }
    }

    private void requireHeldElsewhere(long ledgerId) throws IOException, InterruptedException {
        try {
            client.settleFor(peers.self(), ledgerId);
            Futures.awaitTransfer(client.probeCopiesOf(peers.self(), ledgerId));
        } catch (IOException e) {
            if (!Futures.isDeletedLedger(e)) {
                throw e;
            }
        }
    }

    private void startRun(Catalog.Holdings held) throws IOException, InterruptedException {
        StoreGeneration generation = new StoreGeneration(peers.config(), directory, catalog, held);
        Repairer repairer = new Repairer(peers, catalog, client, held.ledgers(), () -> catchingUp);
        LocalBookie bookie =
                new LocalBookie(peers.config(), directory, generation, held.ledgers(), catalog, space, fault -> {
                    client.noteLocalFault(fault);
                    repairer.suspect(fault.ledgerId());
                });
        try {
            directory.loadNativeLibrary();
            GuardedBookie serving = bookie.start();
            repairer.start(serving, new Strays(peers, catalog, client, bookie.store(), directory.store()));
            run = new Run(bookie, repairer, generation);
            failures = 0;
        } catch (IOException | InterruptedException | RuntimeException e) {
            bookie.close();
            throw e;
        }
    }

    private void stopRun() {
        Run stopped = run;
        run = null;
        if (stopped != null) {
            stopped.repairer().close();
            stopped.bookie().close();
        }
    }

    private void noteFailure(Exception failure) {
        if (space.isFull()) {
            waiting.warn("The bookie has stopped until its disk has room: " + failure.getMessage());
            return;
        }
        if (failures++ == 0) {
            failingSinceNanos = System.nanoTime();
        }
        LOG.error("The bookie in {} has failed: {}", directory.store(), ExceptionUtils.getRootCauseMessage(failure));
    }

    /**
     * Tells whether the store has failed often enough to be given up. With two copies the failure must also have
     * lasted, since the other node then seals ledgers from its copy alone.
     */
    private boolean isBeyondUse() {
        return failures >= FAILURES_BEFORE_SETTING_ASIDE
                && switch (peers.copies()) {
                    case 1 -> false;
                    case 2 -> hasFailedForLong();
                    default -> true;
                };
    }

    private boolean hasFailedForLong() {
        return peers.isLong(Duration.ofNanos(System.nanoTime() - failingSinceNanos));
    }

    /**
     * Returns the ledgers that this node should have. It is read before the bookie starts, so that ledgers which first
     * appear in this run need no check.
     */
    private CompletableFuture<Catalog.Holdings> holdings() {
        return catalog.holdingsOf(peers.self());
    }

    /** A taken port is the user's to fix, and must not be mistaken for a damaged store. */
    private void requireFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(peers.config().listenAddress(Port.BOOKIE));
        } catch (IOException e) {
            throw new IOException(
                    "The bookie cannot listen on " + peers.config().listenAddress(Port.BOOKIE) + ": " + e.getMessage(),
                    e);
        }
    }
}
