package dev.windlass.ports;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/**
 * Finds room for a test cluster. A port that is free now may belong to a node that another test has killed and will
 * start again, so each JVM claims a block of ports for itself, by listening on the first of them until it ends.
 */
public final class FreePorts {
    private static final int LOWEST = 10_000;
    /** From here on, systems give ports to outgoing connections. */
    private static final int END = 32_768;

    private static final int BLOCK_PORTS = 400;
    private static final int PORTS_PER_NODE = 10;
    private static final ServerSocket CLAIM = claimBlock();

    private static int nextOffset = 1;

    private FreePorts() {}

    /** Returns the first of enough consecutive free ports for this many nodes, and for what runs beside them. */
    public static synchronized int forNodes(int nodes) {
        int count = (nodes + 1) * PORTS_PER_NODE;
        for (int tries = 0; tries < BLOCK_PORTS && count < BLOCK_PORTS; tries++) {
            int offset = nextOffset + count <= BLOCK_PORTS ? nextOffset : 1;
            nextOffset = offset + count;
            int first = CLAIM.getLocalPort() + offset;
            if (IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
                return first;
            }
        }
        throw new IllegalStateException("No " + count + " ports in a row are free after " + CLAIM.getLocalPort());
    }

    private static ServerSocket claimBlock() {
        for (int port = LOWEST; port + BLOCK_PORTS <= END; port += BLOCK_PORTS) {
            try {
                return listen(port);
            } catch (IOException _) {
                // Another JVM has this block.
            }
        }
        throw new IllegalStateException("Every block of ports from " + LOWEST + " is claimed");
    }

    private static boolean isFree(int port) {
        try (var _ = listen(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
