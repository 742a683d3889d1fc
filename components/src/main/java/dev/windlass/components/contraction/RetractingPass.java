package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Headroom;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.heights.HeightKeeper;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Marking;
import dev.windlass.components.contraction.removal.RetractedIds;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.split.Arrears;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.split.Move;
import dev.windlass.components.contraction.split.Preparation;
import dev.windlass.components.contraction.split.Rebuild;
import dev.windlass.components.contraction.split.Removed;
import dev.windlass.components.contraction.split.Repair;
import dev.windlass.components.contraction.split.Sweep;
import dev.windlass.components.contraction.split.Work;
import dev.windlass.components.contraction.stages.Background;
import dev.windlass.components.contraction.stages.Stages;
import dev.windlass.components.contraction.stages.Variables;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Register;
import java.util.Locale;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A pass in a cluster that has had retractions. Up to four things share its supersteps:
 *
 * <ul>
 *   <li>{@link Marking} writes tombstones into the link store, for the retractions whose window has ended.
 *   <li>A {@link RepairPlan} takes their links out of the live forest.
 *   <li>The {@link PassPlan} joins the pass's own links.
 *   <li>A {@link RebuildPlan} works on the second forest.
 * </ul>
 *
 * <p>The repair and the rebuild run in the {@link Background}, and make the pass longer only by the time that it has to spare. The
 * exception is a <em>hold</em>: a repair can change the forest only before a window's links, so the window's first pass keeps those
 * waiting for the repair's last few supersteps. For a removal that had to be {@linkplain Preparation prepared}, the engine keeps them
 * waiting until its {@link Move} has ended.
 *
 * <p>Windows come first. A hold belongs in a pass over an open window, so a closed one without spare time leaves it to the next.
 * Once windows are <em>late</em>, no pass holds, searches or begins such work for a while. So a cluster catches up after a
 * failure or a burst before it removes anything, and a cluster that stays late applies all removals of that time with one hold.
 *
 * <p>A preparation's supersteps are long, so it pauses as soon as a pass has no time to spare. But it always gets a {@linkplain
 * Preparation#hasHadItsShare few supersteps} in each window. A preparation that all later retractions wait for is {@linkplain
 * Preparation#isUrgent urgent}: the engine lets it make windows somewhat late. An urgent preparation runs in every superstep, since
 * most of its steps are short, and puts off only its reading of links until there is time to spare.
 */
final class RetractingPass implements Loop {
    /**
     * The flags below, by which a partition tells all others of a problem with a repair or a rebuild. They are ORed
     * over all partitions.
     */
    private static final Aggregate ALARMS = new Aggregate("retraction-alarms", 0, (left, right) -> left | right);

    private static final long LOST_REPAIR = 1;
    private static final long LOST_ROUND = 2;
    private static final long OUT_OF_TIME = 4;
    private static final long LARGE_ARREARS = 8;
    private static final long REPAIR_LACKS_ROOM = 16;
    private static final long REBUILD_IN_THE_WAY = 32;
    private static final long NO_TIME_TO_PREPARE = 64;

    /**
     * With this many supersteps to spare, a whole repair will probably fit. The pass then keeps its links waiting for it, so that
     * the removal shows a window sooner.
     */
    private static final int SUPERSTEPS_PER_REPAIR = 32;

    /**
     * For how many supersteps a window's links wait for a repair to check its findings again, since new links may have
     * changed the rings. It doubles whenever that was too short, so no traffic can starve a repair.
     */
    private static final int FIRST_PATIENCE = 24;

    /**
     * About how many supersteps a window's links wait for a repair. If later windows are already waiting, a pass counts as late
     * unless it can spare this many.
     */
    private static final int SUPERSTEPS_PER_HOLD = 12;

    /** While windows are late, their links wait for a repair only once in this many milliseconds of the windows' time. */
    private static final int LATE_PAUSE_MILLIS = 20_000;

    /**
     * After an urgent preparation has made windows late, the cluster gets this long to catch up before a window has to
     * wait for the removal's accounts to be moved.
     */
    private static final int PAUSE_BEFORE_MOVE_MILLIS = 3_000;

    /** A repair that began this long ago no longer waits for a window that has a pass while it is open. */
    private static final int WAIT_FOR_OPEN_PASS_MILLIS = 3_000;

    /**
     * Without time to spare, a repair runs in only this many of a window's passes, since each pass has to copy the repair's state and
     * perhaps save it.
     */
    private static final int BUSY_PASSES = 2;

    /**
     * A repair that is at most this many windows old loses little if it has to start again, so partitions may be handed
     * to other nodes during it.
     */
    private static final int WINDOWS_OF_YOUNG_REPAIR = 3;

    /**
     * A waiting repair is merged with newer retractions only in every fourth window. If the merged repair turns out too slow, few
     * removals are delayed by that.
     */
    private static final int WINDOWS_PER_MERGE = 4;

    private enum Flag {
        MARKS,
        HOLDS,
        /** The repair stays suspended, and costs this pass nothing. */
        LETS_REPAIR_WAIT,
        /** Windows are late, so this pass keeps no links waiting for a repair, and begins no repair or round of a rebuild. */
        PUTS_WORK_OFF,
        /**
         * This pass has no time to spare, and earlier passes of its window have already run the repair as often as
         * {@link RetractingPass#BUSY_PASSES} allows.
         */
        IS_BUSY,
        /** The window has had time for background work while it was open, or has it in this pass. */
        IS_ON_TIME,
        /** Partitions are waiting to move. So the live repair ends even if windows are late, and no other begins. */
        MAKES_WAY,
        HAS_BEGUN_LINKS,
        HAS_ENDED_ROUND
    }

    private final LoopContext context;
    private final Effort effort;
    private final Variables<Flag> flags;
    private final Removed removed;
    private final Marking marking;
    private final HeightKeepers heights;
    private final Background repair;
    private final RepairPlan repairPlan;
    private final Stages<Repair.Stage> repairStages;
    private final Stages<PassPlan.Stage> links;
    private final Background round;
    private final RebuildPlan roundPlan;
    private final Stages<RebuildPlan.Stage> roundStages;

    RetractingPass(
            LoopContext context,
            Strategy strategy,
            BiFunction<LoopContext, @Nullable Rows, ContractionLoop> contraction) {
        this.context = context;
        effort = strategy.effort();
        flags = new Variables<>(context, "retracting-flags");
        removed = new Removed(context);
        marking = new Marking(context, removed);
        heights = new HeightKeepers(context, strategy.effort().forFlood());
        repair = new Background(RepairPlan.TRACK, context);
        repairPlan = new RepairPlan(context, repair.context(), strategy, () -> flags.is(Flag.HOLDS), heights::live);
        repairStages = new Stages<>(repair.context(), RepairPlan.STAGES, repairPlan);
        links = new Stages<>(context, PassPlan.STAGES, new PassPlan(context, strategy, contraction));
        round = new Background(RebuildPlan.TRACK, context);
        roundPlan = new RebuildPlan(context, round.context(), strategy, heights::second);
        roundStages = new Stages<>(round.context(), RebuildPlan.STAGES, roundPlan);
    }

    static void declareIn(Dataflow flow) {
        HeightKeeper.declareIn(flow);
        flow.declare(ALARMS, Finish.WORK_AT_STAKE, Finish.WORK_UNDER_WAY, Finish.URGENT_WORK, Stages.SIGNALS);
        Removed.declareIn(flow);
        Rebuild.declareIn(flow);
        Preparation.declareIn(flow);
        RepairPlan.TRACK.declareIn(flow);
        RebuildPlan.TRACK.declareIn(flow);
    }

    static boolean isNeeded(Superstep step, LoopContext context) {
        return Register.areUsed(step)
                || Marking.isDue(step, context)
                || !Retractions.marked(step).equals(Cut.NONE);
    }

    @Override
    public void entry(Superstep step) {
        flags.set(Flag.MARKS, Marking.isDue(step, context) && Work.MARKING.mayRun(step));
        flags.set(
                Flag.MAKES_WAY,
                step.headroom().awaitsHandover() && !Preparation.isUnderWay(step) && !isBuildSearching(step));
        flags.set(
                Flag.PUTS_WORK_OFF,
                noteLateness(step) && !(flags.is(Flag.MAKES_WAY) && Register.SUSPENDED_REPAIR.get(step) != 0));
        flags.set(
                Flag.IS_ON_TIME,
                step.headroom().isClosed()
                        ? context.pass() > 0
                        : step.headroom().spareSupersteps() > 0);
        flags.set(Flag.HOLDS, shouldHold(step));
        if (shouldMergeRepairs(step)) {
            Register.SUSPENDED_REPAIR.set(step, 0);
            Register.REPAIR_WAITS.set(step, 0);
        }
        RetractedIds.keepUp(step, context, removed);
        Sweep.advance(step, context.window(), effort);
        if (flags.is(Flag.MARKS)) {
            marking.entry(step);
        }
        flags.set(Flag.IS_BUSY, step.headroom().spareSupersteps() == 0 && context.pass() >= BUSY_PASSES);
        if (putsRoundOff() && Arrears.areLarge(step)) {
            step.contribute(ALARMS, LARGE_ARREARS);
        }
        flags.set(
                Flag.LETS_REPAIR_WAIT,
                Work.REPAIR.mayRun(step)
                        && (flags.is(Flag.IS_BUSY)
                                || Register.REPAIR_WAITS.get(step) != 0
                                || lacksTimeToPrepare(step)
                                || putsSearchOff(step))
                        && !flags.is(Flag.HOLDS));
        if (Work.REPAIR.mayRun(step) && !flags.is(Flag.LETS_REPAIR_WAIT)) {
            resume(step, repair, Register.SUSPENDED_REPAIR, LOST_REPAIR);
        }
        resume(step, round, Register.SUSPENDED_BUILD, LOST_ROUND);
        if (Rebuild.isInTheWay(step)) {
            step.contribute(ALARMS, REBUILD_IN_THE_WAY);
            step.voteToContinue();
        }
        advance(step);
    }

    @Override
    public void step(Superstep step) {
        if (isRaised(step, LOST_REPAIR)) {
            log(step, "A repair starts again, since a partition has moved or a pass was undone");
            repair.end();
            Register.REPAIR_WAITS.set(step, 0);
            Register.LIVE_REPAIRS_LOST.add(step, 1);
        }
        if (isRaised(step, LOST_ROUND)) {
            round.end();
            Register.BUILD_REPAIRS_LOST.add(step, Register.BUILD_IS_IN_REPAIR.get(step));
        }
        if (isRaised(step, REBUILD_IN_THE_WAY)) {
            callOffRebuild(step);
        }
        if (flags.is(Flag.MARKS)) {
            marking.step(step);
        }
        advance(step);
    }

    @Override
    public void finish(Finish finish) {
        if (flags.is(Flag.MARKS)) {
            marking.finish(finish);
        }
        links.finish(finish);
        heights.finish(finish);
        if (!flags.is(Flag.LETS_REPAIR_WAIT)) {
            Register.REPAIR_WAITS.set(finish, repairStages.current() == Repair.Stage.WAITING ? 1 : 0);
            Register.REPAIR_LACKS_ROOM.set(finish, isRaised(finish, REPAIR_LACKS_ROOM) ? 1 : 0);
            Register.REPAIR_LACKS_MEMORY.set(finish, repairPlan.repair().lackingMemory());
            Register.REPAIR_LACKS_DISK.set(finish, repairPlan.repair().lackingDisk());
            Register.SUSPENDED_REPAIR.set(finish, repair.suspend(finish));
        }
        Register.SUSPENDED_BUILD.set(finish, round.suspend(finish));
        publish(finish, context.window());
    }

    /** Finishes a later window that has shared this pass. That only adds its input: all other work goes on in the next pass. */
    @Override
    public void finishLater(LoopContext later, Finish finish) {
        links.finishLater(later, finish);
        publish(finish, later.window());
    }

    private void callOffRebuild(Superstep step) {
        log(step, "The rebuild lacks room and gives way to repairs");
        round.end();
        Rebuild.callOff(step);
    }

    /** Asks the engine for the passes that retractions need, and to leave partitions on their nodes while a long repair is in the heap. */
    private void publish(Finish finish, long window) {
        // If the repair lacks room, do not ask to keep partitions on their nodes: added nodes bring room only if
        // partitions may move to them.
        boolean lacksRoom = Register.REPAIR_LACKS_ROOM.get(finish) != 0;
        finish.publish(Rebuild.LACKING_MEMORY, Register.REPAIR_LACKS_MEMORY.get(finish));
        finish.publish(Rebuild.LACKING_DISK, Register.REPAIR_LACKS_DISK.get(finish));
        boolean isAtStake = !lacksRoom
                && !(flags.is(Flag.PUTS_WORK_OFF) && Register.REPAIR_WAITS.get(finish) != 0)
                && !putsSearchOff(finish)
                && Register.SUSPENDED_REPAIR.get(finish) != 0
                && window > Register.REPAIR_WINDOW.get(finish) + WINDOWS_OF_YOUNG_REPAIR;
        finish.publish(Finish.WORK_AT_STAKE, isAtStake ? 1 : 0);
        boolean isUnderWay = (!lacksRoom && Register.SUSPENDED_REPAIR.get(finish) != 0) || isBuildSearching(finish);
        finish.publish(Finish.WORK_UNDER_WAY, isUnderWay ? 1 : 0);
        boolean awaitsMove =
                Preparation.phase(finish) == Preparation.Phase.READY && Register.REPAIR_WAITS.get(finish) != 0;
        boolean isUrgent = Work.REPAIR.mayRun(finish)
                && !lacksRoom
                && !awaitsMove
                && Preparation.isUrgent(finish, context, effort);
        finish.publish(Finish.URGENT_WORK, isUrgent ? 1 : 0);
        Rebuild.publish(finish, window);
        Sweep.publish(finish, window, effort);
        if (Move.isUnderWay(finish)) {
            finish.passBeforeInput(window);
        } else if (awaitsMove
                && !flags.is(Flag.PUTS_WORK_OFF)
                && (flags.is(Flag.IS_ON_TIME) || hasWaitedLong(finish, window))) {
            finish.passBeforeInput(window + 1);
        }
        if (Work.REPAIR.mayRun(finish) && HeightKeeper.hasWork(ForestPhase.live(finish, window))) {
            finish.wakeAt(heights.lackedRoom(finish) ? window + 1 : window);
        }
        if (!Retractions.marked(finish).equals(Retractions.applied(finish))) {
            finish.wakeAt(
                    RepairPlan.isDue(finish) && Register.REPAIR_WAITS.get(finish) == 0 && !lacksRoom
                            ? window
                            : window + 1);
        }
    }

    private static boolean isBuildSearching(LoopPhase phase) {
        return Register.SUSPENDED_BUILD.get(phase) != 0 && Register.BUILD_IS_IN_REPAIR.get(phase) != 0;
    }

    private static void resume(Superstep step, Background work, Register ticket, long alarm) {
        if (ticket.get(step) != 0 && !work.resume(step, ticket.get(step))) {
            step.contribute(ALARMS, alarm);
            step.voteToContinue();
        }
    }

    private static boolean isRaised(LoopPhase phase, long alarm) {
        return (phase.aggregated(ALARMS) & alarm) != 0;
    }

    /**
     * Tells whether a failure has cost this partition its suspended repair. The other partitions do not know that yet, so it must
     * not act on it in this superstep.
     */
    private boolean hasJustLostRepair(Superstep step) {
        return step.number() == 0 && Register.SUSPENDED_REPAIR.get(step) != 0 && !repair.isUnderWay();
    }

    /**
     * Tells whether background work may make the pass longer. It may not if it waits for a flood of heights that has used up this
     * pass's heap or disk.
     */
    private boolean hasTime(Superstep step) {
        return mayLengthen(step) && (step.number() < SUPERSTEPS_PER_HOLD || !heights.needsAnotherPass());
    }

    /** Tells whether the pass has time for a further superstep. A window that is on time owes background work no minimum. */
    private boolean mayLengthen(Superstep step) {
        return Background.hasTime(step)
                && (!flags.is(Flag.IS_ON_TIME) || step.headroom().spareSupersteps() > 0);
    }

    private boolean hasTimeForRepair(Superstep step) {
        return hasTime(step)
                || step.number()
                        < Math.min(Repair.superstepsOwed(step), step.headroom().supersteps());
    }

    /**
     * Tells whether this partition wants a large removal to pause for lack of time. After the pass's first superstep, partitions may
     * disagree on that.
     */
    private boolean lacksTimeToPrepare(Superstep step) {
        return Preparation.isUnderWay(step)
                && step.headroom().spareSupersteps() == 0
                && Preparation.hasHadItsShare(step, context.window())
                && Repair.superstepsOwed(step) == 0;
    }

    /**
     * Tells whether the repair skips this superstep, which all partitions decide alike. It can pause only up to its check, before it
     * changes the forest.
     */
    private boolean pausesRepair(Superstep step) {
        Repair.Stage stage = repairStages.current();
        return isRaised(step, NO_TIME_TO_PREPARE)
                && !flags.is(Flag.HOLDS)
                && (stage == null || (stage.compareTo(Repair.Stage.CHECK) <= 0 && !Preparation.holdsUpOthers(step)));
    }

    /**
     * Records whether windows are late, and tells whether removals should be put off. They are for up to {@link #LATE_PAUSE_MILLIS}
     * after windows became late, or after the last repair.
     */
    private boolean noteLateness(Superstep step) {
        Headroom room = step.headroom();
        boolean isLate = room.isBehind()
                ? room.spareSupersteps() < SUPERSTEPS_PER_HOLD
                : room.spareSupersteps() == 0 && !room.isClosed();
        if (!isLate) {
            Register.LATE_FROM.set(step, 0);
        } else if (context.pass() == 0 && Register.LATE_FROM.get(step) == 0) {
            Register.LATE_FROM.set(step, context.window());
        }
        int pause = Preparation.phase(step) == Preparation.Phase.READY && Preparation.holdsUpOthers(step)
                ? PAUSE_BEFORE_MOVE_MILLIS
                : LATE_PAUSE_MILLIS;
        return Register.LATE_FROM.get(step) != 0
                && context.window() < Register.LATE_FROM.get(step) + pause / context.windowMillis();
    }

    /** Tells whether an ordinary repair rests because windows are late. It could not take effect anyway, and would slow every superstep. */
    private boolean putsSearchOff(LoopPhase phase) {
        return flags.is(Flag.PUTS_WORK_OFF) && !Preparation.isUnderWay(phase) && Repair.superstepsOwed(phase) == 0;
    }

    private boolean hasWaitedLong(LoopPhase phase, long window) {
        return (window - Register.REPAIR_WINDOW.get(phase)) * context.windowMillis() >= WAIT_FOR_OPEN_PASS_MILLIS;
    }

    private boolean putsRoundOff() {
        return flags.is(Flag.IS_BUSY) || flags.is(Flag.PUTS_WORK_OFF);
    }

    private static boolean hasTimeForWholeRepair(Superstep step) {
        return step.headroom().spareSupersteps() >= SUPERSTEPS_PER_REPAIR;
    }

    /**
     * Tells whether to drop a short waiting repair, and start one that also covers the retractions being marked now. Only one repair
     * can take effect in a window, so otherwise those, and all later ones, would be a window late. The new repair reuses the heights
     * that the old one has stored.
     */
    private boolean shouldMergeRepairs(Superstep step) {
        return flags.is(Flag.HOLDS)
                && flags.is(Flag.MARKS)
                && !flags.is(Flag.MAKES_WAY)
                && hasTimeForWholeRepair(step)
                && context.window() % WINDOWS_PER_MERGE == 0
                && Register.REPAIR_WAITS.get(step) != 0
                && Register.REPAIR_WINDOW.get(step) == context.window() - 1
                && !Preparation.isUnderWay(step);
    }

    private boolean shouldHold(Superstep step) {
        boolean fitsWhole = hasTimeForWholeRepair(step) && (flags.is(Flag.MARKS) || RepairPlan.isDue(step));
        boolean mayTakeEffect = switch (Preparation.phase(step)) {
            case IDLE -> true;
            case SEARCHING -> Register.REPAIR_WAITS.get(step) != 0;
            case READING, MOVING -> false;
            case READY -> step.isBeforeInput();
        };
        boolean mayDelayLinks = !step.headroom().isClosed()
                || step.headroom().spareSupersteps() > 0
                || hasWaitedLong(step, context.window());
        return context.pass() == 0
                && mayTakeEffect
                && (step.isBeforeInput() || (mayDelayLinks && !flags.is(Flag.PUTS_WORK_OFF)))
                && Work.TAKING_EFFECT.mayRun(step)
                && (fitsWhole || Register.REPAIR_WAITS.get(step) != 0);
    }

    private void log(Superstep step, String news) {
        if (context.partition() == 0) {
            step.log(news + ", in window " + context.window() + ".");
        }
    }

    private void advance(Superstep step) {
        Rebuild.Phase before = Rebuild.phase(step);
        heights.receive(step);
        advanceAll(step);
        Rebuild.Phase now = Rebuild.phase(step);
        if (heights.send(liveFlood(step), secondFlood(step)) && mayLengthen(step)) {
            step.voteToContinue();
        }
        if (now != before && before != Rebuild.Phase.IDLE) {
            log(
                    step,
                    now == Rebuild.Phase.IDLE
                            ? "The rebuilt forest takes over"
                            : "The rebuild is now "
                                    + now.name().toLowerCase(Locale.ROOT).replace('_', ' '));
        }
    }

    private HeightKeeper.Allowance liveFlood(Superstep step) {
        return Work.REPAIR.mayRun(step) && !pausesRepair(step)
                ? flood(step, repairPlan.repair(), repairStages.current())
                : HeightKeeper.Allowance.NONE;
    }

    /**
     * Returns what the flood of heights may do in a rebuild's forest. It runs only during that forest's repair, since only then is
     * it known which links the forest has.
     */
    private HeightKeeper.Allowance secondFlood(Superstep step) {
        RebuildPlan.Stage stage = roundStages.current();
        return stage != null && stage.task() == RebuildPlan.Task.REPAIR
                ? flood(step, roundPlan.repair(), stage.part())
                : HeightKeeper.Allowance.NONE;
    }

    /**
     * Decides whether a forest's flood of heights may run in this superstep. Unless a repair waits for it, it gets only the time
     * that repairs leave, and must stop from a repair's check until that takes effect. In a closed window it gets one superstep, so
     * that it advances even in a cluster that has no other passes.
     */
    private HeightKeeper.Allowance flood(Superstep step, Repair work, Repair.@Nullable Stage stage) {
        boolean isWanted = stage != null && work.waitsForHeights();
        boolean givesWay = stage == null
                ? (flags.is(Flag.MARKS) && marking.isBusy(step))
                        || (!flags.is(Flag.LETS_REPAIR_WAIT) && RepairPlan.isDue(step))
                : stage != Repair.Stage.WAITING;
        return new HeightKeeper.Allowance(
                isWanted
                        || (!givesWay
                                && (!step.headroom().isClosed() || step.number() == 0)
                                && step.headroom().spareSupersteps() > 0
                                && !flags.is(Flag.PUTS_WORK_OFF)
                                && Background.hasTime(step)
                                && !Preparation.isUnderWay(step)),
                isWanted,
                work.joinedBefore(),
                Rebuild.memoryToBuild(step));
    }

    private void advanceAll(Superstep step) {
        removed.store(step);
        if (Preparation.isUnderWay(step) && !flags.is(Flag.LETS_REPAIR_WAIT) && !pausesRepair(step)) {
            Preparation.countSuperstep(step, context.window());
        }
        if (!flags.is(Flag.LETS_REPAIR_WAIT) && !hasJustLostRepair(step)) {
            advanceRepair(step);
        }
        if (flags.is(Flag.HOLDS)) {
            long patience = (Register.REPAIR_WAITS.get(step) * FIRST_PATIENCE)
                    << Math.min(Short.SIZE, Register.VAIN_HOLDS.get(step));
            if (!hasTimeForRepair(step)
                    && step.number() >= Math.min(patience, step.headroom().supersteps())) {
                step.contribute(ALARMS, OUT_OF_TIME);
            }
            step.voteToContinue();
            return;
        }
        if (flags.is(Flag.HAS_BEGUN_LINKS)) {
            links.step(step);
        } else {
            flags.set(Flag.HAS_BEGUN_LINKS, true);
            links.entry(step);
        }
        if (Work.REBUILDING.mayRun(step)) {
            advanceRound(step);
        }
    }

    /**
     * Runs or starts the live forest's repair. A suspended repair resumes even in the pass's first superstep, before it
     * is known whether another partition has lost it. That is safe, since no stage that can be suspended is followed at
     * once by a change of the forest.
     */
    private void advanceRepair(Superstep step) {
        if (!repair.isUnderWay() && flags.is(Flag.HOLDS) && flags.is(Flag.MARKS) && marking.isBusy(step)) {
            return;
        }
        boolean mayBegin = Preparation.isUnderWay(step) || !(flags.is(Flag.PUTS_WORK_OFF) || flags.is(Flag.MAKES_WAY));
        boolean pauses = pausesRepair(step);
        if (pauses) {
            repair.pause(step);
        } else if (repair.isUnderWay() || (mayBegin && RepairPlan.isDue(step))) {
            repair.advance(step, repairStages);
        }
        if (lacksTimeToPrepare(step)) {
            step.contribute(ALARMS, NO_TIME_TO_PREPARE);
        }
        switch (repairStages.current()) {
            case null -> {
                repair.end();
                release(step, /* inVain= */ false);
                if (!pauses && Preparation.isUnderWay(step) && RepairPlan.isDue(step) && mayLengthen(step)) {
                    step.voteToContinue();
                }
            }
            case INHERITANCE, KEEPING, GIVING_UP -> {
                step.voteToContinue();
                release(step, /* inVain= */ false);
            }
            case SEARCH, CHECK -> {
                if (repairPlan.repair().lacksRoom()) {
                    step.contribute(ALARMS, OUT_OF_TIME | REPAIR_LACKS_ROOM);
                }
                if (!pauses && hasTimeForRepair(step) && !isRaised(step, REPAIR_LACKS_ROOM)) {
                    step.voteToContinue();
                }
                if (isRaised(step, OUT_OF_TIME)) {
                    release(step, /* inVain= */ true);
                }
            }
            case WAITING, LABEL_SEARCH, LABEL_CHOICE, REJOINING -> {}
        }
    }

    /**
     * Stops keeping the window's links waiting for the repair. It never does so in the first superstep, where a partition that has
     * lost the repair would decide otherwise.
     */
    private void release(Superstep step, boolean inVain) {
        if (flags.is(Flag.HOLDS) && step.number() > 0) {
            flags.set(Flag.HOLDS, false);
            Register.LATE_FROM.set(step, 0);
            Register.VAIN_HOLDS.set(step, inVain ? Register.VAIN_HOLDS.get(step) + Register.REPAIR_WAITS.get(step) : 0);
        }
    }

    /**
     * Runs a superstep of the rebuild's present round, a {@linkplain RebuildPlan slice of its work}. A pass ends at
     * most one round, so that all links which the next round takes are already in the live forest. A suspended round
     * resumes only once all partitions are known to have it still.
     */
    private void advanceRound(Superstep step) {
        boolean isInDoubt = step.number() == 0 && Register.SUSPENDED_BUILD.get(step) != 0;
        boolean mayRun = round.isUnderWay() || !putsRoundOff() || isRaised(step, LARGE_ARREARS);
        if (mayRun && !isInDoubt && !flags.is(Flag.HAS_ENDED_ROUND) && RebuildPlan.isDue(step)) {
            round.advance(step, roundStages);
            if (roundStages.current() == null) {
                round.end();
                flags.set(Flag.HAS_ENDED_ROUND, true);
            }
        }
        RebuildPlan.Stage stage = roundStages.current();
        if (isInDoubt || (stage != null && (hasTime(step) || roundPlan.mustGoOn(stage, step)))) {
            step.voteToContinue();
        }
    }
}
