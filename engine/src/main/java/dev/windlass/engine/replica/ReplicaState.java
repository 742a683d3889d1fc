package dev.windlass.engine.replica;

import java.util.EnumSet;
import java.util.Set;

/** What a {@link Replica} has. Each state is followed only by those that {@link #successors} lists. */
enum ReplicaState {
    /** Nothing is in memory, and the files, if there are any, have not been read since this process started. */
    UNREAD,
    /** Nothing is in memory, and it is known where the image ends. That is compared with the journal at each use. */
    STORED,
    /** The state is in memory, and has not been compared with the journal. It answers no queries. */
    LOADED,
    /** The state is in memory, holds the journal's history up to some record, and changes only by taking the next. */
    FOLLOWING,
    /**
     * The state has reached the end of a journal that this node has taken over. Passes now change it first, and are
     * logged afterwards.
     */
    OWNED,
    /** This node has stopped being the owner, and the state has exactly what the journal has up to some record. */
    HANDED_OVER,
    /** Nothing is in memory, and the files are damaged, foreign or unwanted. They are deleted before anything else is done. */
    DISCARDED;

    boolean isInMemory() {
        return this == LOADED || isProven();
    }

    /** Tells whether the copy in memory is known to come from the partition's journal, and so may answer queries. */
    boolean isProven() {
        return this == FOLLOWING || this == OWNED || this == HANDED_OVER;
    }

    /**
     * Returns the states that may come next. An owner's copy may hold changes that were never logged, so it goes back
     * to following only by a handover.
     */
    Set<ReplicaState> successors() {
        return switch (this) {
            case UNREAD -> EnumSet.of(STORED, LOADED, DISCARDED);
            case STORED -> EnumSet.of(LOADED, DISCARDED);
            case LOADED, HANDED_OVER -> EnumSet.of(FOLLOWING, STORED, DISCARDED);
            case FOLLOWING -> EnumSet.of(FOLLOWING, OWNED, STORED, DISCARDED);
            case OWNED -> EnumSet.of(HANDED_OVER, STORED, DISCARDED);
            case DISCARDED -> EnumSet.of(STORED);
        };
    }
}
