package dev.windlass.cluster.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Optional;
import java.util.UUID;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/**
 * Where the metadata holds the cluster's identity: in the root of the catalog of ledgers, behind that catalog's format and a
 * space. Every release has kept it there, so every snapshot, and every copy of one, says which cluster it is from.
 */
public final class IdentityRecord {
    public static final String PATH = "/ledgers";
    public static final String LEDGERS_PATH = PATH + "/records";

    /** The fixed second and third groups of a new cluster's UUID. The 8 is the UUID's version. */
    private static final int MARK = 0x0006_8000;

    private IdentityRecord() {}

    /**
     * Returns a new cluster's id: a random UUID with the {@link #MARK}. That shows that the cluster is newer than
     * 0.5.0, so no Kafka source of those releases can have fed it. Releases before 0.5.0 drew version 4, and 0.5.0 drew
     * version 8 without the mark.
     */
    public static UUID draw() {
        UUID random = UUID.randomUUID();
        return new UUID((random.getMostSignificantBits() & ~0xFFFF_FFFFL) | MARK, random.getLeastSignificantBits());
    }

    public static boolean isFromBeforeRelease6(UUID cluster) {
        return (int) cluster.getMostSignificantBits() != MARK;
    }

    public static UUID parse(String record) {
        return UUID.fromString(record.substring(record.indexOf(' ') + 1));
    }

    static UUID parse(byte[] record) {
        return parse(new String(record, US_ASCII));
    }

    /**
     * Returns the cluster's identity in a tree. If that was read from a log, the identity may have been proposed and
     * never committed.
     */
    static Optional<UUID> in(DataTree tree) {
        return Optional.ofNullable(tree.getNode(PATH)).map(record -> parse(record.getData()));
    }

    /** Returns the identity if the cluster has ever had a ledger, which only a committed identity allows. */
    static Optional<UUID> committedIn(DataTree tree) {
        DataNode ledgers = tree.getNode(LEDGERS_PATH);
        return ledgers != null && ledgers.stat.getPzxid() > ledgers.stat.getCzxid() ? in(tree) : Optional.empty();
    }

    /** Tells whether a tree lacks an identity that is known to have been committed. */
    static boolean isMissingFrom(DataTree tree, Optional<UUID> committed) {
        return committed.isPresent() && !committed.equals(in(tree));
    }
}
