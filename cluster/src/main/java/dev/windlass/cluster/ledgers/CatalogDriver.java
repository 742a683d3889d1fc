package dev.windlass.cluster.ledgers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.Port;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.meta.LayoutManager;
import org.apache.bookkeeper.meta.LedgerAuditorManager;
import org.apache.bookkeeper.meta.LedgerIdGenerator;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.LedgerManagerFactory;
import org.apache.bookkeeper.meta.LedgerUnderreplicationManager;
import org.apache.bookkeeper.meta.MetadataClientDriver;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.GenericCallback;
import org.apache.bookkeeper.stats.StatsLogger;
import org.apache.bookkeeper.versioning.LongVersion;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Plugs the {@link Catalog} and the list of nodes into BookKeeper's client, which creates it by reflection.
 * Bookies do not register, so nothing here depends on a ZooKeeper session, and no node watches another.
 */
final class CatalogDriver implements MetadataClientDriver {
    static final String SCHEME = "windlass";

    @SuppressWarnings("NullAway.Init") // The client calls initialize first.
    private ClientConfiguration settings;

    @Override
    public MetadataClientDriver initialize(
            ClientConfiguration settings, ScheduledExecutorService scheduler, StatsLogger stats, Optional<Object> ctx) {
        this.settings = settings;
        return this;
    }

    @Override
    public String getScheme() {
        return SCHEME;
    }

    @Override
    public RegistrationClient getRegistrationClient() {
        return new ListedBookies(ClientSettings.attached(settings, Peers.class));
    }

    @Override
    public LedgerManagerFactory getLedgerManagerFactory() {
        return new Managers(
                ClientSettings.attached(settings, Catalog.class), ClientSettings.attached(settings, Peers.class));
    }

    @Override
    public LayoutManager getLayoutManager() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setSessionStateListener(SessionStateListener listener) {}

    @Override
    public void close() {}

    private record ListedBookies(Peers peers) implements RegistrationClient {
        @Override
        public CompletableFuture<Versioned<BookieServiceInfo>> getBookieServiceInfo(BookieId bookie) {
            NodeAddress node = peers.config().known().list().addressOf(Peers.nodeOf(bookie));
            if (node.equals(NodeAddress.NONE) || !peers.isWorthCalling(Peers.nodeOf(bookie))) {
                return CompletableFuture.failedFuture(new BKException.BKBookieHandleNotAvailableException());
            }
            BookieServiceInfo.Endpoint endpoint = new BookieServiceInfo.Endpoint(
                    "bookie",
                    node.port(Port.BOOKIE),
                    BookieConnections.STAND_IN_HOST,
                    "bookie-rpc",
                    List.of(),
                    List.of());
            return unchanging(new BookieServiceInfo(Map.of(), List.of(endpoint)));
        }

        @Override
        public CompletableFuture<Versioned<Set<BookieId>>> getAllBookies() {
            return unchanging(peers.config()
                    .known()
                    .lineup()
                    .nodes()
                    .mapToObj(Peers::bookieOf)
                    .collect(Collectors.toSet()));
        }

        @Override
        public CompletableFuture<Versioned<Set<BookieId>>> getWritableBookies() {
            return getAllBookies();
        }

        @Override
        public CompletableFuture<Versioned<Set<BookieId>>> getReadOnlyBookies() {
            return unchanging(Set.of());
        }

        @Override
        public CompletableFuture<Void> watchWritableBookies(RegistrationListener listener) {
            return getWritableBookies().thenAccept(listener::onBookiesChanged);
        }

        @Override
        public CompletableFuture<Void> watchReadOnlyBookies(RegistrationListener listener) {
            return getReadOnlyBookies().thenAccept(listener::onBookiesChanged);
        }

        @Override
        public void unwatchWritableBookies(RegistrationListener listener) {}

        @Override
        public void unwatchReadOnlyBookies(RegistrationListener listener) {}

        @Override
        public void close() {}

        private static <T> CompletableFuture<Versioned<T>> unchanging(T value) {
            return completedFuture(new Versioned<>(value, new LongVersion(0)));
        }
    }

    /** Gives ledgers random ids. Those cost no write to ZooKeeper, and never clash with the entries on an old disk. */
    private record RandomIds(SecureRandom random) implements LedgerIdGenerator {
        @Override
        public void generateLedgerId(GenericCallback<Long> callback) {
            callback.operationComplete(BKException.Code.OK, random.nextLong(Entries.FIRST_LEDGER_ID, Long.MAX_VALUE));
        }

        @Override
        public void close() {}
    }

    private record Managers(Catalog catalog, Peers peers) implements LedgerManagerFactory {
        @Override
        public LedgerIdGenerator newLedgerIdGenerator() {
            return new RandomIds(new SecureRandom());
        }

        @Override
        public LedgerManager newLedgerManager() {
            return new CatalogLedgerManager(catalog, peers);
        }

        @Override
        public int getCurrentVersion() {
            return 1;
        }

        @Override
        @SuppressWarnings("rawtypes") // As the interface declares it.
        public LedgerManagerFactory initialize(AbstractConfiguration settings, LayoutManager layout, int version) {
            return this;
        }

        @Override
        public LedgerUnderreplicationManager newLedgerUnderreplicationManager() {
            throw new UnsupportedOperationException();
        }

        @Override
        public LedgerAuditorManager newLedgerAuditorManager() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void format(AbstractConfiguration<?> settings, LayoutManager layout) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean validateAndNukeExistingCluster(AbstractConfiguration<?> settings, LayoutManager layout) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
