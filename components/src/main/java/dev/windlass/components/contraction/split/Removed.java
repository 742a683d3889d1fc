package dev.windlass.components.contraction.split;

import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Expired;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.RemovalListener;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.Register;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Keeps a <em>note</em> on disk for each binding link that a retraction removes, and for each account that may have lost its last
 * link. Repairs search from those notes, which are dropped once the retractions have taken effect.
 */
public final class Removed implements RemovalListener {
    static final int OWN = 0;
    static final int OTHER = 1;
    static final int UNTIL = 2;
    static final int WIDTH = 3;

    /**
     * Stands in a note's {@link #OTHER} field, in place of a link's other account, if the account itself is retracted.
     */
    static final long ITSELF = -1;

    /** The slot of each account that has ever been retracted, and for each lane the {@code until} of its first retraction there, or 0. */
    private static final TableSpec ACCOUNTS = new TableSpec("retracted-accounts", 3).startingEmpty();

    private final Rows quick;
    private final Rows slow;

    public Removed(LoopContext context) {
        quick = context.rows("removed-by-name", WIDTH);
        slow = context.rows("removed-by-time", WIDTH);
    }

    public static void declareIn(Dataflow flow) {
        flow.declare(ACCOUNTS);
        Notes.declareIn(flow);
    }

    @Override
    public void removed(Superstep step, Lane lane, long until, long own, long other) {
        // A pair's kinds are removed one after the other, and one note does for them all.
        Rows notes = unstored(lane);
        int last = notes.size() - 1;
        if (last < 0
                || notes.get(last, OWN) != own
                || notes.get(last, OTHER) != other
                || notes.get(last, UNTIL) != until) {
            notes.add(own, other, until);
        }
    }

    /**
     * Notes an account that has lost a link which does not bind. No ring changes by that, but a retracted or expired account ceases
     * to exist with its last link. The note is a link from the account to itself, which makes the repair check it.
     * An earlier retraction that has yet to be marked may still turn out to name the account.
     */
    @Override
    public void mayBeUnlinked(Superstep step, Lane lane, long until, long own) {
        if (Expired.isPending(step)
                || Retractions.haveNamesWaitingWithRanges(step)
                || step.table(ACCOUNTS).find(Keys.addressIndex(own)) != KeyedRows.ABSENT) {
            unstored(lane).add(own, own, until);
        }
    }

    @Override
    public void retracted(Superstep step, Lane lane, long until, long own) {
        unstored(lane).add(own, ITSELF, until);
        flag(step, lane, until, own);
    }

    @Override
    public void retractedUnseen(Superstep step, Lane lane, long until, long own) {
        if (lane == Lane.SLOW && !Retractions.applied(step).includes(lane, until)) {
            // A later retraction may overtake this one and take the account's last link, so this one has to check it
            // too.
            unstored(lane).add(own, ITSELF, until);
        }
        flag(step, lane, until, own);
    }

    private static void flag(Superstep step, Lane lane, long until, long own) {
        Table accounts = step.table(ACCOUNTS);
        int row = accounts.insert(Keys.addressIndex(own));
        long first = accounts.get(row, fieldOf(lane));
        accounts.set(row, fieldOf(lane), first == 0 ? until : Math.min(first, until));
    }

    /** Writes the notes that are still in the heap to the disk. Call it after the last note of a superstep. */
    public void store(LoopPhase phase) {
        for (Lane lane : Lane.values()) {
            if (!unstored(lane).isEmpty()) {
                new Notes(phase, lane).append(unstored(lane));
                unstored(lane).clear();
            }
        }
    }

    /**
     * Tells whether there is a note for every link that {@code to} removes and {@code from} does not. Only releases up to 0.6.0 left
     * notes out.
     */
    static boolean hasAllLinks(LoopPhase phase, Cut from, Cut to) {
        return Arrays.stream(Lane.values())
                .allMatch(lane -> Math.min(to.until(lane), unnoted(lane).get(phase))
                        <= Math.max(from.until(lane), Retractions.applied(phase).until(lane)));
    }

    /** Returns the notes of the links that {@code to} removes and {@code from} does not. It stops once it has more than {@code limit}. */
    static Rows between(LoopPhase phase, Cut from, Cut to, long limit) {
        Rows found = new Rows(WIDTH);
        for (Lane lane : Lane.values()) {
            var _ = addSome(phase, lane, from, to, 0, limit + 1, found);
        }
        return found;
    }

    /**
     * Scans a lane's notes from {@code firstRow}, and copies those that belong to {@code to} but not to {@code from}, until
     * {@code out} has {@code limit} rows. Returns the row at which to go on.
     */
    static int addSome(LoopPhase phase, Lane lane, Cut from, Cut to, int firstRow, long limit, Rows out) {
        return new Notes(phase, lane).addSome(from.until(lane), to.until(lane), firstRow, limit, out);
    }

    /** Returns an upper bound on the notes that {@link #addSome} can still find from {@code row} on. */
    static int countFrom(LoopPhase phase, Lane lane, Cut from, Cut to, int row) {
        return from.until(lane) < to.until(lane) ? Math.max(0, new Notes(phase, lane).size() - row) : 0;
    }

    /** Counts the notes from retractions of accounts and pairs, including any that have taken effect but are not dropped yet. */
    static int countByName(LoopPhase phase) {
        return new Notes(phase, Lane.QUICK).size();
    }

    /**
     * Returns a test of whether an account exists only while it has a link, because {@code cut} has retracted it or it is
     * {@link Expired}.
     */
    static IntPredicate needingLink(LoopPhase phase, Cut cut) {
        TableView accounts = phase.table(ACCOUNTS);
        Expired expired = new Expired(phase);
        return slot -> expired.has(slot, cut) || isRetracted(accounts, slot, cut);
    }

    /** Tells whether an account's retraction has taken effect in a window. From then on, it exists only while it has a link. */
    public static boolean isRetracted(PartitionView state, int slot) {
        return isRetracted(state.table(ACCOUNTS), slot, Retractions.applied(state));
    }

    /** Returns the table whose keys are the slots for which {@link #isRetracted} may hold. */
    public static TableView flagged(PartitionView state) {
        return state.table(ACCOUNTS);
    }

    private static boolean isRetracted(TableView accounts, int slot, Cut cut) {
        int row = accounts.find(slot);
        return row != KeyedRows.ABSENT
                && Arrays.stream(Lane.values())
                        .anyMatch(lane -> accounts.get(row, fieldOf(lane)) != 0
                                && cut.includes(lane, accounts.get(row, fieldOf(lane))));
    }

    /** Returns the slots of all accounts that {@code cut} has retracted or that have expired, each once. */
    static IntStream slotsNeedingLink(LoopPhase phase, Cut cut) {
        TableView accounts = phase.table(ACCOUNTS);
        Expired expired = new Expired(phase);
        return IntStream.concat(
                expired.slots(cut),
                IntStream.range(0, accounts.size())
                        .map(row -> (int) accounts.get(row, 0))
                        .filter(slot -> isRetracted(accounts, slot, cut) && !expired.has(slot, cut)));
    }

    /** Tells whether a retraction of an account, or an expiry that may forget it, has yet to take effect. */
    static boolean isUndecided(LoopPhase phase, int slot) {
        TableView accounts = phase.table(ACCOUNTS);
        Cut all = new Cut(Long.MAX_VALUE, Long.MAX_VALUE);
        Expired expired = new Expired(phase);
        return expired.has(slot, all)
                || expired.mayStillGet(slot)
                || (isRetracted(accounts, slot, all) && !isRetracted(accounts, slot, Retractions.applied(phase)));
    }

    /**
     * Clears the record that a slot's account is retracted, when the slot is freed for another id. Tells whether it had
     * such a record.
     */
    static boolean unflag(LoopPhase phase, int slot) {
        Table accounts = phase.table(ACCOUNTS);
        boolean wasRetracted = isRetracted(accounts, slot, Retractions.applied(phase));
        if (wasRetracted) {
            accounts.setPair(accounts.find(slot), fieldOf(Lane.QUICK), 0, 0);
        }
        return wasRetracted;
    }

    /**
     * Drops the notes of retractions that both forests have applied. A lane is skipped while a {@link Preparation} is
     * part way through its notes, since dropping rows renumbers them.
     */
    static void forgetUsed(Superstep phase) {
        for (Lane lane : Lane.values()) {
            long used = Math.min(
                    Retractions.applied(phase).until(lane),
                    Rebuild.isFollowing(phase) ? Rebuild.cut(phase).until(lane) : Long.MAX_VALUE);
            if (Preparation.notesSearched(lane).get(phase) == 0) {
                new Notes(phase, lane).forgetThrough(used, phase.headroom().heapBytes());
            }
        }
    }

    private Rows unstored(Lane lane) {
        return lane == Lane.QUICK ? quick : slow;
    }

    private static int fieldOf(Lane lane) {
        return lane == Lane.QUICK ? 1 : 2;
    }

    private static Register unnoted(Lane lane) {
        return lane == Lane.QUICK ? Register.UNNOTED_QUICK : Register.UNNOTED_SLOW;
    }
}
