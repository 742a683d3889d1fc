package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Retry;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.caps.BindingRules;
import dev.windlass.components.contraction.caps.Recount;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.SizeIndex;
import java.util.stream.Stream;

/**
 * Mends the rings that release 0.7.0 may have joined wrongly, after an upgrade or the restore of its backup. It runs beside every
 * pass, and does nothing in a cluster whose past rules that out.
 *
 * <ol>
 *   <li>If the caps differ, a {@link Recount} finds the ids that have escaped theirs. No rebuild joins links meanwhile.
 *   <li>A {@link Rebuild} follows if there were any, or if one has run beside caps before. It also follows after any retraction
 *       of a range of time, if a removal has been prepared or if some links do not bind.
 * </ol>
 *
 * <p>A rebuild puts retractions off, and with caps the rings depend on the window in which those take effect. So in a replay, which has
 * to end with the first cluster's rings, that rebuild <em>gives way</em>: it runs only while no retraction is pending.
 */
public final class Mending implements Loop {
    /** A row for each {@link Fact}: its key and its value. */
    public static final TableSpec TABLE = new TableSpec("mending", 2).startingEmpty();

    private static final Aggregate SLOTS_LEFT = Aggregate.sum("slots-to-recount");
    private static final Aggregate ESCAPED = Aggregate.sum("escaped-ids");

    /** A rebuild that was called off for lack of room is tried again after this long. */
    private static final long RETRY_MILLIS = 600_000;

    /** A rebuild that has given way this often pauses before its next try, each time for twice as long. */
    private static final int PROMPT_TRIES = 4;

    /** What is stored. The slots, the surplus and the count of escaped ids are each partition's own. */
    private enum Fact {
        IS_EXAMINED(0),
        IS_RECOUNTING(1),
        NEXT_SLOT(2),
        ESCAPED(3),
        /** The first window in which a rebuild's switch mends all, or 0 if nothing is left to mend. */
        MENDED_FROM(4),
        /** The window before which neither the recount nor a rebuild begins. */
        NEXT_TRY(5),
        /** How many slots there were at the upgrade. */
        END_SLOT(6),
        /** The {@linkplain SizeIndex#surplusIn surplus} at the upgrade, and the last rebuild before it. */
        SURPLUS(7),
        REBUILT_IN(8),
        /** Whether the running rebuild is one that only the mending wants. */
        HAS_OWN_REBUILD(9),
        /** How often a rebuild has given way, and the window before which a replay begins no other. */
        TIMES_GIVEN_WAY(10),
        NEXT_TRY_IN_REPLAY(11);

        private final long key;

        Fact(long key) {
            this.key = key;
        }

        long get(LoopPhase phase) {
            TableView table = phase.table(TABLE);
            int row = table.find(key);
            return row == KeyedRows.ABSENT ? 0 : table.get(row, 1);
        }

        void set(LoopPhase phase, long value) {
            if (get(phase) != value) {
                Table table = phase.table(TABLE);
                table.set(table.insert(key), 1, value);
            }
        }
    }

    private final LoopContext context;
    private final BindingRules rules;
    private final Recount recount;

    public Mending(LoopContext context, BindingRules rules) {
        this.context = context;
        this.rules = rules;
        recount = new Recount(context, rules);
    }

    public static void declareIn(Dataflow flow) {
        flow.declare(TABLE, SLOTS_LEFT, ESCAPED);
        Recount.declareIn(flow);
    }

    static boolean isRecounting(LoopPhase phase) {
        return Fact.IS_RECOUNTING.get(phase) != 0;
    }

    /** Tells whether the live forest may still have rings that an earlier release has joined wrongly. */
    static boolean isPending(LoopPhase phase) {
        return !hasExamined(phase) || isRecounting(phase) || owesRebuild(phase);
    }

    /** Returns this partition's {@linkplain SizeIndex#surplusIn surplus} at the upgrade, until a rebuild has counted all rings anew. */
    public static long inheritedSurplus(LoopPhase phase) {
        return Register.REBUILT_IN.get(phase) == Fact.REBUILT_IN.get(phase) ? Fact.SURPLUS.get(phase) : 0;
    }

    /** Tells whether the first pass since the upgrade has looked at the state. */
    public static boolean hasExamined(LoopPhase phase) {
        return Fact.IS_EXAMINED.get(phase) != 0;
    }

    /** Call it before anything else in the pass. */
    @Override
    public void entry(Superstep step) {
        if (!hasExamined(step) && !Move.isUnderWay(step)) {
            examine(step);
        }
        reviewOwnRebuild(step);
        if (isRecounting(step)) {
            int next = (int) Fact.NEXT_SLOT.get(step);
            step.contribute(SLOTS_LEFT, Math.max(0, Fact.END_SLOT.get(step) - next));
            step.contribute(ESCAPED, Fact.ESCAPED.get(step));
            step.voteToContinue();
            if (next < Fact.END_SLOT.get(step)
                    && context.window() >= Fact.NEXT_TRY.get(step)
                    && step.headroom().retry() == Retry.NONE
                    && !Move.isUnderWay(step)) {
                Fact.NEXT_SLOT.set(step, recount.begin(step, next));
            }
        } else if (awaitsRebuild(step) && mayBeginRebuild(step)) {
            Fact.NEXT_TRY.set(step, context.window() + retryWindows());
            Fact.HAS_OWN_REBUILD.set(step, 1);
            dropRepair(step);
            Rebuild.startIfIdle(step, context, "release 0.7.0 may have joined rings wrongly");
        }
    }

    @Override
    public void step(Superstep step) {
        if (!isRecounting(step)) {
            return;
        }
        recount.advance(step);
        if (step.number() == 1 && step.aggregated(SLOTS_LEFT) == 0) {
            Fact.IS_RECOUNTING.set(step, 0);
            if (step.aggregated(ESCAPED) > 0) {
                Fact.MENDED_FROM.set(step, context.window() + 1);
            }
            if (context.partition() == 0) {
                step.log("The neighbours of capped ids are counted again. " + step.aggregated(ESCAPED)
                        + " had escaped their caps.");
            }
        }
    }

    @Override
    public void finish(Finish finish) {
        if (isRecounting(finish)) {
            Fact.ESCAPED.set(finish, Fact.ESCAPED.get(finish) + recount.finish(finish));
        }
        finishLater(context, finish);
    }

    @Override
    public void finishLater(LoopContext later, Finish finish) {
        if (isRecounting(finish)) {
            finish.wakeAt(Math.max(later.window(), Fact.NEXT_TRY.get(finish)));
        } else if (!hasExamined(finish) || awaitsRebuild(finish)) {
            finish.wakeAt(Math.max(later.window() + 1, Fact.NEXT_TRY.get(finish)));
        }
    }

    private void examine(Superstep step) {
        Fact.IS_EXAMINED.set(step, 1);
        if (step.sets(LinkStore.LINKS).isEmpty()) {
            return;
        }
        Fact.SURPLUS.set(step, SizeIndex.surplusIn(ForestPhase.live(step, context.window())));
        Fact.REBUILT_IN.set(step, Register.REBUILT_IN.get(step));
        boolean hasRebuilt = Register.REBUILT_IN.get(step) != 0 || Rebuild.isFollowing(step);
        boolean hasPrepared = Register.PREPARATION_SERVED.get(step) != 0;
        boolean hasHadRange = Retractions.marked(step).slow() != 0
                || step.sets(LinkStore.LINKS).firstFence(Lane.SLOW.number).isPresent();
        if ((hasHadRange && (hasPrepared || rules.isRestricted())) || (hasRebuilt && rules.hasCaps())) {
            Fact.MENDED_FROM.set(step, context.window() + 1);
            Preparation.end(step);
            dropRepair(step);
        }
        if (rules.caps().values().stream().distinct().count() > 1) {
            Fact.IS_RECOUNTING.set(step, 1);
            // The recount leaves the running window's links out, so it waits if that release has had some of those.
            Fact.NEXT_TRY.set(step, context.window() + Math.min(1, context.pass()));
            Fact.END_SLOT.set(step, step.table(Forest.ACCOUNTS).size());
        }
        if (isPending(step) && Rebuild.isFollowing(step)) {
            restartRebuild(step);
        }
    }

    private boolean mayBeginRebuild(Superstep step) {
        return context.pass() == 0
                && context.window() >= Fact.NEXT_TRY.get(step)
                && !(givesWay(step)
                        && (Retractions.areOverdue(step, context)
                                || context.window() < Fact.NEXT_TRY_IN_REPLAY.get(step)));
    }

    /** Calls the mending's rebuild off if it has to give way. It has no retraction to apply then, since it began without any. */
    private void reviewOwnRebuild(Superstep step) {
        if (Rebuild.phase(step) == Rebuild.Phase.IDLE || Register.LIVE_IS_STUCK.get(step) != 0) {
            Fact.HAS_OWN_REBUILD.set(step, 0);
        }
        if (Fact.HAS_OWN_REBUILD.get(step) == 0 || !givesWay(step) || !Retractions.areOverdue(step, context)) {
            return;
        }
        restartRebuild(step);
        Rebuild.callOff(step);
        long times = Fact.TIMES_GIVEN_WAY.get(step) + 1;
        long pause = (1L << Math.min(times, Integer.SIZE)) >> PROMPT_TRIES;
        Fact.HAS_OWN_REBUILD.set(step, 0);
        Fact.TIMES_GIVEN_WAY.set(step, times);
        Fact.NEXT_TRY.set(step, context.window());
        Fact.NEXT_TRY_IN_REPLAY.set(step, context.window() + Math.min(pause, retryWindows()));
        if (context.partition() == 0) {
            step.log("The rebuild gives way to the replay's retractions, in window " + context.window() + ".");
        }
    }

    private boolean givesWay(Superstep step) {
        return step.isReplayed() && rules.hasCaps();
    }

    private long retryWindows() {
        return Math.ceilDiv(RETRY_MILLIS, context.windowMillis());
    }

    /** Drops all that a rebuild has done, in whichever phase it is. */
    private static void restartRebuild(LoopPhase phase) {
        Filing.end(phase);
        Stream.of(Register.SUSPENDED_BUILD, Register.BUILD_IS_IN_REPAIR).forEach(register -> register.set(phase, 0));
        Rebuild.start(phase);
    }

    private static boolean owesRebuild(LoopPhase phase) {
        return Register.REBUILT_IN.get(phase) < Fact.MENDED_FROM.get(phase);
    }

    private static boolean awaitsRebuild(LoopPhase phase) {
        return owesRebuild(phase) && Rebuild.phase(phase) == Rebuild.Phase.IDLE && !Preparation.isUnderWay(phase);
    }

    private static void dropRepair(LoopPhase phase) {
        Stream.of(Register.SUSPENDED_REPAIR, Register.REPAIR_WAITS).forEach(register -> register.set(phase, 0));
    }
}
