package dev.windlass.components.contraction;

import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.heights.HeightKeeper;
import dev.windlass.components.contraction.heights.Heights;
import dev.windlass.components.contraction.heights.Proof;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.split.Repair;
import dev.windlass.components.contraction.split.Work;
import dev.windlass.components.contraction.stages.Background;
import dev.windlass.components.contraction.stages.LocalStage;
import dev.windlass.components.contraction.stages.Stages;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.tags.TagPass;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stages of one round of a {@link Rebuild}: a slice of its work, or a {@link Repair} of the second forest, which it is building.
 *
 * <p>Retractions of accounts and pairs go on in the live forest meanwhile. The second forest is repaired for all of those together,
 * once it has been given all stored links. Before that its rings are only fragments, whose trees of heights would keep replacing
 * each other. That repair's first search has to wait for a flood of heights, so the live forest goes on during it, and waits only
 * for a second search. If the repair is given up, the rebuild starts again, and the live forest's repairs wait until it has ended.
 */
final class RebuildPlan implements Stages.Plan<RebuildPlan.Stage> {
    enum Task {
        CLEAR,
        /** Applies the waiting changes of tags. This cannot be suspended, so it is not combined with the slower joining of links. */
        CLIMB,
        /** Joins links. All waiting new links are joined before a repair, since that may remove some of them. */
        JOIN,
        CHOOSE_SUSPECTS,
        LIST_CHANGED,
        COMPARE,
        /**
         * Repeats the comparison of the two forests' rings, if a repair has moved accounts of the live forest
         * meanwhile.
         */
        COMPARE_AGAIN,
        REPAIR,
        WEIGH,
        FILE_PIECES,
        CHOOSE_HEIRS
    }

    /** One stage of a round. {@code part} is the repair's own stage, and means nothing for any other task. */
    record Stage(Task task, Repair.Stage part) {
        Stage(Task task) {
            this(task, Repair.Stage.SEARCH);
        }
    }

    static final Background.Track TRACK = new Background.Track(
            "rebuild",
            List.of(
                    Rebuild.DECLARATIONS,
                    Repair.DECLARATIONS,
                    Proof.DECLARATIONS,
                    Rejoining.DECLARATIONS,
                    TagPass.CHANNELS));

    static final List<Stage> STAGES = Arrays.stream(Task.values())
            .flatMap(task -> Arrays.stream(Repair.Stage.values()).map(part -> new Stage(task, part)))
            .toList();

    /** Values that are remembered when a stage begins, to notice later whether they have changed. */
    private enum Noted {
        HOOKS,
        APPLIED
    }

    private final LoopContext pass;
    private final Strategy strategy;
    private final Rebuild rebuild;
    private final Repair repair;
    private final Variables<Noted> noted;

    RebuildPlan(LoopContext pass, LoopContext lasting, Strategy strategy, Supplier<HeightKeeper> heights) {
        this.pass = pass;
        this.strategy = strategy;
        rebuild = new Rebuild(lasting, strategy.effort());
        repair = new Repair(lasting, pass.window(), strategy.effort(), /* isLive= */ false, heights);
        noted = new Variables<>(lasting, "noted");
    }

    static boolean isDue(LoopPhase phase) {
        return Work.REBUILDING.mayRun(phase)
                && Rebuild.phase(phase) != Rebuild.Phase.IDLE
                && !Rebuild.isAboutToSwitch(phase);
    }

    Repair repair() {
        return repair;
    }

    /** Tells whether this partition is in a part of a stage that may not be suspended. */
    boolean mustGoOn(Stage stage, LoopPhase phase) {
        return switch (stage.task) {
            case CLIMB -> !rebuild.climbs().isEmpty();
            case JOIN -> rebuild.isUrgent() || Joins.next(ForestPhase.building(phase)) != noted.get(Noted.HOOKS);
            case REPAIR -> stage.part == Repair.Stage.REJOINING;
            case COMPARE_AGAIN, FILE_PIECES -> true;
            case CLEAR, CHOOSE_SUSPECTS, LIST_CHANGED, COMPARE, WEIGH, CHOOSE_HEIRS -> false;
        };
    }

    @Override
    public @Nullable Stage after(@Nullable Stage ended, long signals, Superstep step) {
        if (ended == null) {
            return first(step);
        }
        return switch (ended.task) {
            case CLIMB -> {
                rebuild.climbs().clear();
                yield join(step);
            }
            case JOIN -> {
                rebuild.noteJoined(step, pass);
                yield (signals & Rebuild.HAS_ARREARS) != 0 ? join(step) : afterJoining(step, signals);
            }
            case CHOOSE_SUSPECTS -> {
                rebuild.takeChosen();
                yield new Stage(Task.LIST_CHANGED);
            }
            case LIST_CHANGED -> new Stage(Task.COMPARE);
            case COMPARE -> afterComparing(step, signals);
            case CLEAR -> {
                if ((signals & Rebuild.HAS_MORE) == 0) {
                    Heights.dropAll(ForestPhase.building(step));
                }
                yield endSlice(step, signals);
            }
            case COMPARE_AGAIN -> endSlice(step, signals);
            case WEIGH -> {
                rebuild.noteWeighed(step, signals);
                yield null;
            }
            case FILE_PIECES -> {
                rebuild.notePiecesFiled(step);
                yield endSlice(step, signals);
            }
            case CHOOSE_HEIRS -> {
                rebuild.fileHeirs(step);
                yield endSlice(step, signals);
            }
            case REPAIR -> goOnRepairing(ended.part, signals, step);
        };
    }

    @Override
    public Loop loopOf(Stage stage, LoopContext own) {
        Loop loop = switch (stage.task) {
            case CLEAR -> (LocalStage) rebuild::clear;
            case WEIGH -> (LocalStage) rebuild::weigh;
            case CHOOSE_SUSPECTS, CHOOSE_HEIRS -> rebuild.choosing(stage.task == Task.CHOOSE_HEIRS);
            case FILE_PIECES -> rebuild.filing();
            case CLIMB -> TagPass.climbing(own, rebuild.climbs());
            case JOIN -> new Rejoining(own, strategy, rebuild.links(), rebuild.climbs());
            case LIST_CHANGED -> rebuild.listing(/* switching= */ false);
            case COMPARE, COMPARE_AGAIN -> rebuild.comparing(own);
            case REPAIR ->
                repair.loopOf(stage.part, own, () -> new Rejoining(own, strategy, repair.links(), new Rows(1)));
        };
        boolean readsLive = stage.task == Task.COMPARE || stage.task == Task.COMPARE_AGAIN;
        return ForestPhase.in(
                phase -> readsLive ? ForestPhase.live(phase, pass.window()) : ForestPhase.building(phase), loop);
    }

    @Override
    public long signals() {
        return repair.signals() | rebuild.signals();
    }

    private @Nullable Stage first(Superstep step) {
        Cut built = Rebuild.cut(step);
        boolean isCounted = Rebuild.phase(step) == Rebuild.Phase.COUNTED;
        long applied = Retractions.applied(step).quick();
        boolean repairs = isCounted && applied > built.quick();
        Register.BUILD_IS_IN_REPAIR.set(step, repairs ? 1 : 0);
        if (repairs) {
            repair.begin(step, Repair.Task.WHOLE, built, new Cut(applied, built.slow()));
            return climb(step);
        }
        if (isCounted || Rebuild.phase(step) == Rebuild.Phase.WEIGHING) {
            Rebuild.noteRepaired(step);
            return new Stage(Task.WEIGH);
        }
        rebuild.beginSlice(step);
        if (!Rebuild.isFollowing(step)) {
            return new Stage(Task.CLEAR);
        }

        rebuild.readStored(step);
        return climb(step);
    }

    private Stage climb(Superstep step) {
        rebuild.takeClimbs(step, takesAll(step));
        return new Stage(Task.CLIMB);
    }

    private Stage join(Superstep step) {
        noted.set(Noted.HOOKS, Joins.next(ForestPhase.building(step)));
        rebuild.takeLinks(step, takesAll(step), /* isSettled= */ false);
        return new Stage(Task.JOIN);
    }

    private static boolean takesAll(LoopPhase phase) {
        return Register.BUILD_IS_IN_REPAIR.get(phase) != 0 || Rebuild.phase(phase) == Rebuild.Phase.DRAINING;
    }

    private @Nullable Stage afterJoining(Superstep step, long signals) {
        if (Register.BUILD_IS_IN_REPAIR.get(step) != 0) {
            return new Stage(Task.REPAIR);
        }
        if (Rebuild.isSwitching(step)) {
            rebuild.countNew(step);
        }
        return switch (Rebuild.phase(step)) {
            case COUNTING -> {
                rebuild.count(step);
                noted.set(Noted.APPLIED, Retractions.applied(step).quick());
                yield new Stage(Task.LIST_CHANGED);
            }
            case FILING_PIECES -> new Stage(Task.CHOOSE_SUSPECTS);
            case FILING_HEIRS -> new Stage(Task.CHOOSE_HEIRS);
            default -> endSlice(step, signals);
        };
    }

    private @Nullable Stage afterComparing(Superstep step, long signals) {
        if (Rebuild.isSwitching(step)) {
            return new Stage(Task.FILE_PIECES);
        }
        return noted.get(Noted.APPLIED) == Retractions.applied(step).quick()
                ? endSlice(step, signals)
                : new Stage(Task.COMPARE_AGAIN);
    }

    private @Nullable Stage endSlice(Superstep step, long signals) {
        rebuild.endSlice(step, signals, pass.window());
        return null;
    }

    private @Nullable Stage goOnRepairing(Repair.Stage ended, long signals, Superstep step) {
        if (ended == Repair.Stage.SEARCH) {
            Register.BUILD_HAS_SEARCHED.set(step, 1);
        }
        if (repair.to().quick() < Retractions.applied(step).quick()) {
            // The live forest has applied later retractions, so the link store may have dropped links that this repair
            // needs. The next round starts it again, and reuses the heights that it has stored.
            return null;
        }
        Repair.Stage next = repair.after(ended, signals, ForestPhase.building(step), /* standsStill= */ true);
        if (next != null) {
            return new Stage(Task.REPAIR, next);
        }
        Register.BUILD_IS_IN_REPAIR.set(step, 0);
        if (ended == Repair.Stage.GIVING_UP) {
            Register.LIVE_IS_STUCK.set(step, 1);
            Rebuild.start(step);
        } else {
            Rebuild.noteRepaired(step);
        }
        return null;
    }
}
