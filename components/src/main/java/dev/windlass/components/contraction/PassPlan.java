package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Marking;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.split.Removed;
import dev.windlass.components.contraction.split.Repair;
import dev.windlass.components.contraction.stages.LocalStage;
import dev.windlass.components.contraction.stages.Stages;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Register;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The stages of a pass in a cluster that has had retractions. Any other runs only the {@link ContractionLoop}.
 *
 * <ol>
 *   <li>{@link Marking} writes the tombstones of retractions whose window has ended.
 *   <li>A window's first pass makes them take effect, by a {@link Repair} or by switching to a {@link Rebuild} that is ready. A forest
 *       that is being built is repaired first, so it never has a link that the live one lacks.
 *   <li>The pass's own links are joined.
 *   <li>A rebuild gets those too, and does a slice of its work.
 * </ol>
 */
final class PassPlan implements Stages.Plan<PassPlan.Stage> {
    enum Task {
        MARKING,
        WEIGH,
        REPAIR_BUILDING,
        REPAIR_LIVE,
        LIST_PIECES,
        FIND_OLD_ROOTS,
        NAME_HEIRS,
        LINKS,
        CLEAR,
        JOIN_SLICE,
        LIST_CHANGED,
        COMPARE
    }

    /** {@code part} means something only in a repair. */
    record Stage(Task task, Repair.Stage part) {
        Stage(Task task) {
            this(task, Repair.Stage.CUTS);
        }
    }

    static final List<Stage> STAGES = Arrays.stream(Task.values())
            .flatMap(task -> Arrays.stream(Repair.Stage.values()).map(part -> new Stage(task, part)))
            .toList();

    /** Short windows would fall behind if each had a repair. So each superstep of one puts the next off by this much of their time. */
    private static final int PAUSE_MILLIS_PER_SUPERSTEP = 12;

    private static final int MAX_PAUSE_MILLIS = 2_000;

    /** While windows are late, they come first for this much of their time. */
    private static final int MAX_DELAY_MILLIS = 30_000;

    private final LoopContext context;
    private final Strategy strategy;
    private final BiFunction<LoopContext, @Nullable Rows, ContractionLoop> contraction;
    private final Removed removed;
    private final Repair repair;
    private final Rebuild rebuild;
    private final Rows changedTags;

    PassPlan(
            LoopContext context,
            Strategy strategy,
            BiFunction<LoopContext, @Nullable Rows, ContractionLoop> contraction) {
        this.context = context;
        this.strategy = strategy;
        this.contraction = contraction;
        removed = new Removed(context, strategy.effort());
        repair = new Repair(context, strategy.effort());
        rebuild = new Rebuild(context, strategy.effort());
        changedTags = context.rows("tags-for-rebuild", 3);
    }

    static boolean isNeeded(Superstep step, LoopContext context) {
        return Register.areUsed(step)
                || Marking.isDue(step, context)
                || !Retractions.marked(step).equals(Cut.NONE);
    }

    /** Asks for the passes that retractions need. */
    static void publish(Finish finish, long window) {
        Rebuild.publish(finish, window);
        if (!Retractions.marked(finish).equals(Retractions.applied(finish))) {
            finish.wakeAt(Math.max(window + 1, Register.NEXT_REPAIR.get(finish)));
        }
    }

    @Override
    public @Nullable Stage after(@Nullable Stage ended, long signals, Superstep step) {
        if (ended == null) {
            return Marking.isDue(step, context) ? new Stage(Task.MARKING) : afterMarking(step);
        }
        return switch (ended.task) {
            case MARKING -> {
                removed.store(step);
                // A repair has to wait for the next window, but a rebuild need not.
                yield context.pass() > 0 && Rebuild.phase(step) == Rebuild.Phase.IDLE
                        ? new Stage(Task.WEIGH)
                        : afterMarking(step);
            }
            case WEIGH -> {
                if ((signals & Rebuild.IS_WANTED) != 0) {
                    Rebuild.start(step);
                }
                yield new Stage(Task.LINKS);
            }
            case REPAIR_BUILDING, REPAIR_LIVE -> goOnRepairing(ended, signals, step);
            case LIST_PIECES -> new Stage(Task.FIND_OLD_ROOTS);
            case FIND_OLD_ROOTS -> new Stage(Task.NAME_HEIRS);
            case NAME_HEIRS -> {
                if ((signals & Rebuild.HAS_MORE) != 0) {
                    yield new Stage(Task.LIST_PIECES);
                }
                rebuild.endSwitch(step);
                yield new Stage(Task.LINKS);
            }
            case LINKS -> {
                rebuild.readSlice(step);
                yield new Stage(Rebuild.isFollowing(step) ? Task.JOIN_SLICE : Task.CLEAR);
            }
            case JOIN_SLICE -> {
                ForestPhase.building(step).endEra();
                if (Rebuild.phase(step) == Rebuild.Phase.JOINING) {
                    yield endSlice(step, signals);
                }
                rebuild.count(step);
                yield new Stage(Task.LIST_CHANGED);
            }
            case LIST_CHANGED -> new Stage(Task.COMPARE);
            case CLEAR, COMPARE -> endSlice(step, signals);
        };
    }

    @Override
    public Loop loopOf(Stage stage, LoopContext own) {
        if (stage.task == Task.MARKING) {
            return new Marking(own, removed);
        }
        Loop loop = switch (stage.task) {
            case REPAIR_BUILDING, REPAIR_LIVE ->
                repair.loopOf(
                        stage.part,
                        own,
                        () -> new Rejoining(own, strategy, repair.links(), new Rows(changedTags.width())));
            case LIST_PIECES, LIST_CHANGED -> rebuild.listing(stage.task == Task.LIST_PIECES);
            case FIND_OLD_ROOTS, COMPARE -> rebuild.comparing(own);
            case NAME_HEIRS -> rebuild.inheriting();
            case WEIGH -> (LocalStage) rebuild::noteIfNeeded;
            case CLEAR -> (LocalStage) rebuild::clear;
            case JOIN_SLICE -> new Rejoining(own, strategy, rebuild.links(), changedTags);
            default -> new Links(own);
        };
        return ForestPhase.in(phase -> forestOf(stage.task, phase), loop);
    }

    @Override
    public long signals() {
        return repair.signals() | rebuild.signals();
    }

    @Override
    public boolean isLast(Stage stage, LoopPhase phase) {
        return stage.task == Task.LINKS && Rebuild.phase(phase) == Rebuild.Phase.IDLE;
    }

    private ForestPhase forestOf(Task task, LoopPhase phase) {
        return switch (task) {
            case REPAIR_LIVE -> ForestPhase.repairing(phase, context.window());
            case MARKING, WEIGH, LINKS, FIND_OLD_ROOTS, COMPARE -> ForestPhase.live(phase, context.window());
            case REPAIR_BUILDING, LIST_PIECES, NAME_HEIRS, CLEAR, JOIN_SLICE, LIST_CHANGED ->
                ForestPhase.building(phase);
        };
    }

    private @Nullable Stage endSlice(Superstep step, long signals) {
        rebuild.endSlice(step, signals);
        return null;
    }

    private Stage afterMarking(Superstep step) {
        if (context.pass() == 0 && Rebuild.phase(step) == Rebuild.Phase.READY) {
            rebuild.beginSwitch(step);
            return new Stage(Task.LIST_PIECES);
        }
        long due = Register.NEXT_REPAIR.get(step)
                + (step.headroom().isBehind() ? MAX_DELAY_MILLIS / context.windowMillis() : 0);
        return context.pass() == 0 && context.window() >= due ? nextRepair(step) : new Stage(Task.LINKS);
    }

    /** Beside a rebuild, only retractions of accounts and pairs are repaired. Any other waits for the switch. */
    private Stage nextRepair(Superstep step) {
        Cut marked = Retractions.marked(step);
        Cut applied = Retractions.applied(step);
        Cut target = marked;
        if (Rebuild.phase(step) != Rebuild.Phase.IDLE) {
            if (!Rebuild.isFollowing(step)) {
                Rebuild.setCut(step, marked);
            }
            Cut built = Rebuild.cut(step);
            if (built.quick() < marked.quick() && Register.BUILD_IS_STUCK.get(step) == 0) {
                return new Stage(
                        Task.REPAIR_BUILDING, repair.begin(step, built, new Cut(marked.quick(), built.slow())));
            }
            target = Register.LIVE_IS_STUCK.get(step) == 0 ? new Cut(built.quick(), applied.slow()) : applied;
        }
        if (target.equals(applied)) {
            return new Stage(Task.LINKS);
        }
        rebuild.noteIfUntidy(ForestPhase.live(step, context.window()));
        return new Stage(Task.REPAIR_LIVE, repair.begin(step, applied, target));
    }

    private Stage goOnRepairing(Stage ended, long signals, Superstep step) {
        boolean isLive = ended.task == Task.REPAIR_LIVE;
        boolean isGivenUp = (signals & Stages.ABANDON) != 0;
        if (isGivenUp) {
            // If it was for both lanes, the quick one gets a try of its own.
            (isLive ? Register.LIVE_IS_STUCK : Register.BUILD_IS_STUCK)
                    .set(step, repair.from().slow() == repair.to().slow() ? 1 : 0);
        } else {
            ForestPhase forest = forestOf(ended.task, step);
            Repair.Stage next = repair.after(ended.part, signals, forest, isLive);
            if (next != null) {
                return new Stage(ended.task, next);
            }
            if (isLive) {
                repair.apply(forest);
            } else {
                Rebuild.setCut(step, repair.to());
            }
        }
        if ((isGivenUp || (signals & Rebuild.IS_WANTED) != 0) && Rebuild.phase(step) == Rebuild.Phase.IDLE) {
            Rebuild.start(step);
        }
        repair.end();
        long pauseMillis = Math.min(MAX_PAUSE_MILLIS, (long) PAUSE_MILLIS_PER_SUPERSTEP * step.number());
        Register.NEXT_REPAIR.set(step, context.window() + Math.ceilDiv(pauseMillis, context.windowMillis()));
        return nextRepair(step);
    }

    /** The pass's own links and changes of tags, which it keeps for a rebuild. */
    private final class Links implements Loop {
        private final LoopContext own;
        private @Nullable ContractionLoop loop;

        Links(LoopContext own) {
            this.own = own;
        }

        @Override
        public void entry(Superstep step) {
            loop(step).entry(step);
        }

        @Override
        public void step(Superstep step) {
            loop(step).step(step);
        }

        @Override
        public void finish(Finish finish) {
            loop(finish).finish(finish);
            Rows changed = loop(finish).changedTags();
            changedTags.addRange(changed, 0, changed.size());
        }

        private ContractionLoop loop(LoopPhase phase) {
            if (loop == null) {
                loop = contraction.apply(own, Rebuild.isFollowing(phase) ? rebuild.links() : null);
            }
            return loop;
        }
    }
}
