package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.disk.DataDirectory;
import dev.windlass.cluster.disk.DiskCalls;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.protocol.TimeLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.bookkeeper.client.BKException;

/**
 * One node's <em>bookie</em> (BookKeeper's storage server), its client of all bookies, and the repair of its copies.
 */
public final class BookKeeperLedgers implements Ledgers, AutoCloseable {
    private static final Duration GIVE_UP_ON_NODE_AFTER = Duration.ofMillis(TimeLimits.WAIT_FOR_RETURN_MILLIS);

    private final Peers peers;
    private final Catalog catalog;
    private final LedgerClient client;
    private final BookieSupervisor supervisor;

    private volatile BooleanSupplier catalogIsSound = () -> true;
    private volatile BooleanSupplier diskRefusesWrites = () -> false;

    private BookKeeperLedgers(Peers peers, Catalog catalog, LedgerClient client, BookieSupervisor supervisor) {
        this.peers = peers;
        this.catalog = catalog;
        this.client = client;
        this.supervisor = supervisor;
    }

    /** Starts this node's part of the store. It waits for ZooKeeper, but for no other bookie. */
    public static BookKeeperLedgers start(NodeConfig config) throws IOException, InterruptedException {
        return start(config, GIVE_UP_ON_NODE_AFTER, DiskSpace.of(config.dataDir()));
    }

    public static Path directoryOf(NodeConfig config) {
        return DataDirectory.ledgersIn(config.dataDir());
    }

    static BookKeeperLedgers start(NodeConfig config, Duration giveUpOnNodeAfter, DiskSpace space)
            throws IOException, InterruptedException {
        Peers peers = new Peers(config, giveUpOnNodeAfter, System::nanoTime);
        Catalog catalog = new Catalog(config);
        LedgerClient client = null;
        try {
            UUID cluster = catalog.join();
            StoreDirectory directory = new StoreDirectory(directoryOf(config), cluster);
            catalog.declareZone(config.id());
            client = new LedgerClient(peers, catalog);
            BookieSupervisor supervisor = new BookieSupervisor(peers, catalog, client, directory, space);
            supervisor.start();
            return new BookKeeperLedgers(peers, catalog, client, supervisor);
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (client != null) {
                client.close();
            }
            catalog.close();
            throw e;
        }
    }

    /** Adds a condition for {@link #copies} to be complete: a voter's copy of the {@link Catalog} must be sound too. */
    public void alsoRequire(BooleanSupplier soundCatalog) {
        catalogIsSound = soundCatalog;
    }

    /**
     * Has the disk count as full while a test holds. One that has room but takes no writes is of no more use than a
     * full one.
     */
    public void countAsFullWhile(BooleanSupplier refusingWrites) {
        diskRefusesWrites = refusingWrites;
    }

    @Override
    public CompletableFuture<Writer> create(String owner) {
        // Read the zones first if some are missing. In a new cluster the last nodes may have declared theirs only a
        // moment ago.
        CompletableFuture<?> zonesKnown =
                peers.awaitsZones() ? catalog.readZones() : CompletableFuture.completedFuture(null);
        return zonesKnown
                .thenCompose(_ -> LedgerWriter.create(client, catalog, owner))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(explain(failure)));
    }

    /**
     * Improves the message of a failed creation. Stores that are all being refilled after losing their disks refuse a
     * ledger together, which BookKeeper reports as too few bookies.
     */
    private Throwable explain(Throwable failure) {
        return supervisor.isRefilling()
                        && BKException.getExceptionCode(failure) == BKException.Code.NotEnoughBookiesException
                ? new IOException(
                        "Too few nodes take it, and node %d has an empty or old disk. Start any that are down, and put back the disks that they last ran on"
                                .formatted(peers.self()))
                : failure;
    }

    @Override
    public CompletableFuture<List<Long>> ownedBy(String owner) {
        return catalog.ownedBy(owner);
    }

    @Override
    public CompletableFuture<Reader> seal(long ledgerId) {
        return LedgerReader.seal(client, ledgerId);
    }

    @Override
    public CompletableFuture<Reader> peek(long ledgerId, int entries) {
        return LedgerReader.peek(client, ledgerId, entries);
    }

    @Override
    public CompletableFuture<Void> delete(long ledgerId) {
        return catalog.delete(ledgerId);
    }

    @Override
    public CompletableFuture<Boolean> reaches(int node) {
        return client.reaches(node);
    }

    @Override
    public boolean meetsSilence() {
        return peers.haveSeveralFailedUnannounced();
    }

    @Override
    public void avoid(Set<Integer> nodes) {
        peers.avoid(nodes);
    }

    @Override
    public void avoidSlow(Set<Integer> nodes) {
        peers.avoidSlow(nodes);
        if (!nodes.isEmpty()) {
            client.stallWatch().wake();
        }
    }

    @Override
    public void setThrifty(boolean thrifty) {}

    @Override
    public void setCatchingUp(boolean catchingUp) {
        supervisor.setCatchingUp(catchingUp);
    }

    @Override
    public Copies copies() {
        // A node that is about to end must not let the cluster pass for fully replicated.
        if (peers.config().known().departure().isDone()) {
            return Copies.REPAIRING;
        }
        Copies copies = diskRefusesWrites.getAsBoolean() ? Copies.DISK_FULL : supervisor.copies();
        boolean isSound = catalogIsSound.getAsBoolean()
                && !DiskCalls.OF_PROCESS.isAnyHung()
                && !client.stallWatch().isAnyNotaryDue();
        return copies == Copies.COMPLETE && !isSound ? Copies.REPAIRING : copies;
    }

    @Override
    public int crowdedLedgers() {
        return supervisor.crowdedLedgers();
    }

    @Override
    public void close() {
        supervisor.close();
        client.close();
        catalog.close();
    }
}
