package dev.windlass.engine.replica;

import java.util.EnumSet;
import java.util.Set;

/** What a {@link Replica} has. Each state is followed only by those that {@link #successors} lists. */
enum ReplicaState {
    /** Nothing is in memory, and the files, if there are any, have not been read since this process started. */
    UNREAD,
    /** Nothing is in memory, and it is known where the image ends. That is compared with the journal at each use. */
    STORED,
    /** It is in memory, and has not been compared with the journal. It answers nothing. */
    LOADED,
    /** It is in memory, holds the journal's history up to some record, and changes only by taking the next. */
    FOLLOWING,
    /** It has reached the end of a fenced journal. Its owner's passes now change it first, and are logged afterwards. */
    OWNED,
    /** Its owner has left it with exactly what the journal has up to some record. */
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

    /** An owner's copy may hold changes that were never logged, so only its owner can let it go back to following. */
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
