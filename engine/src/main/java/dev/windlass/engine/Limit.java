package dev.windlass.engine;

/**
 * A size at which the engine splits something into pieces. Little data never reaches the standard sizes, so the simulation
 * shrinks every limit that is listed here. No stored format depends on one.
 */
public enum Limit {
    /** The most bytes in one entry of a ledger. A journal's record that is larger takes several entries. */
    LEDGER_ENTRY_BYTES(1 << 20, 32),
    /** How much of a journal is read at once, if the heap allows. */
    JOURNAL_READ_BYTES(4 << 20, 256),
    /** How much of a checkpoint, or of another attachment to a journal, may be unconfirmed at once. */
    UNCONFIRMED_ATTACHMENT_BYTES(4 << 20, 256),
    /** The rows in one record of a state checkpoint. */
    CHECKPOINT_PAGE_ROWS(32_768, 4),
    /** How much of a saved loop is encoded in one trip to a compute thread. */
    CUT_SLICE_BYTES(256 << 10, 256),
    /**
     * How much of a local copy is written or checked at once. A standby that takes over can stop writing its snapshot
     * between two slices.
     */
    IMAGE_SLICE_BYTES(8 << 20, 256),
    /** How much of a window's input one request reads back. */
    INPUT_PAGE_BYTES(1 << 20, 64),
    /**
     * The size of a block of stored verdicts. A repeated idempotency key costs the read of one block, and the index has 16 bytes for
     * each block.
     */
    VERDICT_BLOCK_BYTES(16 << 10, 64),
    /** The size of one record of a stored filter of idempotency keys. */
    FILTER_PIECE_BYTES(256 << 10, 8),
    /** About how much of the runs of verdicts a merge has in the heap at once, before it is decoded. */
    MERGE_SLICE_BYTES(1 << 20, 64),
    /** Up to this size, sending a frame of messages twice now and then costs less than acknowledging every one. */
    UNACKNOWLEDGED_FRAME_BYTES(64 << 10, 32),
    /** The most nodes in a <em>star</em>, a group whose messages in a superstep all go through one central node. */
    STAR_MEMBERS(48, 2),

    /**
     * A superstep sends its messages through stars if the last one had fewer than this many for each star. More would keep the
     * central nodes too busy.
     */
    STAR_MESSAGES(16_000, 1),

    /** A node with more bytes of messages than this sends them directly, and not through the centre of its star. */
    STAR_MAIL_BYTES(512 << 10, 32),

    /**
     * Up to this size, a pass's journal record is sent to the standby with the notice that it was written, so the
     * standby need not read it from a ledger.
     */
    HANDED_RECORD_BYTES(64 << 10, 64),

    /** Up to this much of a node's changes are encoded one after another and synced together. More is worth several threads. */
    JOINT_SYNC_BYTES(1 << 20, 256),

    /** A superstep with fewer messages or input records than these is mostly over before another thread would wake. */
    LIGHT_SUPERSTEP_ROWS(2_000, 1),

    /** A thread posts its messages once it has this much for each partition, so that they are combined within the processor's cache. */
    PARCEL_BYTES(32 << 10, 32),

    /** A message from this size on is encoded on a compute thread, so that heartbeats do not wait for it. */
    LARGE_MESSAGE_BYTES(4 << 20, 512),

    /** The rows that are read at once for a page of a backup. */
    BACKUP_READ_ROWS(2_048, 2),

    /** The commits in one page of the windows' history. */
    HISTORY_PAGE_COMMITS(64, 2),

    /**
     * How many journals all nodes together take over at once. Five voters of one core each can serve that many before
     * the coordinator's lease runs out.
     */
    JOURNALS_OPENED_AT_ONCE(6_144, 2),

    /** The most windows that are run and committed together as one batch. */
    BATCH_WINDOWS(256, 4),

    /** Windows share one round of syncing and one commit until they have this many records. */
    BATCH_RECORDS(100_000, 16);

    private final int standard;
    private final int least;

    Limit(int standard, int least) {
        this.standard = standard;
        this.least = least;
    }

    public int standard() {
        return standard;
    }

    /** Returns the smallest size at which a simulated cluster still keeps up with its clients. */
    public int least() {
        return least;
    }
}
