package dev.windlass.engine.protocol;

/** What a node has of a partition's state. It is a hint for placing work, and no answer depends on it. */
public record Copy(int partition, Warmth warmth) {
    /** How soon the node could take the partition over, from the slowest to the fastest. */
    public enum Warmth {
        /** The node has no copy. This is never reported. */
        ABSENT,
        /** The node is meant to follow the journal as a standby, but its disk has no room for that. */
        NO_ROOM,
        /** The node has files, which may be far behind, or owns the partition. */
        STORED,
        /** The node follows the journal, and has not reached the end yet. */
        CATCHING_UP,
        /** The node's copy on disk has reached the journal's end. */
        ON_DISK,
        /** The node's copy in memory has reached the journal's end. */
        IN_MEMORY;

        public boolean isAtLeast(Warmth other) {
            return compareTo(other) >= 0;
        }
    }
}
