package dev.windlass.engine.health;

import java.util.List;

/** The states of a node in the coordinator's eyes, and the table of transitions between them. */
public enum Health {
    /** This coordinator has not heard it yet. */
    UNKNOWN,
    /** It has crashed or fallen silent, and loses its work. */
    DOWN,
    /** It keeps any work that it has. It gets none until it has been found well, and has sat out its last failure. */
    RESTING,
    /** It may be given work. */
    FIT,
    /** It lacks something. It keeps its work for now, and is not let in if it has none. */
    AILING,
    /** It has lacked something for too long, and loses its work. */
    UNFIT;

    /** What the coordinator may find. */
    public enum Event {
        /** It has answered a new directive. */
        ANSWERED,
        /** Its port refuses connections, or it has been silent for too long. */
        LOST,
        /** It lacks nothing, but was dropped only a short while ago. */
        WELL,
        /** It lacks nothing, and has sat out any failure. */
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
