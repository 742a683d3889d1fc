package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.stages.LocalStage;
import dev.windlass.components.contraction.store.Binding;
import java.util.function.Consumer;

/**
 * The stages of a repair that only read. Each partition is the {@link Referee} of some removed links, and the {@link Informant} about its own accounts.
 * A stage ends once its cases are decided, so facts that were asked for on a guess may arrive in any later one.
 */
final class Survey {
    static final Aggregate CASES = Aggregate.sum("removed-links");

    private final int partition;
    private final Repair repair;
    private final RemovedEnds removed;
    private final Referee referee;
    private final Losses losses;
    final Informant informant;

    /** The state of {@code context} lasts for the whole repair. */
    Survey(LoopContext context, Repair repair) {
        partition = context.partition();
        this.repair = repair;
        removed = new RemovedEnds(context);
        informant = new Informant(context, repair, removed);
        referee = new Referee(context, repair);
        losses = new Losses(context, repair);
    }

    Loop firstHeat() {
        return stage(this::submit, step -> {
            // The entry's messages may be those of a repair that was lost.
            if (step.number() > 0) {
                race(step);
                repair.noteSize(step.aggregated(CASES));
                step.contribute(CASES, referee.cases());
            }
        });
    }

    Loop heat(boolean sidesHaveMoved) {
        return stage(_ -> referee.beginHeat(sidesHaveMoved), this::race);
    }

    /** Returns the stage that {@linkplain Referee#prune prunes} between two heats. */
    Loop pruning() {
        return stage(referee::prune, step -> {
            removed.prune(step);
            exchangeFacts(step);
        });
    }

    Loop recount() {
        return stage(losses::startAgain, step -> {
            losses.advance(step);
            exchangeFacts(step);
        });
    }

    Loop waiting() {
        return stage(_ -> {}, this::exchangeFacts);
    }

    void advance(Superstep step) {
        repair.countSuperstep(step);
        int known = removed.accounts();
        removed.receive(step);
        submitRetracted(step, known);
        repair.bypasses.receive(step);
        if (repair.entersWindow()) {
            informant.renewRoots(step);
        }
        exchangeFacts(step);
        referee.judge(step);
        losses.advance(step);
    }

    private void race(Superstep step) {
        repair.requireHeap(step);
        advance(step);
    }

    private void exchangeFacts(Superstep step) {
        informant.answer(step);
        referee.receive(step);
    }

    /** Frees most of the repair's heap, which a long pass would also have to save. */
    void forget() {
        removed.forget();
        informant.forget();
        referee.forget();
    }

    private void submit(Superstep step) {
        if (!Removed.hasAllLinks(step, repair.from(), repair.to())) {
            repair.giveUp(Repair.Obstacle.TOO_MANY_LINKS);
            return;
        }
        Rows notes = Removed.between(
                step, repair.from(), repair.to(), repair.entriesLeft() / Effort.ENTRIES_PER_REMOVED_LINK);
        if (repair.spend((long) Effort.ENTRIES_PER_REMOVED_LINK * notes.size())) {
            removed.spread(step, notes);
            Referee.submit(step, notes);
            submitRetracted(step, 0);
        }
    }

    /**
     * A retracted account goes with its last link. If that did not bind it is no cut, so the account needs a case of its own. This looks at the
     * ends of removed links from one on.
     */
    private void submitRetracted(Superstep step, int from) {
        if (from == removed.accounts() || !Binding.of(step).isRestricted()) {
            return;
        }
        Rows notes = new Rows(Removed.OTHER + 1);
        for (int number = from; number < removed.accounts(); number++) {
            long account = removed.account(number);
            if (Keys.addressPartition(account) == partition
                    && Removed.isRetracted(step, Keys.addressIndex(account), repair.to())) {
                notes.add(account, Removed.ITSELF);
            }
        }
        Referee.submit(step, notes);
    }

    private static Loop stage(LocalStage first, Consumer<Superstep> always) {
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                first.entry(step);
                always.accept(step);
            }

            @Override
            public void step(Superstep step) {
                always.accept(step);
            }
        };
    }
}
