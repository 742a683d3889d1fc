package dev.windlass.server.local;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Port;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Where the nodes of a local cluster listen, and whether they can. */
final class LoopbackPorts {
    private LoopbackPorts() {}

    /** Returns the list with which a cluster is created. */
    static NodeList firstList(int nodes, int firstPort) {
        return NodeConfig.onLoopback(0, nodes, firstPort, Path.of("")).known().list();
    }

    /** Returns the first of the candidates from which a cluster could take all its ports. */
    static OptionalInt findFree(int nodes, IntStream firstPorts) {
        return firstPorts
                .filter(first -> findBusy(firstList(nodes, first).addresses()).isEmpty())
                .findFirst();
    }

    /** Returns a port that the nodes would need and cannot have, with the reason. */
    static Optional<String> findBusy(List<NodeAddress> addresses) {
        for (NodeAddress node : addresses) {
            for (Port port : Port.values()) {
                try (ServerSocket probe = new ServerSocket()) {
                    probe.bind(new InetSocketAddress(node.host(), node.port(port)));
                } catch (IOException e) {
                    return Optional.of(node.hostAndPort(port) + ": " + e.getMessage());
                }
            }
        }
        return Optional.empty();
    }
}
