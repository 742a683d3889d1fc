package dev.windlass.cluster.metadata;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;

/** One run of a ZooKeeper server, on a {@link History} that has passed the boot gate. */
final class EmbeddedServer extends QuorumPeer {
    private static final int FAST_LEADER_ELECTION = 3;
    private static final int UNLIMITED_CONNECTIONS = 0;
    /** After an election, every node of a large cluster connects at once. */
    private static final int CONNECTION_BACKLOG = 4_096;

    private final Object promiseLock = new Object();
    private final History history;
    private final HistoryWriter writer;
    private final ZKDatabase database;

    private EmbeddedServer(History history) throws IOException {
        this.history = history;
        this.writer = new HistoryWriter(history);
        this.database = new ZKDatabase(writer) {
            @Override
            public void addCommittedProposal(Request request) {
                // Followers are always sent the whole state, so the last 500 writes need not be held in memory.
            }
        };
    }

    static EmbeddedServer start(NodeConfig config, History history) throws IOException {
        EmbeddedServer server = new EmbeddedServer(history);
        InetSocketAddress clientAddress = config.listenAddress(Port.ZOOKEEPER_CLIENT);
        ZooKeeperSettings.applyTo(server);
        server.setDaemon(true);
        server.setMyid(config.id());
        server.setElectionType(FAST_LEADER_ELECTION);
        server.setTxnFactory(server.writer);
        server.setZKDatabase(server.database);
        server.setQuorumVerifier(new QuorumMaj(members(config)), false);
        server.setQuorumListenOnAllIPs(clientAddress.getAddress().isAnyLocalAddress());
        server.initConfigInZKDatabase();
        NIOServerCnxnFactory connections = new NIOServerCnxnFactory();
        connections.configure(clientAddress, UNLIMITED_CONNECTIONS, CONNECTION_BACKLOG, false);
        server.setCnxnFactory(connections);
        server.initialize();
        server.start();
        return server;
    }

    HistoryWriter writer() {
        return writer;
    }

    /** Tells whether this server leads or follows, or is about to. */
    boolean isActive() {
        return getPeerState() != ServerState.LOOKING;
    }

    /** Drops the election's connections, which are then made again. After a long cut they sit in TCP back-off. */
    void reconnectElection() {
        getQuorumCnxManager().softHalt();
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        synchronized (promiseLock) {
            if (epoch > getAcceptedEpoch()) {
                writer.guarded(() -> {
                    history.promise(epoch);
                    super.setAcceptedEpoch(epoch);
                });
            }
        }
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        writer.joinEpoch(epoch, database);
        writer.guarded(() -> super.setCurrentEpoch(epoch));
    }

    /**
     * A voter that has promised a later epoch, in an election that came to nothing, can never follow this leader. So the
     * leader makes the same promise and steps down, and the next epoch is late enough for all.
     */
    @Override
    protected Leader makeLeader(FileTxnSnapLog files) throws IOException {
        LeaderZooKeeperServer leading = new LeaderZooKeeperServer(files, this, database);
        return new Leader(this, leading) {
            @Override
            public long getEpochToPropose(long voter, long promised) throws InterruptedException, IOException {
                long epoch = super.getEpochToPropose(voter, promised);
                if (promised > epoch && leading.isRunning()) {
                    leading.shutdown();
                    setAcceptedEpoch(promised);
                }
                return epoch;
            }
        };
    }

    /** A vote must cover all that this voter has acknowledged, and a leader's state may have replaced some of that. */
    @Override
    public long getLastLoggedZxid() {
        if (!isActive() && database.getDataTreeLastProcessedZxid() < history.position()) {
            database.clear();
        }
        return super.getLastLoggedZxid();
    }

    private static Map<Long, QuorumServer> members(NodeConfig config) {
        Map<Long, QuorumServer> members = new HashMap<>();
        for (NodeAddress voter : config.voters()) {
            long id = members.size();
            members.put(
                    id,
                    new QuorumServer(id, voter.resolve(Port.ZOOKEEPER_QUORUM), voter.resolve(Port.ZOOKEEPER_ELECTION)));
        }
        return members;
    }
}
