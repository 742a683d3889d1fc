package dev.windlass.engine.protocol;

/** What a node has of a partition's state. It is a hint for placing work, and no answer depends on it. */
public record Copy(int partition, Warmth warmth) {
    /** How soon the node could take the partition over, from the slowest to the fastest. */
    public enum Warmth {
        /** It has nothing, which is never reported. */
        ABSENT,
        /** It is to follow the journal, and its disk has no room for that. */
        NO_ROOM,
        /** It has files, which may be far behind, or owns the partition. */
        STORED,
        /** It follows the journal, and has not reached the end yet. */
        CATCHING_UP,
        /** It has reached the journal's end on its disk. */
        ON_DISK,
        /** It has reached the journal's end in memory. */
        IN_MEMORY;

        public boolean isAtLeast(Warmth other) {
            return compareTo(other) >= 0;
        }
    }
}
