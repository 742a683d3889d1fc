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
    /** The phase that the rebuild of the second forest has reached, or 0 if there is no rebuild. */
    BUILD_PHASE,
    /** For each lane, up to which retraction the second forest leaves removed links out. */
    BUILD_QUICK,
    BUILD_SLOW,
    /** How many times links have been joined in the second forest. */
    BUILD_ROUND,
    /** How far this partition has come in the rebuild's phase. */
    BUILD_CURSOR,
    /** 1 if the rebuild's last slice got this partition any further. */
    HAS_ADVANCED,
    /** How many of its {@link SizeIndex#ENTRIES} this partition has compared with the live rings. */
    COMPARED,
    /** The bytes of memory and of disk that this partition lacks for the rebuild. */
    LACKS_MEMORY,
    LACKS_DISK,
    /** 1 if a repair of the live forest has been given up, so that no other is tried before the switch to the second. */
    LIVE_IS_STUCK,
    /** Only releases up to 0.6.0 use it. */
    BUILD_IS_STUCK,
    /** The ticket of the live forest's repair and of the rebuild's work, while the last pass has left that suspended. */
    SUSPENDED_REPAIR,
    SUSPENDED_BUILD,
    /** The window in which the live forest's last repair began. */
    REPAIR_WINDOW,
    /** 1 if that repair waits for the start of a window. */
    REPAIR_WAITS,
    /** How often that repair has kept a window waiting in vain. */
    VAIN_HOLDS,
    /** 1 while the second forest is being repaired. */
    BUILD_IS_IN_REPAIR,
    /** Not 0 once a repair of the second forest has searched. From then on, the live forest waits for that repair. */
    BUILD_HAS_SEARCHED,
    /** The window in which the last slice began. */
    SLICE_WINDOW,
    /** How many of the links that this partition has kept for the second forest are joined there. */
    ARREARS_JOINED,
    /** Counts the times that roots have become smaller. */
    SHRINKS,
    /** The latest {@code until} of each lane whose removed links this partition has not all noted. Only releases up to 0.6.0 set these. */
    UNNOTED_QUICK,
    UNNOTED_SLOW,
    /** This partition's accounts when the live forest took over. */
    REBUILT_SLOTS,
    /** For each generation in this partition: its extra {@link Nodes}, those of them that the {@link SizeIndex} has, and the accounts that are gone. */
    EXTRA_0,
    EXTRA_1,
    LISTED_0,
    LISTED_1,
    GONE_0,
    GONE_1,
    /** The key below which this partition has written its early pieces, or else their heirs. */
    FILED,
    /** One more than its hooks in the live forest when that began, or 0 if it has not. */
    HOOKS_AT_FILING,
    /** The window from which passes have been late and have not held for a repair, or 0. */
    LATE_FROM,
    /** 1 while the live forest's repair waits for room, and the bytes of memory and of disk that this partition lacks for it. */
    REPAIR_LACKS_ROOM,
    REPAIR_LACKS_MEMORY,
    REPAIR_LACKS_DISK,

    /** How many repairs in a row have been lost to failures, for the live forest and for the second. */
    LIVE_REPAIRS_LOST,
    BUILD_REPAIRS_LOST,

    /** 1 if this partition knows that no repair can take the place of the rebuild. */
    BUILD_IS_NEEDED,
    /** The next five are no longer used. Releases up to 0.6.0 may have set them. */
    MAY_TRY_A_PART,
    PART_END_QUICK,
    PART_END_SLOW,
    PART_SPAN_QUICK,
    PART_SPAN_SLOW,
    /** How many of its hooks this partition has gone through, to keep their links beyond the switch. It outlives their forest. */
    HOOKS_FILED,
    /** The last fence at which it has removed outdated ones of those. */
    HOOKS_DROPPED_AT,
    /** The number of an {@link Era} that all hooks which it has gone through are before. */
    HOOKS_FILED_BEFORE,
    /** The window in which the second forest began to be given the links that come. */
    FOLLOWS_FROM,

    /** How far a removal that is too large for one repair has been prepared, or 0 if there is none. */
    PREPARATION_PHASE,
    /** For each lane, up to which retraction that large removal reaches. */
    PREPARED_QUICK,
    PREPARED_SLOW,
    /** For each lane, how many of this partition's notes of removed links the preparation's slices have gone through. */
    NOTES_SEARCHED_QUICK,
    NOTES_SEARCHED_SLOW,
    /** How many notes or accounts the preparation's next slice takes, or 0 for the first of a phase. */
    SLICE_SIZE,
    /** The window from which retractions of accounts and pairs may overtake the preparation, and its slices since they last did. */
    OVERTAKING_FROM,
    SLICES_SINCE_OVERTAKEN,
    /** How often the repair that should end the preparation has sent it back to reading links. */
    LAST_REPAIRS,
    /** How many {@link Staged} accounts this partition has, and how many entries of their queue have had their links read. */
    STAGED,
    STAGED_READ,
    /** While a prepared removal moves its accounts: the step, how far this partition has come in it, and the next round of joining links. */
    MOVE_STEP,
    MOVE_CURSOR,
    MOVE_ROUND,
    /** This partition's first extra row that holds the new node of an account that this removal has moved. */
    FIRST_MOVED_ROW,

    /** For each lane, which of its two archives takes this partition's new notes of removed links. */
    YOUNGER_NOTES_QUICK,
    YOUNGER_NOTES_SLOW,

    /** The slot at which this partition's sweep goes on, or 0 if there is none, and one more than the window in which the last ended. */
    SWEEP_CURSOR,
    SWEPT_WINDOW,
    /** The last fence at which it has removed any of its {@link Returns}. */
    RETURNS_DROPPED_AT,
    /** For each generation, 1 if all the texts of its labels are among the {@link LabelUses}. */
    NOTES_LABELS_0,
    NOTES_LABELS_1,
    /** The window in which the live forest took over, or 0 if it is the first or a release up to 0.6.0 has built it. */
    REBUILT_IN,

    /** A guess at how much of a large removal has been prepared. Only the partition with the log of retractions has it. */
    PREPARED_MILLIONTHS,
    /** How far the supersteps that large removals have had cover their share of the windows, counted in supersteps from window 0. */
    PREPARATION_SERVED;

    /** A register's number, which is also its slot, and its value. */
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
