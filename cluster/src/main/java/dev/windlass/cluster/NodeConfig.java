package dev.windlass.cluster;

import dev.windlass.engine.EngineSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Where one node and its peers are.
 *
 * @param id this node's index in {@code nodes}
 * @param nodes every node of the cluster, in the same order on all of them
 * @param dataDir holds all that this node stores
 * @param bindAddress the local address on which this node listens
 * @param tls what this node shows to its peers and asks of them, unless they trust the network
 */
public record NodeConfig(int id, List<NodeAddress> nodes, Path dataDir, String bindAddress, Optional<NodeTls> tls) {
    private static final String LOOPBACK = "127.0.0.1";

    public NodeConfig {
        nodes = List.copyOf(nodes);
        if (id < 0 || id >= nodes.size()) {
            throw new IllegalArgumentException("There is no node " + id + " in a cluster of " + nodes.size());
        }
        requireSeparatePorts(nodes);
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

    public NodeAddress self() {
        return nodes.get(id);
    }

    /** Returns the nodes that run a ZooKeeper server. Their indexes are their node ids. */
    public List<NodeAddress> voters() {
        return nodes.subList(0, EngineSettings.voters(nodes.size()));
    }

    public boolean isVoter() {
        return id < voters().size();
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
        return voters().stream()
                .map(voter -> voter.hostAndPort(Port.ZOOKEEPER_CLIENT))
                .collect(Collectors.joining(","));
    }

    private static void requireSeparatePorts(List<NodeAddress> nodes) {
        List<NodeAddress> sorted = nodes.stream()
                .sorted(Comparator.comparing(NodeAddress::host).thenComparingInt(NodeAddress::basePort))
                .toList();
        for (int i = 1; i < sorted.size(); i++) {
            NodeAddress first = sorted.get(i - 1);
            NodeAddress second = sorted.get(i);
            if (first.host().equals(second.host()) && second.basePort() - first.basePort() < Port.PER_NODE) {
                throw new IllegalArgumentException("The nodes at %s and %s overlap: each takes %d ports"
                        .formatted(first.hostAndPort(Port.HTTP), second.hostAndPort(Port.HTTP), Port.PER_NODE));
            }
        }
    }
}
