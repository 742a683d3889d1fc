package dev.windlass.cluster;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.platform.Crowding;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Where one node and its peers are.
 *
 * @param id this node's place in the list of nodes
 * @param known the list of nodes, which may change while the node runs
 * @param dataDir holds all that this node stores
 * @param bindAddress the local address on which this node listens
 * @param tls what this node shows to its peers and asks of them, unless they trust the network
 */
public record NodeConfig(int id, KnownNodes known, Path dataDir, String bindAddress, Optional<NodeTls> tls) {
    private static final String LOOPBACK = "127.0.0.1";
    private static final int NODES_AT_FULL_PACE = 100;

    /**
     * {@code nodes} has this node at the index {@code id}. That list holds until the cluster has agreed on another
     * list.
     */
    public NodeConfig(int id, List<NodeAddress> nodes, Path dataDir, String bindAddress, Optional<NodeTls> tls) {
        this(id, new KnownNodes(id, NodeList.first(nodes)), dataDir, bindAddress, tls);
        if (id < 0 || self().equals(NodeAddress.NONE)) {
            throw new IllegalArgumentException("There is no node " + id + " in a cluster of " + nodes.size());
        }
    }

    /** Describes a node without TLS. */
    public NodeConfig(int id, List<NodeAddress> nodes, Path dataDir, String bindAddress) {
        this(id, nodes, dataDir, bindAddress, Optional.empty());
    }

    /** Describes one node of a cluster on this machine, whose nodes take consecutive ports from {@code firstPort}. */
    public static NodeConfig onLoopback(int id, int nodes, int firstPort, Path dataDir) {
        List<NodeAddress> addresses = IntStream.range(0, nodes)
                .mapToObj(node -> new NodeAddress(LOOPBACK, firstPort + node * Port.PER_NODE))
                .toList();
        return new NodeConfig(id, addresses, dataDir, LOOPBACK);
    }

    public ClusterIdentity identity() {
        return known.identity();
    }

    public NodeAddress self() {
        return known.configured().addressOf(id);
    }

    /** Returns every node's address, by id, as of now. */
    public List<NodeAddress> nodes() {
        return known.list().addresses();
    }

    /** Returns the nodes that run a ZooKeeper server now. Their indexes are their node ids. */
    public List<NodeAddress> voters() {
        return known.list().electorate().voters();
    }

    /** Returns the voters, if this process is one of them. */
    public Optional<Electorate> ownElectorate() {
        NodeList list = known.settledList();
        return isVoter() && known.isListed(list) ? Optional.of(list.electorate()) : Optional.empty();
    }

    /** Tells whether this node votes, or will once it has joined. */
    public boolean isVoter() {
        return id < EngineSettings.MAX_VOTERS;
    }

    /**
     * Stretches the interval of a chore that asks the voters, so that their idle load stops growing at 100 nodes. It is
     * also stretched while the process is short of CPU: see {@link Crowding}.
     */
    public Duration spaced(Duration inSmallCluster) {
        int factor = Math.max(Crowding.factorOfProcess(), known.lineup().count() / NODES_AT_FULL_PACE);
        return Duration.ofNanos(factor * inSmallCluster.toNanos());
    }

    public InetSocketAddress listenAddress(Port port) {
        return new InetSocketAddress(bindAddress, self().port(port));
    }

    /** Listens on one of this node's ports. */
    public ServerSocket listen(Port port) throws IOException {
        ServerSocket listener = tls.isPresent() ? tls.get().unboundListener() : new ServerSocket();
        try {
            listener.bind(listenAddress(port));
            return listener;
        } catch (IOException e) {
            listener.close();
            throw cannotListen(port, e);
        }
    }

    /** Returns a socket with which to call a port that a peer has opened with {@link #listen}. */
    public Socket unconnectedSocket() throws IOException {
        return tls.isPresent() ? tls.get().unconnectedSocket() : new Socket();
    }

    /** Explains to an operator why one of this node's ports could not be opened. */
    public IOException cannotListen(Port port, Throwable cause) {
        return new IOException(
                "Node %d cannot listen on %s, port %d: %s"
                        .formatted(id, bindAddress, self().port(port), cause.getMessage()),
                cause);
    }

    public String zooKeeperConnectString() {
        return NodeAddress.join(voters(), Port.ZOOKEEPER_CLIENT);
    }
}
