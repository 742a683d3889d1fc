package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.FiledHooks;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.split.Arrears;
import dev.windlass.components.contraction.split.Move;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.split.Setbacks;
import dev.windlass.components.contraction.stages.Stages;
import dev.windlass.components.contraction.store.ForestPhase;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The work that a {@link RetractingPass} cannot put off: joining its own links, and before or after that a {@link Move} or the last
 * two steps of a {@link Rebuild}.
 */
final class PassPlan implements Stages.Plan<PassPlan.Stage> {
    enum Stage {
        // These three stages record how rings have split, and then switch to a rebuilt forest that was ready when the
        // previous window ended.
        LIST_PIECES,
        FIND_OLD_ROOTS,
        NAME_HEIRS,

        /** One part of a {@link Move}. Such a pass has no links, and may end before the move does. */
        MOVE,

        LINKS,

        // These two stages replace LINKS shortly before a rebuild's switch. They give the pass's links first to the
        // live forest, and then to the second one.
        LINKS_FIRST,
        CATCH_UP
    }

    static final List<Stage> STAGES = List.of(Stage.values());

    private final LoopContext context;
    private final Strategy strategy;
    private final BiFunction<LoopContext, @Nullable Rows, ContractionLoop> contraction;
    private final Rebuild rebuild;
    private final Move move;

    /**
     * A flag, set by adding a row: all of the window's links so far are
     * {@linkplain ContractionLoop#isSettled joined or known not to bind}.
     */
    private final Rows settled;

    PassPlan(
            LoopContext context,
            Strategy strategy,
            BiFunction<LoopContext, @Nullable Rows, ContractionLoop> contraction) {
        this.context = context;
        this.strategy = strategy;
        this.contraction = contraction;
        rebuild = new Rebuild(context, strategy.effort());
        move = new Move(context, strategy.effort());
        settled = context.rows("window-is-settled", 1);
    }

    @Override
    public @Nullable Stage after(@Nullable Stage ended, long signals, Superstep step) {
        if (ended == null) {
            if (Move.isUnderWay(step)) {
                return goOnMoving(step);
            }
            if (context.pass() == 0 && Rebuild.phase(step) == Rebuild.Phase.READY) {
                FiledHooks.fileLast(step, context);
                rebuild.beginSwitch(step);
                return Stage.LIST_PIECES;
            }
            return Rebuild.isAboutToSwitch(step) ? Stage.LINKS_FIRST : Stage.LINKS;
        }
        return switch (ended) {
            case LIST_PIECES -> Stage.FIND_OLD_ROOTS;
            case FIND_OLD_ROOTS -> Stage.NAME_HEIRS;
            case NAME_HEIRS -> {
                if ((signals & Rebuild.HAS_MORE) != 0) {
                    yield Stage.LIST_PIECES;
                }
                rebuild.endSwitch(step);
                Setbacks.noteSwitch(step);
                yield Stage.LINKS;
            }
            case MOVE -> {
                boolean hasRoom = move.endPart(step, signals);
                if (!Move.isUnderWay(step)) {
                    yield Stage.LINKS;
                }
                yield hasRoom ? goOnMoving(step) : null;
            }
            case LINKS -> null;
            case LINKS_FIRST -> catchUp(step);
            case CATCH_UP -> {
                rebuild.noteJoined(step, context);
                if ((signals & Rebuild.HAS_ARREARS) != 0) {
                    yield catchUp(step);
                }
                rebuild.noteCaughtUp(step);
                yield null;
            }
        };
    }

    @Override
    public Loop loopOf(Stage stage, LoopContext own) {
        return switch (stage) {
            case LIST_PIECES -> ForestPhase.in(ForestPhase::building, rebuild.listing(/* switching= */ true));
            case FIND_OLD_ROOTS -> ForestPhase.in(this::live, rebuild.comparing(own));
            case NAME_HEIRS -> ForestPhase.in(ForestPhase::building, rebuild.inheriting());
            case MOVE -> move.part(own, links -> new Rejoining(own, strategy, links, new Rows(1)));
            case LINKS, LINKS_FIRST -> new Links(own);
            case CATCH_UP ->
                ForestPhase.in(ForestPhase::building, new Rejoining(own, strategy, rebuild.links(), rebuild.climbs()));
        };
    }

    @Override
    public long signals() {
        return rebuild.signals() | move.signals();
    }

    @Override
    public boolean isLast(Stage stage) {
        return stage == Stage.LINKS;
    }

    private Stage goOnMoving(Superstep step) {
        if (!step.isBeforeInput()) {
            throw new IllegalStateException("A pass that may have input has found accounts half moved");
        }
        move.beginPart(step);
        return Stage.MOVE;
    }

    private Stage catchUp(Superstep step) {
        rebuild.takeClimbs(step, /* all= */ true);
        rebuild.takeLinks(step, /* all= */ true, /* isSettled= */ !settled.isEmpty());
        return Stage.CATCH_UP;
    }

    private ForestPhase live(LoopPhase phase) {
        return ForestPhase.live(phase, context.window());
    }

    /**
     * Joins the pass's own links and changes of tags, and keeps a copy for a running rebuild. A rebuild that starts during the pass
     * finds them in the link store instead.
     */
    private final class Links implements Loop {
        private final LoopContext own;
        private final Rows copies;
        private @Nullable ContractionLoop loop;

        Links(LoopContext own) {
            this.own = own;
            copies = own.rows("copied-links", LinksLeft.WIDTH);
        }

        @Override
        public void entry(Superstep step) {
            loop(step).entry(live(step));
        }

        @Override
        public void step(Superstep step) {
            loop(step).step(live(step));
            keep(step, new Rows(copies.width()));
        }

        @Override
        public void finish(Finish finish) {
            loop(finish).finish(live(finish));
            if (loop(finish).isSettled()) {
                settled.add();
            }
            keep(finish, copies);
        }

        private void keep(LoopPhase phase, Rows links) {
            Arrears.add(phase, links, loop(phase).changedTags());
            links.clear();
            loop(phase).changedTags().clear();
        }

        @Override
        public void finishLater(LoopContext later, Finish finish) {
            loop(finish).finishLater(later, ForestPhase.live(finish, later.window()));
            keep(finish, copies);
        }

        private ContractionLoop loop(LoopPhase phase) {
            if (loop == null) {
                loop = contraction.apply(own, Rebuild.isFollowing(phase) ? copies : null);
            }
            return loop;
        }
    }
}
