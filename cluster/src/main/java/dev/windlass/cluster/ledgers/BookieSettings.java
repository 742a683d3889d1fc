package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import org.apache.bookkeeper.conf.ServerConfiguration;

/** How a bookie's server is set up: small, since it shares its process with the engine. */
final class BookieSettings {
    private BookieSettings() {}

    static ServerConfiguration of(NodeConfig config) {
        ServerConfiguration settings = new ServerConfiguration();
        settings.setBookieId(Peers.bookieOf(config.id()).getId());
        settings.setBookiePort(config.self().port(Port.BOOKIE));
        settings.setAllowLoopback(true);
        // A bookie binds the advertised address only if an interface is named. Which one it is does not matter.
        settings.setAdvertisedAddress(config.bindAddress());
        settings.setListeningInterface("default");

        settings.setServerNumIOThreads(1);
        settings.setNumAddWorkerThreads(0);
        settings.setNumReadWorkerThreads(2);
        settings.setNumHighPriorityWorkerThreads(1);
        settings.setNumLongPollWorkerThreads(0);
        settings.setRequestTimerTickDurationMs(1_000);
        settings.setStatisticsEnabled(false);
        // Without throttling, a paused reader cannot hold up the threads that serve all the others.
        settings.setReadWorkerThreadsThrottlingEnabled(false);

        return settings;
    }
}
