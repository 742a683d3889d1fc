package dev.windlass.cluster;

import dev.windlass.cluster.disk.DataDirectory;
import dev.windlass.cluster.disk.MappedScratch;
import dev.windlass.cluster.ledgers.BookKeeperLedgers;
import dev.windlass.cluster.metadata.Voter;
import dev.windlass.cluster.metadata.ZooKeeperMetadata;
import dev.windlass.cluster.metadata.ZooKeeperTls;
import dev.windlass.cluster.network.NettyNetwork;
import dev.windlass.engine.platform.Platform;
import dev.windlass.engine.platform.ThreadScheduler;
import java.io.IOException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops all that one node runs beneath the engine. */
public final class ClusterPlatform implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterPlatform.class);

    private final Deque<AutoCloseable> started = new ConcurrentLinkedDeque<>();
    private final Platform platform;

    private ClusterPlatform(NodeConfig config) throws IOException, InterruptedException {
        config.tls().ifPresent(ZooKeeperTls::applyToProcess);
        try {
            own(DataDirectory.open(config));
            MappedScratch scratch = new MappedScratch(config.dataDir().resolve("scratch"));
            NettyNetwork network = own(NettyNetwork.start(config));
            if (config.isVoter()) {
                own(Voter.start(config));
            }
            ZooKeeperMetadata metadata = own(new ZooKeeperMetadata(config));
            metadata.awaitQuorum();
            BookKeeperLedgers ledgers = own(BookKeeperLedgers.start(config));
            ThreadScheduler scheduler = new ThreadScheduler(Runtime.getRuntime().availableProcessors());
            this.platform = new Platform(scheduler, network, ledgers, metadata, scratch);
        } catch (IOException | InterruptedException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /**
     * Blocks until the voters have a quorum and this node's bookie is up, and logs what it is waiting for.
     *
     * @throws IOException with a message for the operator, such as that the data directory belongs to another node
     */
    public static ClusterPlatform start(NodeConfig config) throws IOException, InterruptedException {
        return new ClusterPlatform(config);
    }

    public Platform platform() {
        return platform;
    }

    /** Stops the parts in the opposite order to their start. Nothing that was confirmed depends on this. */
    @Override
    public void close() {
        for (AutoCloseable part = started.pollLast(); part != null; part = started.pollLast()) {
            try {
                part.close();
            } catch (Exception e) {
                LOG.warn("Could not stop {} cleanly", part.getClass().getSimpleName(), e);
            }
        }
    }

    private <T extends AutoCloseable> T own(T part) {
        started.addLast(part);
        return part;
    }
}
