package dev.windlass.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds room for a test cluster, below the ports that the system gives to outgoing connections. */
public final class FreePorts {
    private static final int LOWEST = 10_000;
    private static final int HIGHEST = 19_000;

    private FreePorts() {}

    /** Returns the first of enough consecutive free ports for this many nodes. */
    public static int forNodes(int nodes) {
        while (true) {
            int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST);
            if (IntStream.range(first, first + nodes * Port.PER_NODE).allMatch(FreePorts::isFree)) {
                return first;
            }
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
