package dev.windlass.cluster;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;

/**
 * The first bytes on a connection between nodes, which show that both ends are in one cluster and understand each other.
 * Each node speaks a range of protocol versions, and the two ranges must overlap.
 *
 * @param firstList the sender's {@link NodeList#cluster}
 * @param cluster the sender's {@link ClusterIdentity}, unless it has none yet
 */
public record Greeting(int sender, long firstList, Optional<UUID> cluster) {
    public static final int BYTES = 48;

    /** The length of a greeting's start, which holds the protocol's versions. Its layout never changes, so any two releases can read it. */
    public static final int VERSION_BYTES = 12;

    private static final int MAGIC = 0x574e_444c;
    private static final UUID NO_CLUSTER = new UUID(0, 0);

    /**
     * The newest protocol version that this node speaks. A release raises it when it adds something that a later one may come to
     * depend on.
     */
    static final int NEWEST_VERSION = 7;

    /**
     * The oldest protocol version that this node accepts. A release raises it when it can no longer work beside nodes that lack what
     * a version added.
     */
    static final int OLDEST_VERSION = 7;

    /** Returns what this node sends on a connection with another. */
    public static byte[] of(NodeConfig config, int receiver, Port port) {
        UUID cluster = config.identity().get().orElse(NO_CLUSTER);
        return ByteBuffer.allocate(BYTES)
                .putInt(MAGIC)
                .putInt(NEWEST_VERSION)
                .putInt(OLDEST_VERSION)
                .putLong(config.known().list().cluster())
                .putInt(port.offset())
                .putInt(receiver)
                .putInt(config.id())
                .putLong(cluster.getMostSignificantBits())
                .putLong(cluster.getLeastSignificantBits())
                .array();
    }

    /** Checks the start of a greeting. An older release's is shorter, so this must not wait for the rest. */
    public static void checkVersions(ByteBuffer start) throws ProtocolException {
        require(start.getInt() == MAGIC, "it is not a Windlass node");
        int newest = start.getInt();
        require(
                newest >= OLDEST_VERSION,
                "it speaks protocol version " + newest + ", and this node needs at least version " + OLDEST_VERSION);
        int oldest = start.getInt();
        require(
                oldest <= NEWEST_VERSION,
                "it needs at least protocol version " + oldest + ", and this node speaks version " + NEWEST_VERSION);
    }

    /** Reads a greeting that is meant for this node, whichever cluster it is from. */
    public static Greeting read(ByteBuffer bytes, NodeConfig config, Port port) throws ProtocolException {
        checkVersions(bytes);
        long firstList = bytes.getLong();
        require(bytes.getInt() == port.offset(), "it meant to reach another port");
        int receiver = bytes.getInt();
        require(receiver == config.id(), "it meant to reach node " + receiver + ", and this is node " + config.id());
        int sender = bytes.getInt();
        require(sender >= 0 && sender < NodeList.MAX_NODES, "it claims to be node " + sender);
        UUID cluster = new UUID(bytes.getLong(), bytes.getLong());
        return new Greeting(sender, firstList, cluster.equals(NO_CLUSTER) ? Optional.empty() : Optional.of(cluster));
    }

    /** Like the other {@code read}, from a connection that blocks. */
    public static Greeting read(DataInputStream in, NodeConfig config, Port port) throws IOException {
        byte[] bytes = new byte[BYTES];
        in.readFully(bytes, 0, VERSION_BYTES);
        checkVersions(ByteBuffer.wrap(bytes));
        in.readFully(bytes, VERSION_BYTES, BYTES - VERSION_BYTES);
        return read(ByteBuffer.wrap(bytes), config, port);
    }

    /**
     * Throws unless the peer was started with the same first list of nodes. A node that is joining fails this until it has heard the
     * cluster's list.
     */
    public void requireSameList(NodeConfig config) throws ProtocolException {
        require(firstList == config.known().list().cluster(), "it was started with another list of nodes");
    }

    /**
     * Throws if the peer belongs to another cluster. It passes while either side has no identity yet, so a lasting connection must
     * check again.
     */
    public void requireSameCluster(NodeConfig config) throws OtherClusterException {
        if (config.identity().conflictsWith(cluster)) {
            throw new OtherClusterException(
                    sender, cluster.orElseThrow(), config.identity().get().orElseThrow());
        }
    }

    private static void require(boolean condition, String reason) throws ProtocolException {
        if (!condition) {
            throw new ProtocolException(reason);
        }
    }
}
