package dev.windlass.components.contraction.split;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.heights.Proof;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.Staged;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One step of a large removal: the share of the {@link Preparation}'s work that one {@link Repair} takes on, and the results that it
 * stores when it ends.
 */
final class Slice {
    /**
     * The first slice of a phase expects to use this many entries of the link store for each removed link or account.
     * Later slices go by what the previous one used.
     */
    private static final int FIRST_ENTRIES_PER_ITEM = 4;

    private static final int SUMS_PER_READ = 4_096;
    private static final int MOST_GROWTH = 8;
    private static final int SHRINKING = 4;

    /**
     * The preparation's last repair takes over from the reading slices once the accounts whose links are still unread
     * are fewer than a slice's limit on entries divided by this.
     */
    private static final int ENTRIES_PER_LEFT_OVER = 8;

    /**
     * A staged account's links are read again whenever it gets a new one. Once that has happened more than this many
     * times for each, on average, the reading slices stop, and the preparation's last repair reads the rest.
     */
    private static final int MOST_READINGS = 4;

    /** The field of {@link #rings} with the number by which the proof knows that ring. */
    private static final int RING = Losses.SUM_WIDTH;

    private enum Count {
        /** For each lane, how many notes of removed links will have been searched from once this slice has ended. */
        QUICK_NOTES,
        SLOW_NOTES,
        /**
         * How many entries of the queue of {@link Staged} accounts this slice has taken, and how many of them held an
         * account that is still staged.
         */
        PLACES,
        ACCOUNTS
    }

    private final Repair repair;
    private final Proof proof;
    private final PreparedShare share;
    private final Variables<Count> counts;

    /** For the last repair: the {@link Preparation#SUMS} of all slices, added up by root. */
    private final KeyedRows rings;

    Slice(LoopContext context, Repair repair, Proof proof) {
        this.repair = repair;
        this.proof = proof;
        share = new PreparedShare(context);
        counts = new Variables<>(context, "slice-counts");
        rings = context.keyedRows("rings-of-staged", RING + 1);
    }

    /** Returns the next removed links, as rows of {@link Removed}, to search from. */
    Rows nextNotes(Superstep step) {
        Rows notes = new Rows(Removed.WIDTH);
        // Take all remaining removed links if they are fewer than two slices' worth, since a further slice for a small
        // rest would take as many supersteps as a full one.
        long most = notesLeft(step) < 2L * size(step) ? Long.MAX_VALUE : size(step);
        long left = 0;
        for (Lane lane : Lane.values()) {
            int from = (int) Preparation.notesSearched(lane).get(step);
            int to = Removed.addSome(step, lane, repair.from(), repair.to(), from, most, notes);
            counts.set(notesOf(lane), to);
            left += Removed.countFrom(step, lane, repair.from(), repair.to(), to);
        }
        repair.noteMoreSlices(left > 0);
        step.contribute(PreparedShare.NOTES_LEFT, left);
        return notes;
    }

    /**
     * Updates the estimate of the removal's progress. Call it after each superstep of a searching slice, except its
     * first.
     */
    void noteSearched(Superstep step) {
        if (step.number() == 1) {
            share.beginSearching(step, repair.size());
        }
        share.advance(step, proof.shareDone());
    }

    /**
     * Has the proof read the links of the next accounts in the {@link Staged} queue. An account that a later retraction
     * has already deleted is no longer staged.
     */
    void readNext(Superstep step) {
        Staged staged = new Staged(step);
        counts.set(Count.PLACES, Math.min(size(step), staged.queued()));
        for (int slot : staged.peek((int) counts.get(Count.PLACES))) {
            if (proof.addStaged(step, slot)) {
                staged.noteReading(slot);
            } else if (staged.has(slot)) {
                staged.remove(slot);
            }
        }
        counts.set(Count.ACCOUNTS, proof.leavers());
        share.beginReading(step, counts.get(Count.PLACES), staged.queued());
    }

    /**
     * Updates the estimate of progress, and notes whether another reading slice is needed. Call it after each superstep of a reading
     * slice.
     */
    void noteLeftToRead(Superstep step) {
        share.advance(step, proof.shareDone());
        Staged staged = new Staged(step);
        long left = staged.queued() - counts.get(Count.PLACES) + proof.leavers() - counts.get(Count.ACCOUNTS);
        repair.noteMoreSlices(left > leftOver() && staged.passed() <= (long) MOST_READINGS * staged.size());
    }

    /**
     * Starts the last repair: has its proof check the anchors that the slices relied on, and find the present roots of the staged
     * accounts' rings.
     */
    void beginLast(Superstep step) {
        ArchiveView anchors = step.archive(Preparation.ANCHORS);
        ArchiveView sums = step.archive(Preparation.SUMS);
        KeyedRows distinct = new KeyedRows(1);
        for (int row = 0; row < anchors.size() && distinct.size() <= repair.entriesLeft(); row++) {
            distinct.insert(anchors.get(row, 0));
        }
        for (int from = 0; from < sums.size() && rings.size() <= repair.entriesAllowed(); from += SUMS_PER_READ) {
            Rows some = sums.read(from, Math.min(sums.size(), from + SUMS_PER_READ));
            IntStream.range(0, some.size()).forEach(row -> Losses.addTo(rings, step, some, row));
        }
        // Many rings fill all partitions alike, so none can use heap that the others leave.
        if (distinct.size() > repair.entriesLeft()
                || rings.size() > repair.entriesAllowed()
                || !repair.spend(Math.ceilDiv(rings.size(), 2))) {
            repair.giveUp(Repair.Obstacle.TOO_MANY_RINGS);
            return;
        }
        IntStream.range(0, distinct.size()).forEach(row -> proof.addEnd(step, distinct.get(row, 0)));
        IntStream.range(0, rings.size()).forEach(row -> rings.set(row, RING, proof.askAbout(step, rings.get(row, 0))));
    }

    /** Has the last repair read the links of all accounts that are still in the {@link Staged} queue, or gives up if they are too many. */
    void readRest(Superstep step) {
        Staged staged = new Staged(step);
        if (staged.queued() > repair.entriesLeft() + proof.leavers()) {
            repair.giveUp(Repair.Obstacle.TOO_MANY_ENTRIES);
            return;
        }
        IntStream.of(staged.peek(staged.queued())).forEach(slot -> {
            if (!proof.addStaged(step, slot) && staged.has(slot)) {
                staged.remove(slot);
            }
        });
    }

    /**
     * Notes whether the last repair has found so many more leaving accounts that reading slices should go on. Call it after each
     * superstep of its check.
     */
    void noteLeftToStage() {
        repair.noteMoreSlices(repair.leaving.size() > 2 * leftOver() + 1);
    }

    /**
     * Returns the {@link Preparation#SUMS} added up by their rings' present roots, since rings may have merged after the sums were
     * stored.
     */
    KeyedRows presentSums(LoopPhase phase) {
        Rows sums = new Rows(rings.width());
        sums.addRange(rings.rows(), 0, rings.size());
        KeyedRows present = new KeyedRows(Losses.SUM_WIDTH);
        for (int row = 0; row < sums.size(); row++) {
            sums.set(row, 0, proof.rootOf((int) sums.get(row, RING)));
            Losses.addTo(present, phase, sums, row);
        }
        return present;
    }

    /**
     * Returns a row for each root in the {@link Preparation#SUMS} whose ring has since been merged into another: that root, and the
     * present one.
     */
    Rows attachedRoots() {
        Rows attached = new Rows(2);
        for (int row = 0; row < rings.size(); row++) {
            long present = proof.rootOf((int) rings.get(row, RING));
            if (present != rings.get(row, 0)) {
                attached.add(rings.get(row, 0), present);
            }
        }
        return attached;
    }

    /**
     * Stages the accounts that the proof has found cut off, and stores its anchors. That is safe even for an unfinished
     * proof, since an account that leaves by mistake is joined to its ring again.
     */
    void keepFindings(LoopPhase phase) {
        new Staged(phase).addAll(IntStream.range(0, proof.leavers()).map(proof::slotOfLeaver));
        phase.archive(Preparation.ANCHORS).append(proof.anchors());
    }

    /**
     * Stores how far a searching slice has got. {@code hasMore} tells whether any partition has removed links left, and
     * {@code mostSpent} how many entries the busiest one used.
     */
    void endSearching(LoopPhase phase, boolean hasMore, long mostSpent) {
        for (Lane lane : Lane.values()) {
            Preparation.notesSearched(lane).set(phase, counts.get(notesOf(lane)));
        }
        Register.SLICES_SINCE_OVERTAKEN.add(phase, 1);
        end(phase, hasMore, mostSpent, Preparation.Phase.READING);
    }

    void endReading(LoopPhase phase, boolean hasMore, long mostSpent) {
        Rows read = new Rows(Preparation.LEAVERS.width());
        for (int leaver = 0; leaver < counts.get(Count.ACCOUNTS); leaver++) {
            read.add(proof.slotOfLeaver(leaver), proof.rootOfLeaver(leaver));
        }
        list(phase, read);
        phase.archive(Preparation.LINKS).append(repair.links());
        new Staged(phase).pass((int) counts.get(Count.PLACES));
        end(phase, hasMore, mostSpent, Preparation.Phase.READY);
    }

    /** Makes the next slice smaller, after this one was given up as too large. Returns false if it cannot get any smaller. */
    boolean shrink(LoopPhase phase) {
        long size = size(phase);
        Register.SLICE_SIZE.set(phase, Math.ceilDiv(size, SHRINKING));
        return size > 1;
    }

    /**
     * Adds staged accounts, each given as a slot and a root, to {@link Preparation#LEAVERS} and its sums, unless they are there
     * already.
     */
    static void list(LoopPhase phase, Rows accounts) {
        Staged staged = new Staged(phase);
        Rows added = new Rows(Preparation.LEAVERS.width());
        for (int row = 0; row < accounts.size(); row++) {
            if (!staged.isListed((int) accounts.get(row, 0))) {
                staged.noteListed((int) accounts.get(row, 0));
                added.add(accounts.get(row, 0), accounts.get(row, Repair.OLD_ROOT));
            }
        }
        phase.archive(Preparation.LEAVERS).append(added);
        phase.archive(Preparation.SUMS).append(Losses.sum(phase, added, 0).rows());
    }

    private void end(LoopPhase phase, boolean hasMore, long mostSpent, Preparation.Phase next) {
        proof.noteWear(phase);
        long size = size(phase);
        long fitting = size * repair.entriesOfSlice() / Math.max(1, mostSpent);
        Register.SLICE_SIZE.set(phase, Math.clamp(fitting, 1, Math.min(MOST_GROWTH * size, repair.entriesAllowed())));
        if (!hasMore) {
            Preparation.enter(phase, next);
        }
    }

    /** Returns how many removed links or staged accounts this slice takes on. */
    private int size(LoopPhase phase) {
        long stored = Register.SLICE_SIZE.get(phase);
        return (int) (stored == 0 ? Math.ceilDiv(repair.entriesOfSlice(), FIRST_ENTRIES_PER_ITEM) : stored);
    }

    private long notesLeft(LoopPhase phase) {
        return Arrays.stream(Lane.values())
                .mapToLong(lane -> Removed.countFrom(phase, lane, repair.from(), repair.to(), (int)
                        Preparation.notesSearched(lane).get(phase)))
                .sum();
    }

    private long leftOver() {
        return repair.entriesOfSlice() / ENTRIES_PER_LEFT_OVER;
    }

    private static Count notesOf(Lane lane) {
        return lane == Lane.QUICK ? Count.QUICK_NOTES : Count.SLOW_NOTES;
    }
}
