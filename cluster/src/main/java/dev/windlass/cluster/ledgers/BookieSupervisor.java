package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.Port;
import dev.windlass.engine.platform.Ledgers.Copies;
import java.io.IOException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's bookie running: it starts it again after a failed write, and empty if its files are beyond use. */
final class BookieSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BookieSupervisor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final int FAILURES_BEFORE_SETTING_ASIDE = 3;
    private static final Duration FORGET_FAILURES_AFTER = Duration.ofMinutes(10);

    private final Peers peers;
    private final Catalog catalog;
    private final LedgerClient client;
    private final StoreDirectory directory;
    private final DiskSpace space;
    private final Thread thread =
            Thread.ofPlatform().name("bookie-supervisor").daemon().unstarted(this::supervise);
    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile @Nullable Run run;
    private int failures;
    private long lastFailureNanos;

    private record Run(LocalBookie bookie, Repairer repairer) {}

    BookieSupervisor(Peers peers, Catalog catalog, LedgerClient client, StoreDirectory directory, DiskSpace space) {
        this.peers = peers;
        this.catalog = catalog;
        this.client = client;
        this.directory = directory;
        this.space = space;
    }

    /** Starts the bookie, or leaves that for later if there is hope: room may be freed, or other nodes have copies. */
    void start() throws IOException, InterruptedException {
        requireFreePort();
        Set<Long> held = awaitHeldLedgers();
        try {
            startRun(held);
        } catch (IOException | RuntimeException e) {
            if (!space.isFull() && !canSealWithoutThisNode()) {
                throw new IOException(
                        "The ledgers in " + directory.store() + " cannot be opened: " + e.getMessage(), e);
            }
            noteFailure(e);
        }
        thread.start();
    }

    Copies copies() {
        if (space.isFull()) {
            return Copies.DISK_FULL;
        }
        Run current = run;
        return current != null && current.repairer().isComplete() ? Copies.COMPLETE : Copies.REPAIRING;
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
            while (!closed.await(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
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

    private void check(Run current) {
        try {
            current.bookie().requireHealthy();
            if (current.repairer().isComplete()) {
                directory.discardDamagedStore();
            }
        } catch (IOException e) {
            noteFailure(e);
            stopRun();
        }
    }

    private void restart() throws InterruptedException {
        Set<Long> held;
        try {
            held = heldLedgers();
            if (failures >= FAILURES_BEFORE_SETTING_ASIDE && canSealWithoutThisNode()) {
                setStoreAside(held);
            }
        } catch (IOException e) {
            LOG.debug("The bookie must wait for other nodes before it starts again", e);
            return;
        }
        try {
            startRun(held);
        } catch (IOException | RuntimeException e) {
            noteFailure(e);
        }
    }

    /**
     * The other nodes must first fix the end of every ledger. If two bookies emptied their stores while a ledger was
     * open, they would outvote the third and cut it short.
     */
    private void setStoreAside(Set<Long> held) throws IOException, InterruptedException {
        for (long ledgerId : held) {
            Futures.awaitUnlessDeleted(client.seal(ledgerId));
        }
        directory.setStoreAside();
        failures = 0;
        LOG.error(
                "The ledger store is damaged. It is now in {}, until other nodes have refilled it",
                directory.damaged());
    }

    private void startRun(Set<Long> held) throws IOException, InterruptedException {
        Repairer repairer = new Repairer(peers, catalog, client, held);
        LocalBookie bookie = new LocalBookie();
        try {
            directory.loadNativeLibraries();
            repairer.start(bookie.start(peers.config(), directory.store(), catalog, space, repairer::suspect));
            run = new Run(bookie, repairer);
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
            LOG.warn("The bookie has stopped until its disk has room: {}", failure.getMessage());
            return;
        }
        boolean recent = System.nanoTime() - lastFailureNanos < FORGET_FAILURES_AFTER.toNanos();
        failures = recent ? failures + 1 : 1;
        lastFailureNanos = System.nanoTime();
        LOG.error("The bookie in {} has failed: {}", directory.store(), failure.toString());
    }

    private boolean canSealWithoutThisNode() {
        return peers.copies() > 2;
    }

    /** Read before the bookie starts, so that ledgers which it first meets in this run need no check. */
    private Set<Long> heldLedgers() throws IOException, InterruptedException {
        return Futures.await(catalog.currentIndex(peers.self())).ledgers();
    }

    private Set<Long> awaitHeldLedgers() throws InterruptedException {
        while (true) {
            try {
                return heldLedgers();
            } catch (IOException e) {
                LOG.info("Waiting for ZooKeeper, to list this node's ledgers: {}", e.getMessage());
                Thread.sleep(CHECK_INTERVAL);
            }
        }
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
