package dev.windlass.traffic;

/** What the links of one window look like. */
public enum Shape {
    /** Small rings, many repeats, a few very busy merchants and devices, and a giant that grows. */
    PAYMENTS,
    /** Payments, except that every eighth link joins one new account to another neighbour. */
    HUB,
    /** Payments, and one link that joins two giants which all earlier windows have kept apart. */
    BRIDGE,
    /** Random links around new accounts, so that most of them merge two components and a giant forms. */
    MERGE,
    /** Payments, with ten times the links. */
    BURST,
    /** One path through new accounts, in the order of their indexes. */
    CHAIN,
    /** One link for each new account: whole rings, and the giant that payments would have grown. */
    PRELOAD
}
