package dev.windlass.engine.health;

import java.util.List;

/** The states of a node in the coordinator's eyes, and the table of transitions between them. */
public enum Health {
    /** This coordinator has not heard from the node yet. */
    UNKNOWN,
    /** The node has crashed or fallen silent, and loses its work. */
    DOWN,
    /**
     * The node keeps any work that it has. It gets no more until it has been found well, and has waited out the pause
     * after its last failure.
     */
    RESTING,
    /** The node may be given work. */
    FIT,
    /**
     * The node has a {@link Lack}, such as a full disk. It keeps its work for now, and is not let in if it has none.
     */
    AILING,
    /** The node has had a {@link Lack} for too long, and loses its work. */
    UNFIT;

    /** What the coordinator may find. */
    public enum Event {
        /** The node has answered a new directive. */
        ANSWERED,
        /** The node's port refuses connections, or it has been silent for too long. */
        LOST,
        /** The node has no {@link Lack}, but was dropped from a plan only a short while ago. */
        WELL,
        /** The node has no {@link Lack}, and has waited out the pause after any failure. */
        RESTED,
        LACKING,
        LACKED_TOO_LONG
    }

    /** A row for each state, and a column for each event. */
    private static final List<List<Health>> TRANSITIONS = List.of(
            // ANSWERED, LOST, WELL, RESTED, LACKING, LACKED_TOO_LONG
            /* UNKNOWN */ List.of(RESTING, DOWN, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN),
            /* DOWN    */ List.of(RESTING, DOWN, DOWN, DOWN, DOWN, DOWN),
            /* RESTING */ List.of(RESTING, DOWN, RESTING, FIT, AILING, UNFIT),
            /* FIT     */ List.of(FIT, DOWN, RESTING, FIT, AILING, UNFIT),
            /* AILING  */ List.of(AILING, DOWN, RESTING, FIT, AILING, UNFIT),
            /* UNFIT   */ List.of(UNFIT, DOWN, RESTING, FIT, UNFIT, UNFIT));

    @SuppressWarnings("EnumOrdinal") // The table is laid out in the order of the two enums.
    public Health after(Event event) {
        return TRANSITIONS.get(ordinal()).get(event.ordinal());
    }

    public boolean answers() {
        return this != UNKNOWN && this != DOWN;
    }

    public boolean keepsWork() {
        return answers() && this != UNFIT;
    }

    public boolean getsWork() {
        return this == FIT;
    }
}
