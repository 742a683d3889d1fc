package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;

/** One heat of a repair. Each partition is the {@link Referee} of some removed links, and the {@link Informant} about its own accounts. */
final class Survey implements Loop {
    static final Aggregate NOTES = Aggregate.sum("removed-links");

    private final Repair repair;
    private final boolean isFirst;
    private final RemovedEnds removed;
    private final Referee referee;
    final Informant informant;

    /** The state of {@code context} lasts for the whole repair. */
    Survey(LoopContext context, Repair repair, boolean isFirst) {
        this.repair = repair;
        this.isFirst = isFirst;
        removed = new RemovedEnds(context);
        informant = new Informant(context, repair, removed);
        referee = new Referee(context, repair);
    }

    /** Returns the stage that {@linkplain Referee#prune prunes} between two heats. */
    Loop pruning() {
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                referee.prune(step);
            }

            @Override
            public void step(Superstep step) {
                removed.prune(step);
            }
        };
    }

    @Override
    public void entry(Superstep step) {
        if (!isFirst) {
            referee.reopen();
            referee.judge(step);
        } else if (Removed.hasAllLinks(step, repair.from(), repair.to())) {
            Rows notes = Removed.between(step, repair.from(), repair.to());
            if (repair.spend((long) Effort.ENTRIES_PER_REMOVED_LINK * notes.size())) {
                removed.spread(step, notes);
                Referee.submit(step, notes);
                step.contribute(NOTES, notes.size());
            }
        } else {
            repair.giveUp(Repair.Obstacle.TOO_MANY_LINKS);
        }
    }

    @Override
    public void step(Superstep step) {
        repair.countSuperstep();
        if (isFirst && step.number() == 1) {
            repair.noteSize(step.aggregated(NOTES));
        }
        removed.receive(step);
        repair.bypasses.receive(step);
        if (repair.entersWindow()) {
            informant.renewRoots(step);
        }
        informant.answer(step);
        referee.receive(step);
        referee.judge(step);
    }
}
