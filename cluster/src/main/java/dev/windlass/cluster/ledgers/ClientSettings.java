package dev.windlass.cluster.ledgers;

import java.util.Objects;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.meta.MetadataDrivers;

/** How BookKeeper's client is set up. */
final class ClientSettings {
    /** Only a request that has been mislaid takes so long. */
    static final int LONGEST_REQUEST_SECONDS = 3_600;

    private ClientSettings() {}

    static ClientConfiguration of(Peers peers, Catalog catalog) {
        MetadataDrivers.registerClientDriver(CatalogDriver.SCHEME, CatalogDriver.class);
        ClientConfiguration settings = new ClientConfiguration();
        settings.setMetadataServiceUri(CatalogDriver.SCHEME + "://catalog/");
        settings.setEnsemblePlacementPolicy(Placement.class);
        settings.setProperty(Peers.class.getName(), peers);
        settings.setProperty(Catalog.class.getName(), catalog);

        settings.setNumWorkerThreads(1);
        settings.setThrottleValue(0);
        // Only the older protocol reads in batches.
        settings.setUseV2WireProtocol(true);
        settings.setReorderReadSequenceEnabled(true);
        settings.setFirstSpeculativeReadTimeout(300);

        // These limits are generous, because a whole cluster may be slow. StallWatch leaves one bookie much sooner.
        settings.setClientConnectTimeoutMillis(2_000);
        settings.setReadEntryTimeout(5);
        settings.setAddEntryTimeout(5);
        settings.setAddEntryQuorumTimeout(8);
        settings.setTimeoutMonitorIntervalSec(1);
        // Each change makes the ledger's record longer.
        settings.setMaxAllowedEnsembleChanges(100);
        return settings;
    }

    /** Returns one of our objects to a class that the client has created by reflection. */
    static <T> T attached(ClientConfiguration settings, Class<T> type) {
        return type.cast(Objects.requireNonNull(settings.getProperty(type.getName())));
    }
}
