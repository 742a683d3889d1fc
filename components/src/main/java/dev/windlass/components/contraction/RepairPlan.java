package dev.windlass.components.contraction;

import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.heights.HeightKeeper;
import dev.windlass.components.contraction.heights.Proof;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.split.Preparation;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.split.Repair;
import dev.windlass.components.contraction.split.Work;
import dev.windlass.components.contraction.stages.Background;
import dev.windlass.components.contraction.stages.Stages;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.tags.TagPass;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stages of one {@link Repair} of the live forest. It starts a {@link Rebuild} if the repair cannot be done, or if moved
 * accounts have come to take too much memory.
 */
final class RepairPlan implements Stages.Plan<Repair.Stage> {
    static final Background.Track TRACK = new Background.Track(
            "repair", List.of(Repair.DECLARATIONS, Proof.DECLARATIONS, Rejoining.DECLARATIONS, TagPass.CHANNELS));
    static final List<Repair.Stage> STAGES = List.of(Repair.Stage.values());

    private static final long IS_UNTIDY = Repair.NEXT_SIGNAL;

    private final LoopContext pass;
    private final Strategy strategy;
    private final BooleanSupplier standsStill;
    private final Repair repair;

    /** A flag, set by adding a row: this partition wants a rebuild, to free the memory of moved accounts. */
    private final Rows untidy;

    RepairPlan(
            LoopContext pass,
            LoopContext lasting,
            Strategy strategy,
            BooleanSupplier standsStill,
            Supplier<HeightKeeper> heights) {
        this.pass = pass;
        this.strategy = strategy;
        this.standsStill = standsStill;
        repair = new Repair(lasting, pass.window(), strategy.effort(), /* isLive= */ true, heights);
        untidy = lasting.rows("untidy", 1);
    }

    static boolean isDue(LoopPhase phase) {
        return Work.REPAIR.mayRun(phase)
                && (Preparation.isUnderWay(phase) || !target(phase).equals(Retractions.applied(phase)));
    }

    /**
     * Returns the retractions that the next repair should apply. During a rebuild or a preparation those are only the ones of
     * accounts and pairs, and retractions of a range of time wait.
     */
    private static Cut target(LoopPhase phase) {
        Cut marked = Retractions.marked(phase);
        return Work.REPAIR_OF_RANGES.mayRun(phase)
                ? marked
                : new Cut(marked.quick(), Retractions.applied(phase).slow());
    }

    Repair repair() {
        return repair;
    }

    @Override
    public Repair.@Nullable Stage after(Repair.@Nullable Stage ended, long signals, Superstep step) {
        ForestPhase forest = ForestPhase.repairing(step, pass.window());
        if (ended == null) {
            Register.REPAIR_WINDOW.set(step, pass.window());
            Repair.Task task = Preparation.nextTask(step, pass.window());
            if (Rebuild.wouldTidy(step, forest, strategy.effort())) {
                untidy.add();
            }
            return repair.begin(
                    step,
                    task,
                    Retractions.applied(step),
                    task == Repair.Task.WHOLE ? target(step) : Preparation.cut(step));
        }
        Repair.Stage next = repair.after(ended, signals, forest, standsStill.getAsBoolean());
        if (next == null && repair.outcome() != Repair.Outcome.DONE) {
            leaveToRebuild(step);
        } else if (next == null && (signals & IS_UNTIDY) != 0 && !Preparation.isUnderWay(step)) {
            Rebuild.startIfIdle(
                    step, pass, "repairs have moved many accounts, or have renewed a ring's heights very often");
        }
        return next;
    }

    private void leaveToRebuild(Superstep step) {
        Preparation.end(step);
        if (repair.outcome() == Repair.Outcome.REBUILD_NEEDED) {
            Register.BUILD_IS_NEEDED.set(step, 1);
        }
        if (repair.from().slow() == repair.scope().searched().slow()) {
            // The repair involved only retractions of accounts and pairs, so block further repairs until the rebuild
            // ends. If a range of time was involved, the others get another try without it.
            Register.LIVE_IS_STUCK.set(step, 1);
        }
        Rebuild.startIfIdle(step, pass, "repairs cannot apply a removal, or would keep a window waiting for too long");
    }

    @Override
    public Loop loopOf(Repair.Stage stage, LoopContext own) {
        // Stages that only read see the forest as the window's own links do, and not as a repair does. Only that view
        // tells which hooks later passes may still replace.
        boolean writes = stage.compareTo(Repair.Stage.REJOINING) >= 0;
        return ForestPhase.in(
                phase -> writes ? ForestPhase.repairing(phase, pass.window()) : ForestPhase.live(phase, pass.window()),
                repair.loopOf(stage, own, () -> new Rejoining(own, strategy, repair.links(), new Rows(1))));
    }

    @Override
    public long signals() {
        return repair.signals() | (untidy.isEmpty() ? 0 : IS_UNTIDY);
    }
}
