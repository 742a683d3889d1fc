package dev.windlass.cluster.metadata;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Crowding;
import java.time.Duration;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** Keeps what a voter's metadata needs of the heap in the node's account, from where it also reaches the cluster's budget. */
public final class VoterMemory implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** A znode's objects take 330 bytes beside its path and data, and each encoded copy 80. */
    private static final int BYTES_PER_ZNODE = 330 + 2 * 80;

    /** The data is in memory three times: the tree itself, and two encoded copies while a {@link Snapshot} is made. */
    private static final int COPIES_OF_DATA = 3;

    /** This much is not counted, since it is part of what every node sets aside for its own objects. */
    private static final int UNCOUNTED_BYTES = 2 << 20;

    private final Thread thread;

    public VoterMemory(Voter voter, MemoryAccount account) {
        thread = Thread.ofVirtual().name("voter-memory").start(() -> keepCounted(voter, account));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private static void keepCounted(Voter voter, MemoryAccount account) {
        try (Reservation counted = account.openGauge(Use.METADATA)) {
            while (true) {
                EmbeddedServer server = voter.server();
                // Measure only a running server. One that stops, or takes its leader's state, will soon have as much
                // again.
                if (server != null && server.getZabState() == QuorumPeer.ZabState.BROADCAST) {
                    counted.resize(Math.max(0, neededBytes(server.image().tree()) - UNCOUNTED_BYTES));
                }
                Thread.sleep(Crowding.stretch(INTERVAL));
            }
        } catch (InterruptedException _) {
            // The node is stopping.
        }
    }

    private static long neededBytes(DataTree tree) {
        return (long) BYTES_PER_ZNODE * tree.getNodeCount() + COPIES_OF_DATA * tree.cachedApproximateDataSize();
    }
}
