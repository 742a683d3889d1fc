package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.heights.HeightKeeper;
import dev.windlass.components.contraction.heights.Proof;
import dev.windlass.components.contraction.heights.Reach;
import dev.windlass.components.contraction.stages.LocalStage;
import dev.windlass.components.contraction.stages.Variables;
import java.util.function.Consumer;

/**
 * The stages of a {@link Repair} that change no ring. It runs a {@link Proof}, tells the rings' roots which accounts leave, and
 * gives the repair up if the proof exceeds its {@link Effort}.
 */
final class Survey {
    static final Aggregate NOTES = Aggregate.sum("removed-links");

    private static final int FIRST_VISITS = 1_024;
    private static final int MOST_VISITS = 1 << 17;

    /** Running searches may keep as many accounts in the heap as the repair's limit on entries divided by this. */
    private static final int SHARE_OF_SEARCHES = 2;

    private static final int ROWS_PER_ENTRY = 2;

    /**
     * A repair for a range of time takes only half as many removed links. Later retractions must wait for a repair, but
     * may take effect ahead of the {@link Preparation} that handles larger removals.
     */
    private static final int SMALLER_IF_BY_TIME = 2;

    private enum Count {
        ENTRIES,
        /** How many of the proof's leaving accounts have been copied to {@link Repair#leaving}. */
        LEAVERS_LISTED
    }

    private final int partition;
    private final Repair repair;
    private final Proof proof;
    private final Slice slice;
    private final Losses losses;
    private final Variables<Count> counts;

    Survey(LoopContext context, Repair repair, HeightKeeper keeper) {
        partition = context.partition();
        this.repair = repair;
        int held = Math.toIntExact(Math.ceilDiv(repair.entriesAllowed(), SHARE_OF_SEARCHES));
        int mostVisits = Math.min(MOST_VISITS, held);
        int mostOfPiece = Math.min(held, repair.mostOfPiece());
        Reach reach = new Reach(
                repair.effort.smallRing(),
                Math.min(FIRST_VISITS, mostVisits / 4),
                mostVisits,
                held,
                (long) mostOfPiece * context.partitions() > mostVisits ? mostOfPiece : 0);
        proof = new Proof(context, keeper, reach, repair.scope(), repair.links());
        slice = new Slice(context, repair, proof);
        losses = new Losses(context, repair);
        counts = new Variables<>(context, "height-survey");
    }

    Loop searching() {
        return stage(this::beginSearching, this::search);
    }

    Loop checking() {
        return repair.task() == Repair.Task.READING
                ? stage(this::beginReading, this::read)
                : stage(this::beginChecking, this::check);
    }

    /** Returns the nodes of this partition's roots whose rings have lost a link. */
    int[] roots() {
        return proof.roots();
    }

    boolean isWaiting() {
        return proof.isWaiting();
    }

    Slice slice() {
        return slice;
    }

    void takeEffect(LoopPhase phase) {
        proof.takeEffect(phase);
    }

    private void beginSearching(Superstep step) {
        Rows notes = switch (repair.task()) {
            case WHOLE -> allNotes(step);
            case SEARCHING -> slice.nextNotes(step);
            case READING, LAST -> new Rows(Removed.WIDTH);
        };
        step.contribute(NOTES, notes.size());
        proof.beginSearching(
                step,
                StillLinked.dropFrom(notes, step, partition, repair.scope().searched()));
        if (repair.task() == Repair.Task.LAST) {
            slice.beginLast(step);
        }
    }

    /**
     * Returns the notes of all links that the repair removes. If they are too many or incomplete, it gives the repair up and returns
     * none.
     */
    private Rows allNotes(Superstep step) {
        long most = Math.min(
                repair.entriesLeft() / Effort.ENTRIES_PER_REMOVED_LINK, repair.mostLeaving() / Effort.LEAVERS_PER_NOTE);
        most /= repair.from().slow() == repair.to().slow() ? 1 : SMALLER_IF_BY_TIME;
        Rows notes = Removed.between(step, repair.from(), repair.to(), most);
        if (!Removed.hasAllLinks(step, repair.from(), repair.to())) {
            repair.giveUp(Repair.Obstacle.LINKS_NOT_NOTED);
            notes.clear();
        } else if (notes.size() > most) {
            repair.giveUp(Repair.Obstacle.TOO_MANY_LINKS);
            notes.clear();
        }
        return notes;
    }

    private void search(Superstep step) {
        if (step.number() == 1) {
            repair.noteSize(step.aggregated(NOTES));
        }
        proof.searching(step);
        if (repair.task() == Repair.Task.SEARCHING) {
            slice.noteSearched(step);
        }
        repair.requireHeap(step);
        repair.requireRoom(step, proof.lackingMemory(step, Rebuild.wouldFit(step)), 0);
        account(step);
    }

    private void beginReading(Superstep step) {
        proof.beginChecking(step, mostLinks());
        slice.readNext(step);
    }

    private void read(Superstep step) {
        proof.checking(step, mostLinks());
        slice.noteLeftToRead(step);
        repair.requireRoomToMove(step, proof.lackingMemory(step, Rebuild.wouldFit(step)));
        account(step);
    }

    /**
     * Starts the checking stage, which counts the leaving accounts by root. If one of those rings changes meanwhile, the stage is
     * run again.
     */
    private void beginChecking(Superstep step) {
        losses.startAgain();
        counts.set(Count.LEAVERS_LISTED, 0);
        proof.beginChecking(step, mostLinks());
        if (repair.task() == Repair.Task.LAST) {
            slice.readRest(step);
            Losses.report(step, slice.presentSums(step));
        }
        countLeavers(step);
    }

    private void check(Superstep step) {
        proof.checking(step, mostLinks());
        countLeavers(step);
        repair.requireRoomToMove(step, proof.lackingMemory(step, Rebuild.wouldFit(step)));
        if (!Losses.stillHold(step, repair)) {
            repair.noteOutdated();
        }
    }

    private void countLeavers(Superstep step) {
        int reported = repair.leaving.size();
        int listed = (int) counts.get(Count.LEAVERS_LISTED);
        for (; listed < proof.leavers() && proof.rootOfLeaver(listed) >= 0; listed++) {
            repair.addLeaving(step, proof.slotOfLeaver(listed), proof.rootOfLeaver(listed), /* wholeRing= */ false);
        }
        counts.set(Count.LEAVERS_LISTED, listed);
        int beforeWholeRings = repair.leaving.size();
        losses.advance(step, reported);
        for (int row = beforeWholeRings; row < repair.leaving.size(); row++) {
            proof.addWithWholeRing(step, (int) repair.leaving.get(row, 0));
            step.voteToContinue();
        }
        if (repair.task() == Repair.Task.LAST) {
            slice.noteLeftToStage();
        }
        account(step);
    }

    private long mostLinks() {
        return repair.links().size() + repair.entriesLeft();
    }

    private void account(Superstep step) {
        long entries = proof.rows() / ROWS_PER_ENTRY + Effort.entriesOf(repair.links());
        repair.spend(entries - counts.get(Count.ENTRIES));
        counts.set(Count.ENTRIES, entries);
        if (proof.lacksLinks() || proof.leavers() > repair.mostLeaving()) {
            repair.giveUp(Repair.Obstacle.TOO_MANY_ENTRIES);
        }
        if (proof.isStuck()) {
            repair.giveUp(Repair.Obstacle.TWO_LARGE_PARTS);
        }
        repair.countSuperstep(step, proof.isSlowedByWork(step), proof.longestSearch());
    }

    private static Loop stage(LocalStage entry, Consumer<Superstep> later) {
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                entry.entry(step);
            }

            @Override
            public void step(Superstep step) {
                later.accept(step);
            }
        };
    }
}
