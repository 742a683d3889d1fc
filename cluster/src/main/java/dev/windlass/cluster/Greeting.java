package dev.windlass.cluster;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** The first bytes on a connection between nodes, which show that both ends speak one protocol in one cluster. */
public final class Greeting {
    public static final int BYTES = 28;

    private static final int MAGIC = 0x574e_444c;
    private static final int VERSION = 1;

    private Greeting() {}

    /** Returns what this node sends on connecting to a port of another. */
    public static byte[] of(NodeConfig config, int receiver, Port port) {
        return ByteBuffer.allocate(BYTES)
                .putInt(MAGIC)
                .putInt(VERSION)
                .putLong(identity(config))
                .putInt(port.offset())
                .putInt(receiver)
                .putInt(config.id())
                .array();
    }

    /** Checks a greeting that arrived on one of this node's ports, and returns its sender. */
    public static int check(ByteBuffer greeting, NodeConfig config, Port port) throws ProtocolException {
        require(greeting.getInt() == MAGIC, "it is not a Windlass node");
        int version = greeting.getInt();
        require(version == VERSION, "it speaks protocol version " + version + ", and this node version " + VERSION);
        require(greeting.getLong() == identity(config), "it was started with another list of nodes");
        require(greeting.getInt() == port.offset(), "it meant to reach another port");
        int receiver = greeting.getInt();
        require(receiver == config.id(), "it meant to reach node " + receiver + ", and this is node " + config.id());
        int sender = greeting.getInt();
        require(sender >= 0 && sender < config.nodes().size(), "it claims to be node " + sender);
        return sender;
    }

    /** The voters' addresses name a cluster: no two clusters can have the same ones at the same time. */
    private static long identity(NodeConfig config) {
        return ((long) config.zooKeeperConnectString().hashCode() << Integer.SIZE)
                | config.nodes().size();
    }

    private static void require(boolean condition, String reason) throws ProtocolException {
        if (!condition) {
            throw new ProtocolException(reason);
        }
    }
}
