package dev.windlass.simulation.random;

/** The kinds of fault that the {@link Nemesis} inflicts. */
enum Fault {
    /** A process ends, with or without its machine telling the others. */
    KILL,
    KILL_ALL,
    PAUSE,
    /** A node is killed, paused or cut off over and over. */
    FLAP,
    ISOLATE,
    /** The nodes are split into two sides. */
    PARTITION,
    /** One node is not heard, or does not hear. */
    ONE_WAY_CUT,
    BROKEN_LINK,
    /** A firewall refuses some nodes' connections to one that runs on, so that they take it for crashed. */
    FIREWALL,
    /** A node is slow at everything. */
    SLOW_NODE,
    /** A node's link, disk or processor alone is slow. */
    SLOW_PART,
    CLOCK_JUMP,
    FULL_DISK,
    /** A node's local copies come to harm while it runs. */
    HARMED_FILES,
    /** The store seals ledgers under their writers. */
    SEAL_LEDGERS,
    /** Frames are lost and delayed, and calls on the stores fail with unknown outcome. */
    BAD_WEATHER
}
