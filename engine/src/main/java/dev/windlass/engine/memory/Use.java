package dev.windlass.engine.memory;

/**
 * What memory is reserved for. Each use has a part of the heap that no other can take, and borrows the rest from a pool that
 * all share. Parts are in thousandths of the heap.
 */
public enum Use {
    /** The heap for passes. Most of a job's objects cannot be measured, so the size of a pass is derived from this share. */
    PASSES("passes", Urgency.VITAL, 220, 1_000),
    MAIL("messages of loops", Urgency.VITAL, 20, 250),
    INPUT("accepted input", Urgency.VITAL, 40, 1_000),
    JOURNALS("reads of journals", Urgency.VITAL, 30, 250),
    NETWORK("frames between nodes", Urgency.VITAL, 10, 1_000),
    /** A voter's copy of the metadata, which is measured from time to time and not reserved beforehand. */
    METADATA("a voter's metadata", Urgency.VITAL, 0, 1_000),
    /**
     * One for each copy of a partition: the indexes of its sets, and its job's memos. They grow with its data, so they are measured
     * from time to time and not reserved beforehand.
     */
    INDEXES("indexes of sets", Urgency.VITAL, 0, 1_000),
    INTAKE("batches that wait for a verdict", Urgency.PEER, 10, 250),
    ANSWERS("answers to other nodes", Urgency.PEER, 10, 200),
    BATCHES("batches of links", Urgency.CLIENT, 10, 200),
    READS("reads", Urgency.CLIENT, 25, 200),
    EXPORTS("exports", Urgency.CLIENT, 0, 250),
    WINDOWS("descriptions of windows", Urgency.CLIENT, 5, 80),
    WAITS("calls that wait for windows", Urgency.CLIENT, 25, 80),
    LISTS("lists of accounts", Urgency.CLIENT, 5, 100),
    WATCHES("streams of watchlists", Urgency.CLIENT, 0, 35),
    CONTROL("status and administration", Urgency.CLIENT, 10, 100),
    CONNECTIONS("connections", Urgency.CLIENT, 20, 100);

    /** How urgent a use of memory is, in the order in which waiting reservations are served. */
    enum Urgency {
        /** Windows and recovery depend on it. It never waits behind a request, and is never refused for good. */
        VITAL,
        /** For a call from another node, which holds memory there until it is answered. */
        PEER,
        /** For a client's request, which can be refused and tried again. */
        CLIENT
    }

    private final String description;
    private final Urgency urgency;
    private final int ownThousandths;
    private final int mostThousandths;

    Use(String description, Urgency urgency, int ownThousandths, int mostThousandths) {
        this.description = description;
        this.urgency = urgency;
        this.ownThousandths = ownThousandths;
        this.mostThousandths = mostThousandths;
    }

    public String description() {
        return description;
    }

    Urgency urgency() {
        return urgency;
    }

    boolean isVital() {
        return urgency == Urgency.VITAL;
    }

    long ownBytes(long heapBytes) {
        return heapBytes * ownThousandths / 1_000;
    }

    /** Returns how much of its own part only small reservations can take, so that a few large reads refuse no lookup. */
    long keptForSmallBytes(long heapBytes) {
        return this == READS || this == ANSWERS ? ownBytes(heapBytes) / 2 : 0;
    }

    long mostBytes(long heapBytes) {
        return heapBytes * mostThousandths / 1_000;
    }
}
