package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.DirectBuffers;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.UncleanShutdownDetection;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.replication.ReplicationException;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.tls.SecurityException;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of this node's bookie, from opening its files until it is closed or fails. */
final class LocalBookie implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalBookie.class);

    private final NodeConfig config;
    private final StoreDirectory directory;
    private final Catalog catalog;
    private final LedgerStore store;
    private final StoreUpkeep upkeep;
    private final GuardedBookie bookie;
    private @Nullable BookieServer server;

    /**
     * Sets up the bookie, without starting it.
     *
     * @param held the ledgers of which this node has had a copy
     */
    LocalBookie(
            NodeConfig config,
            StoreDirectory directory,
            StoreGeneration generation,
            Set<Long> held,
            Catalog catalog,
            DiskSpace space,
            Consumer<ReadFault> onFault)
            throws IOException {
        this.config = config;
        this.directory = directory;
        this.catalog = catalog;
        store = new LedgerStore(directory.store(), DurableFiles::sync);
        upkeep = new StoreUpkeep(config, store, generation, catalog, space.journalBytes());
        bookie = new GuardedBookie(store, generation, held, catalog, space, onFault);
    }

    /** Replays the journal and starts to serve. Must be closed also if it fails. */
    GuardedBookie start() throws IOException, InterruptedException {
        store.recover();
        Path oldStore = directory.takeOldStore();
        if (Files.exists(oldStore)) {
            EntryLogImport.run(oldStore, Futures.awaitZooKeeper(catalog::allLedgers), store);
        }
        try {
            server = new BookieServer(
                    BookieSettings.of(config),
                    bookie,
                    NullStatsLogger.INSTANCE,
                    DirectBuffers.POOL,
                    new AlwaysChecked());
        } catch (BookieException | KeeperException | ReplicationException | SecurityException e) {
            throw new IOException(e);
        }
        BookieConnections.acceptCalls(server, config);
        server.start();
        upkeep.start();
        requireHealthy();
        return bookie;
    }

    LedgerStore store() {
        return store;
    }

    /** Tells whether some ledger's file has taken none of the entries that were to repair it for so long. */
    boolean refusesRepairFor(Duration span) {
        return store.refusesRestoresFor(span);
    }

    void requireHealthy() throws IOException {
        store.requireHealthy();
        if (server == null || !server.isRunning()) {
            throw new IOException("The bookie's server has stopped");
        }
    }

    @Override
    public void close() {
        if (server != null) {
            server.shutdown();
        }
        upkeep.close();
        try (store) {
            store.checkpoint();
        } catch (IOException e) {
            LOG.debug("The journal is left for the next start", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /**
     * Tells BookKeeper that the last shutdown was unclean. Every start checks every copy, so how the last run really
     * ended does not matter.
     */
    private static final class AlwaysChecked implements UncleanShutdownDetection {
        @Override
        public void registerStartUp() {}

        @Override
        public void registerCleanShutdown() {}

        @Override
        public boolean lastShutdownWasUnclean() {
            return true;
        }
    }
}
