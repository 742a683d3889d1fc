package dev.windlass.cluster.ledgers;

import java.util.Objects;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.meta.MetadataDrivers;

/** How BookKeeper's client is set up. */
final class ClientSettings {
    /** The time-out of reads and appends. Only a request that has been lost takes so long. */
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

        settings.setClientConnectTimeoutMillis(2_000);
        // Use no real time-out, since a slow network or disk may need any time. SilenceWatch and StallWatch give up on
        // a bookie that is silent.
        settings.setReadEntryTimeout(LONGEST_REQUEST_SECONDS);
        settings.setAddEntryTimeout(LONGEST_REQUEST_SECONDS);
        settings.setAddEntryQuorumTimeout(0);
        settings.setTimeoutMonitorIntervalSec(60);

        // Limit how often a ledger changes its bookies. Each change makes its record longer, and a writer that finds
        // only silent bookies must give up.
        settings.setMaxAllowedEnsembleChanges(16);
        return settings;
    }

    /** Returns one of our objects to a class that the client has created by reflection. */
    static <T> T attached(ClientConfiguration settings, Class<T> type) {
        return type.cast(Objects.requireNonNull(settings.getProperty(type.getName())));
    }
}
