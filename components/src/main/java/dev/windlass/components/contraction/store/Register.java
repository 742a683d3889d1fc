package dev.windlass.components.contraction.store;

import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;

/**
 * A number that a partition keeps about its forests. All are 0, and take no row, until the first retraction. Their order is part of
 * the stored format. Unless its comment says otherwise, each is the same in all partitions.
 *
 * <p>Readers see the <em>live</em> forest, while a rebuild grows the <em>second</em> one, a slice at a time, and then switches to it. A pair of
 * registers that end in {@code QUICK} and {@code SLOW} has one for each lane: retractions of accounts and pairs, and those of a range of time.
 */
@SuppressWarnings("EnumOrdinal")
public enum Register {
    /** The {@link Generation} that readers see. */
    LIVE,
    /** The ordinal of the {@code Rebuild.Phase} that the rebuild has reached, or 0 if there is no rebuild. */
    BUILD_PHASE,
    /** For each lane, the {@code until} of the latest retraction whose links the second forest leaves out. */
    BUILD_QUICK,
    BUILD_SLOW,
    /** How many batches of links the rebuild has joined in the second forest. */
    BUILD_ROUND,
    /** The next row that this partition handles in the rebuild's present phase. */
    BUILD_CURSOR,
    /** 1 if this partition made any progress in the rebuild's last slice. */
    HAS_ADVANCED,
    /** How many of the second forest's {@link SizeIndex#ENTRIES} this partition has compared with the live forest's rings. */
    COMPARED,
    /** The bytes of memory and of disk that this partition lacks for the rebuild. */
    LACKS_MEMORY,
    LACKS_DISK,
    /** 1 if a repair of the live forest has been given up. No other is then tried until the rebuilt forest has replaced it. */
    LIVE_IS_STUCK,
    /** No longer used. Releases up to 0.6.0 may have set it. */
    BUILD_IS_STUCK,
    /**
     * The ticket (see {@code Background.suspend}) by which the next pass resumes the live forest's repair, and that for
     * the rebuild's work, if the last pass has suspended them.
     */
    SUSPENDED_REPAIR,
    SUSPENDED_BUILD,
    /** The window in which the live forest's last repair began. */
    REPAIR_WINDOW,
    /** 1 if the live forest's repair has finished its search, and waits for the start of a window to take effect. */
    REPAIR_WAITS,
    /** How often the live forest's present repair has kept a window's links waiting without finishing. */
    VAIN_HOLDS,
    /** 1 while the second forest is being repaired. */
    BUILD_IS_IN_REPAIR,
    /**
     * Not 0 once a repair of the second forest has finished its search. From then on, the live forest is not repaired until that
     * repair has ended.
     */
    BUILD_HAS_SEARCHED,
    /** The window in which the rebuild's last slice began. */
    SLICE_WINDOW,
    /** How many of the links that this partition has kept for the second forest are joined there. */
    ARREARS_JOINED,
    /** Counts how often rings have become smaller, which invalidates what is cached about them. */
    SHRINKS,
    /**
     * For each lane, the {@code until} of the latest retraction for which this partition lacks some notes of removed links. Only
     * releases up to 0.6.0 set these.
     */
    UNNOTED_QUICK,
    UNNOTED_SLOW,
    /** How many slots this partition had when a rebuild's forest last became the live one. */
    REBUILT_SLOTS,
    /**
     * For each generation in this partition: how many extra {@link Nodes} it has, how many of those the {@link SizeIndex} has, and
     * how many accounts are gone.
     */
    EXTRA_0,
    EXTRA_1,
    LISTED_0,
    LISTED_1,
    GONE_0,
    GONE_1,
    /**
     * How far this partition has got in writing, ahead of a rebuild's switch, how rings split: the key of the next
     * piece while it writes pieces, and then that of the next old ring while it writes their heirs.
     */
    FILED,
    /**
     * How many hooks (links that joined two rings) the live forest had in this partition when the writing of {@link #FILED} began,
     * plus one. 0 before that.
     */
    HOOKS_AT_FILING,
    /** The window since which passes have been behind, and so have not kept their links waiting for a repair. 0 if they are not behind. */
    LATE_FROM,
    /** 1 while the live forest's repair waits for room, and the bytes of memory and of disk that this partition lacks for it. */
    REPAIR_LACKS_ROOM,
    REPAIR_LACKS_MEMORY,
    REPAIR_LACKS_DISK,

    /** How many repairs in a row have been lost to failures, for the live forest and for the second. */
    LIVE_REPAIRS_LOST,
    BUILD_REPAIRS_LOST,

    /**
     * 1 if this partition knows that no repair can take the place of the rebuild, which must then not be called off for
     * lack of room.
     */
    BUILD_IS_NEEDED,
    /** The next five are no longer used. Releases up to 0.6.0 may have set them. */
    MAY_TRY_A_PART,
    PART_END_QUICK,
    PART_END_SLOW,
    PART_SPAN_QUICK,
    PART_SPAN_SLOW,
    /**
     * How many of this partition's hooks (links that joined two rings) have been looked through, to keep their links after a rebuild
     * has replaced the forest.
     */
    HOOKS_FILED,
    /**
     * The {@code until} with which this partition last removed outdated links from those that {@code FiledHooks} has
     * saved. The next removal must use a later one.
     */
    HOOKS_DROPPED_AT,
    /** All hooks that {@link #HOOKS_FILED} counts were made before the {@link Era} with this number. */
    HOOKS_FILED_BEFORE,
    /** The window from which new links are kept for the second forest too. It is set only in a cluster where some links may not bind. */
    FOLLOWS_FROM,

    /** The ordinal of the {@code Preparation.Phase} of a removal that is too large for one repair, or 0 if there is no such removal. */
    PREPARATION_PHASE,
    /** For each lane, the {@code until} of the latest retraction that belongs to the large removal which is being prepared. */
    PREPARED_QUICK,
    PREPARED_SLOW,
    /** For each lane, how many of this partition's notes of removed links the preparation's slices have gone through. */
    NOTES_SEARCHED_QUICK,
    NOTES_SEARCHED_SLOW,
    /** How many removed links or accounts the next slice of a large removal takes on, or 0 before the first slice of a phase. */
    SLICE_SIZE,
    /**
     * The window from which retractions of accounts and pairs may take effect ahead of a large removal, and how many slices it has
     * had since they last did.
     */
    OVERTAKING_FROM,
    SLICES_SINCE_OVERTAKEN,
    /** How often a large removal's last repair has found more work, and has sent it back to reading links. */
    LAST_REPAIRS,
    /** How many {@link Staged} accounts this partition has, and how many entries of their queue have had their links read. */
    STAGED,
    STAGED_READ,
    /**
     * While a large removal moves its accounts: the ordinal of its {@code Move.Step}, this partition's position in that step, and
     * the next round of joining links.
     */
    MOVE_STEP,
    MOVE_CURSOR,
    MOVE_ROUND,
    /** The first row of {@link Nodes#EXTRA} that this partition has added for the accounts which a large removal is moving. */
    FIRST_MOVED_ROW,

    /** For each lane, 0 or 1: which of the two archives of {@code Notes} takes this partition's new notes of removed links. */
    YOUNGER_NOTES_QUICK,
    YOUNGER_NOTES_SLOW,

    /**
     * The slot at which this partition's {@code Sweep} of gone accounts goes on, or 0 if none is under way. Then the window in which
     * the last sweep ended, plus one.
     */
    SWEEP_CURSOR,
    SWEPT_WINDOW,
    /** The {@code until} with which this partition last removed entries from its {@link Returns}. The next removal must use a later one. */
    RETURNS_DROPPED_AT,
    /** For each generation, 1 if {@link LabelUses} records every text that it has used as a label, so that other texts can be freed. */
    NOTES_LABELS_0,
    NOTES_LABELS_1,
    /**
     * The window in which a rebuild's forest became the live one. 0 if there has been no rebuild, or the last was by a release up to
     * 0.6.0.
     */
    REBUILT_IN,

    /**
     * An estimate of how much of a large removal has been prepared, in millionths. Only the partition with the log of retractions
     * has it.
     */
    PREPARED_MILLIONTHS,
    /**
     * Large removals are guaranteed some supersteps in each window. This is how many of those are used up or have
     * lapsed, counted from window 0.
     */
    PREPARATION_SERVED,

    /** How many {@code Setbacks} there have lately been, the window of the last, and the first window in which work may go on. */
    SETBACKS,
    SETBACK_WINDOW,
    RESTS_UNTIL,

    /** 1 if a ring of this partition has had so many trees of heights that their ranks are running out. */
    HAS_WORN_RANKS,

    /** 1 once a rebuild has reset the ranks of trees from the first row on. Releases up to 0.7.0 did not reset them. */
    RESETS_RANKS;

    /** The table of all registers. A row has a register's ordinal, which is also its slot, and its value. */
    static final TableSpec TABLE = new TableSpec("forest-registers", 2).startingEmpty();

    /** Tells whether any retraction has reached the forests. */
    public static boolean areUsed(LoopPhase phase) {
        return phase.table(TABLE).size() > 0;
    }

    public long get(LoopPhase phase) {
        return get(phase.table(TABLE));
    }

    public long get(PartitionView state) {
        return get(state.table(TABLE));
    }

    long get(TableView registers) {
        return ordinal() < registers.size() ? registers.get(ordinal(), 1) : 0;
    }

    public void set(LoopPhase phase, long value) {
        set(phase.table(TABLE), value);
    }

    void set(Table registers, long value) {
        while (registers.size() <= ordinal()) {
            registers.insert(registers.size());
        }
        if (registers.get(ordinal(), 1) != value) {
            registers.set(ordinal(), 1, value);
        }
    }

    public void add(LoopPhase phase, long change) {
        set(phase, get(phase) + change);
    }
}
