package dev.windlass.cluster.metadata;

import dev.windlass.cluster.Electorate;
import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.zookeeper.common.IOUtils;
import org.apache.zookeeper.common.Time;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a ZooKeeper server, on a {@link History} that has passed the {@link BootGate}. */
final class EmbeddedServer extends QuorumPeer {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedServer.class);
    private static final Duration ABSTENTION = Duration.ofMillis(1_500);
    private static final Duration USUAL_ELECTION = Duration.ofSeconds(2);
    private static final Duration CONNECT_INTERVAL = Duration.ofMillis(200);
    /**
     * Each new set of voters gets this many server ids of its own. ZooKeeper counts no vote or acknowledgement from an
     * id that it was not started with, so a voter that has missed a change cannot be taken for its successor.
     */
    private static final int IDS_PER_ELECTORATE = 8;

    private static final int FAST_LEADER_ELECTION = 3;
    private static final int UNLIMITED_CONNECTIONS = 0;
    /** After an election, every node of a large cluster connects at once. */
    private static final int CONNECTION_BACKLOG = 4_096;

    private final Patience patience;
    private final ElectionGreetings greetings;
    private final LeaderPace pace;
    private final History history;
    private final HistoryWriter writer;
    private final Replica database;
    private volatile @Nullable LeadingServer term;
    private boolean abstaining;

    /** Whether this server has cast a vote for a leader. Until it has, the election knows of no voter to connect to. */
    private boolean hasBid;

    /** Whether the election's connections have been made anew since this server last had a leader. */
    private boolean hasReconnected;

    private Set<Integer> knownDown = Set.of();
    private long leaderlessSinceMillis = Time.currentElapsedTime();

    private EmbeddedServer(NodeConfig config, History history) throws IOException {
        this.patience = Patience.of(config);
        this.greetings = new ElectionGreetings(config);
        this.pace = new LeaderPace(patience);
        this.history = history;
        this.writer = new HistoryWriter(history);
        this.database = new Replica(writer, config.identity());
    }

    static EmbeddedServer start(NodeConfig config, Electorate electorate, History history) throws IOException {
        EmbeddedServer server = new EmbeddedServer(config, history);
        InetSocketAddress clientAddress = config.listenAddress(Port.ZOOKEEPER_CLIENT);
        ZooKeeperSettings.applyTo(server, server.patience);
        server.setDaemon(true);
        server.setMyid(serverId(electorate, config.id()));
        server.setElectionType(FAST_LEADER_ELECTION);
        server.setTxnFactory(server.writer);
        server.setZKDatabase(server.database);
        server.setQuorumVerifier(new QuorumMaj(members(electorate)), false);
        server.setQuorumListenOnAllIPs(clientAddress.getAddress().isAnyLocalAddress());
        server.initConfigInZKDatabase();
        if (config.tls().isPresent()) {
            ZooKeeperTls.applyTo(server, clientAddress, UNLIMITED_CONNECTIONS, CONNECTION_BACKLOG);
        } else {
            NIOServerCnxnFactory connections = new NIOServerCnxnFactory();
            connections.configure(clientAddress, UNLIMITED_CONNECTIONS, CONNECTION_BACKLOG, false);
            server.setCnxnFactory(connections);
        }
        server.initialize();
        server.start();
        return server;
    }

    HistoryWriter writer() {
        return writer;
    }

    /** Returns the state in memory. It stays valid after the server has stopped. */
    Image image() {
        return new Image(database.getDataTree(), database.getSessionWithTimeOuts());
    }

    /** Tells whether this server leads or follows, or is about to. */
    boolean isActive() {
        return getPeerState() != ServerState.LOOKING;
    }

    /**
     * Drops the election's connections, which are then made again. After a long network outage they are stuck in TCP's
     * back-off.
     */
    void reconnectElection() {
        getQuorumCnxManager().softHalt();
    }

    /** Has the time limits follow this process's {@link Starvation}. Call it every 100 ms or so. */
    void adjustLimits() {
        int silenceMillis = ZooKeeperSettings.silenceMillis(patience);
        if (silenceMillis != getSyncLimit() * getTickTime()) {
            ZooKeeperSettings.applyLimits(this, patience, database.getNodeCount());
        }
        // Change the sockets' time-outs only once the server is serving. Until then they need the longer limit for
        // joining.
        if (getZabState() == ZabState.BROADCAST) {
            for (Socket socket : quorumSockets()) {
                try {
                    // A leader never lowers a time-out, since it cannot tell here which followers are still joining. A
                    // shorter limit still applies to it through its count of ticks.
                    socket.setSoTimeout(
                            leader == null ? silenceMillis : Math.max(silenceMillis, socket.getSoTimeout()));
                } catch (SocketException _) {
                    // The socket is closed, and the next one gets the new limit.
                }
            }
        }
    }

    /**
     * Steps down as leader if this server leads slowly, or the coordinator has found its node slow, and the others can
     * form a quorum without it. Call it every 100 ms or so.
     */
    void checkPace(boolean nodeIsSlow) {
        Leader leading = leader;
        if (leading == null
                || getZabState() != ZabState.BROADCAST
                || leading.getForwardingFollowers().size() <= getView().size() / 2) {
            pace.reset();
        } else if (pace.isTooSlow(
                nodeIsSlow,
                Time.currentElapsedTime(),
                leading.getLastProposed(),
                database.getDataTreeLastProcessedZxid())) {
            // Step down first, since the log may be on the disk that hangs.
            stepDown();
            LOG.warn("Node {} is slow, so it lets another voter lead", getMyId() % IDS_PER_ELECTORATE);
        }
    }

    /**
     * Leaves a silent leader at once when the coordinator counts its node as down, without waiting for the time-out.
     * Only a change counts, so a wrong or old report costs one election at most. Call it every 100 ms or so.
     */
    void leaveLeaderIfDown(Set<Integer> down) {
        int leading = (int) (getLeaderId() % IDS_PER_ELECTORATE);
        boolean isNews = down.contains(leading) && !knownDown.contains(leading);
        knownDown = down;
        if (isNews && leader == null && getZabState() == ZabState.BROADCAST) {
            quorumSockets().forEach(IOUtils::closeStream);
        }
    }

    /**
     * Returns the state that this voter names in elections. It claims no term that is over, though it may still be waiting for its disk
     * in that term. The others would keep going back to it, each on the word of those that had just done so.
     */
    @Override
    public synchronized ServerState getPeerState() {
        return leader != null && term != null && term.isTermOver() ? ServerState.LOOKING : super.getPeerState();
    }

    /** Logs one line for each change of leader, in place of ZooKeeper's stack traces. */
    @Override
    public void setZabState(ZabState state) {
        if (getZabState() == ZabState.BROADCAST) {
            leaderlessSinceMillis = Time.currentElapsedTime();
            hasReconnected = false;
        } else if (state == ZabState.BROADCAST) {
            pace.noteElection(Time.currentElapsedTime());
            LOG.info(
                    "Node {} leads the voters in epoch {}. This voter was without a leader for {} ms",
                    getLeaderId() % IDS_PER_ELECTORATE,
                    getCurrentEpoch(),
                    Time.currentElapsedTime() - leaderlessSinceMillis);
        }
        super.setZabState(state);
    }

    @Override
    public QuorumCnxManager createCnxnManager() {
        return new QuorumCnxManager(
                this,
                getMyId(),
                getView(),
                greetings,
                greetings,
                getTickTime() * getSyncLimit(),
                getQuorumListenOnAllIPs(),
                quorumCnxnThreadsSize,
                /* quorumSaslAuthEnabled= */ false);
    }

    /** The epochs come from the history. ZooKeeper's own files for them have no checksum, and cost a sync each. */
    @Override
    public long getAcceptedEpoch() {
        return history.promisedEpoch();
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        writer.guarded(() -> history.promise(epoch));
    }

    @Override
    public long getCurrentEpoch() {
        return history.epoch();
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        writer.joinEpoch(database.joinEpoch(epoch));
    }

    /**
     * Starts an election. A server that has just stopped leading is the likely cause, so it pauses first and lets the
     * others elect. It could otherwise win again, even if it can only send and not hear.
     */
    @Override
    protected Election makeLEStrategy() {
        if (abstaining) {
            abstaining = false;
            try {
                Thread.sleep(ABSTENTION);
            } catch (InterruptedException e) {
                interrupt();
            }
        }
        ZooKeeperSettings.applyLimits(this, patience, database.getNodeCount());
        return super.makeLEStrategy();
    }

    /**
     * Creates the leader's side. A voter that has promised a later epoch, in an election that came to nothing, can
     * never follow this leader. So the leader then makes the same promise and steps down, and the next epoch is late
     * enough for all.
     */
    @Override
    protected Leader makeLeader(FileTxnSnapLog files) throws IOException {
        // Sit out the next election only with three or more voters. With fewer, none can end without this one.
        abstaining = getView().size() >= 3;
        LeadingServer leading = new LeadingServer(files, this, database);
        term = leading;
        return new Leader(this, leading) {
            @Override
            public long getEpochToPropose(long voter, long promised) throws InterruptedException, IOException {
                long epoch = super.getEpochToPropose(voter, promised);
                if (promised > epoch && getZabState() == ZabState.BROADCAST) {
                    setAcceptedEpoch(promised);
                    stepDown();
                }
                return epoch;
            }
        };
    }

    /**
     * Returns the position that this voter's vote claims. That must cover all that it has acknowledged, so it reloads
     * from disk if a leader's state has replaced some of that in memory.
     */
    @Override
    public long getLastLoggedZxid() {
        // The election calls this before it casts a vote, and before it weighs another's.
        if (Thread.currentThread() == this) {
            awaitMajorityInReach();
            hasBid = true;
        }
        if (!database.isInitialized()
                || (!isActive() && database.getDataTreeLastProcessedZxid() < history.position())) {
            database.clear();
            try {
                database.loadDataBase();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return database.getDataTreeLastProcessedZxid();
    }

    /**
     * Holds this voter's vote back while it cannot reach a majority. Voters pass the best candidate on, also to those
     * that cannot reach it, so one that reaches only a few would win every round and never lead. Waiting is safe, since
     * any slow process may do the same.
     */
    private void awaitMajorityInReach() {
        if (hasLongBeenLeaderless() && !hasReconnected) {
            // A connection whose packets are dropped stays open, so only new ones show who is in reach.
            hasReconnected = true;
            reconnectElection();
        }
        while (hasLongBeenLeaderless() && isRunning() && !isActive() && !reachesMajority()) {
            getQuorumCnxManager().connectAll();
            try {
                Thread.sleep(CONNECT_INTERVAL.multipliedBy(Starvation.factorOfProcess()));
            } catch (InterruptedException e) {
                interrupt();
                return;
            }
        }
    }

    private boolean hasLongBeenLeaderless() {
        return hasBid && Time.currentElapsedTime() - leaderlessSinceMillis > USUAL_ELECTION.toMillis();
    }

    private boolean reachesMajority() {
        long inReach = getView().keySet().stream()
                .filter(voter -> voter == getMyId() || getQuorumCnxManager().connectedToPeer(voter))
                .count();
        return inReach > getView().size() / 2;
    }

    /** Returns this server's connection to its leader, or those to its followers. */
    private List<Socket> quorumSockets() {
        Leader leading = leader;
        Follower following = follower;
        if (leading != null) {
            return leading.getForwardingFollowers().stream()
                    .map(LearnerHandler::getSocket)
                    .toList();
        }
        return Stream.ofNullable(following == null ? null : following.getSocket())
                .toList();
    }

    private void stepDown() {
        if (getActiveServer() instanceof LeadingServer leading) {
            leading.stepDown();
        }
    }

    private static long serverId(Electorate electorate, int node) {
        return (long) electorate.number() * IDS_PER_ELECTORATE + node;
    }

    private static Map<Long, QuorumServer> members(Electorate electorate) {
        Map<Long, QuorumServer> members = new HashMap<>();
        for (NodeAddress voter : electorate.voters()) {
            long id = serverId(electorate, members.size());
            QuorumServer member =
                    new QuorumServer(id, voter.resolve(Port.ZOOKEEPER_QUORUM), voter.resolve(Port.ZOOKEEPER_ELECTION));
            member.hostname = ElectionGreetings.nameOf(members.size());
            members.put(id, member);
        }
        return members;
    }
}
