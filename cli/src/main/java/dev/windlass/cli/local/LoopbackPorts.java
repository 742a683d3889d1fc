package dev.windlass.cli.local;

import dev.windlass.cluster.NodeAddress;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.NodeList;
import dev.windlass.cluster.Port;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;

/** Where the nodes of a local cluster listen, and whether they can. */
public final class LoopbackPorts {
    /** The lowest port to try. It is below the range from which systems give ports to outgoing connections. */
    private static final int MIN_PORT = 20_000;

    private static final int MAX_PORT = 27_000;
    private static final int PORT_RANGES_TO_TRY = 100;

    private LoopbackPorts() {}

    /**
     * Returns the first port of a free range. It is chosen at random, so that commands that start together do not
     * all pick the same range.
     */
    public static int anyFree(int nodes) {
        return findFree(nodes, new Random().ints(PORT_RANGES_TO_TRY, MIN_PORT, MAX_PORT))
                .orElseThrow(() -> new CommandFailure("No free ports were found"));
    }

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
            // Skip the port for the Redis protocol. A node can run without it, and reports itself if it is taken.
            for (Port port : EnumSet.complementOf(EnumSet.of(Port.RESP))) {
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
