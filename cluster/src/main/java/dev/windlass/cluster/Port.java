package dev.windlass.cluster;

/** The ports on which a node listens, each at a fixed distance from the node's base port. */
public enum Port {
    HTTP(0),
    ENGINE(1),
    BOOKIE(2),
    ZOOKEEPER_CLIENT(3),
    ZOOKEEPER_QUORUM(4),
    ZOOKEEPER_ELECTION(5),
    BOOT_GATE(6),
    /** Lookups by the Redis protocol, unless they are turned off. */
    RESP(7);

    /** How many consecutive ports are set aside for one node. */
    public static final int PER_NODE = 10;

    private final int offset;

    Port(int offset) {
        this.offset = offset;
    }

    int offset() {
        return offset;
    }
}
