package dev.windlass.cluster;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * The first bytes on a connection between nodes, which show that both ends are in one cluster and understand each other.
 * Each node speaks a range of protocol versions, and the two ranges must overlap. This layout never changes.
 */
public final class Greeting {
    public static final int BYTES = 32;

    private static final int MAGIC = 0x574e_444c;

    /** Raised by a release that adds something which a later one may come to depend on. */
    static final int NEWEST_VERSION = 4;

    /** Raised by a release that can no longer work beside nodes which lack what a version added. */
    static final int OLDEST_VERSION = 4;

    private Greeting() {}

    /** Returns what this node sends on connecting to a port of another. */
    public static byte[] of(NodeConfig config, int receiver, Port port) {
        return ByteBuffer.allocate(BYTES)
                .putInt(MAGIC)
                .putInt(NEWEST_VERSION)
                .putInt(OLDEST_VERSION)
                .putLong(config.known().list().cluster())
                .putInt(port.offset())
                .putInt(receiver)
                .putInt(config.id())
                .array();
    }

    /** Checks a greeting that arrived on one of this node's ports, and returns its sender. */
    public static int check(ByteBuffer greeting, NodeConfig config, Port port) throws ProtocolException {
        NodeList list = config.known().list();
        require(checkAnyCluster(greeting, config, port) == list.cluster(), "it was started with another list of nodes");
        int sender = greeting.getInt();
        require(sender >= 0 && sender < NodeList.MAX_NODES, "it claims to be node " + sender);
        return sender;
    }

    /** Checks a greeting up to its sender, who may not know its cluster yet, and returns the cluster that it names. */
    public static long checkAnyCluster(ByteBuffer greeting, NodeConfig config, Port port) throws ProtocolException {
        require(greeting.getInt() == MAGIC, "it is not a Windlass node");
        int newest = greeting.getInt();
        require(
                newest >= OLDEST_VERSION,
                "it speaks protocol version " + newest + ", and this node needs at least version " + OLDEST_VERSION);
        int oldest = greeting.getInt();
        require(
                oldest <= NEWEST_VERSION,
                "it needs at least protocol version " + oldest + ", and this node speaks version " + NEWEST_VERSION);
        long cluster = greeting.getLong();
        require(greeting.getInt() == port.offset(), "it meant to reach another port");
        int receiver = greeting.getInt();
        require(receiver == config.id(), "it meant to reach node " + receiver + ", and this is node " + config.id());
        return cluster;
    }

    private static void require(boolean condition, String reason) throws ProtocolException {
        if (!condition) {
            throw new ProtocolException(reason);
        }
    }
}
