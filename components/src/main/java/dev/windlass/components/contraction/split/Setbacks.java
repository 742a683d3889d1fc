package dev.windlass.components.contraction.split;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Finish;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Retry;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.Register;
import java.util.stream.Stream;

/**
 * The last resort of all work for removals. A <em>setback</em> is a window that has failed because of that work. The engine then runs
 * the window again, and the work <em>rests</em> in it, so that it is published. That attempt also stores the count, since the failed
 * one is undone.
 *
 * <ol>
 *   <li>After each setback the work rests for twice as long, and goes on with less heap if it lacked that.
 *   <li>From the third on, repairs and their heights give way to a {@link Rebuild}, which needs neither.
 * </ol>
 */
public final class Setbacks {
    /** A total with the number of setbacks, while retractions that have met the last one are pending. */
    public static final Aggregate COUNT = Aggregate.sum("removal-setbacks");

    private static final int BEFORE_REBUILD = 3;

    /** The rest after the second setback. After the first it ends with the window. */
    private static final long REST_MILLIS = 1_000;

    /** Work that fails every time is tried about once a minute. */
    private static final int MOST_DOUBLINGS = 6;

    /** Setbacks are forgotten after this long. A flood of heights may fail when no retraction is pending, and has to be counted too. */
    private static final long CALM_MILLIS = 600_000;

    private static final int LEAST_CALM_WINDOWS = 4;

    private Setbacks() {}

    /** Takes note of a retry, and tells whether the work rests in this pass. Call it in the pass's first superstep. */
    public static boolean review(Superstep entry, LoopContext context) {
        Retry retry = entry.headroom().retry();
        if (retry != Retry.NONE && !rests(entry, context.window()) && !Move.isUnderWay(entry)) {
            beginRest(entry, context.window());
            if (retry == Retry.AFTER_OWN_WORK) {
                count(entry, context);
            }
        } else if (Register.LIVE_IS_STUCK.get(entry) != 0 && Rebuild.phase(entry) == Rebuild.Phase.IDLE) {
            reviewStoppedRepairs(entry, context);
        } else if (Register.SETBACKS.get(entry) > 0 && isCalm(entry, context) && isOvercome(entry, context)) {
            Register.SETBACKS.set(entry, 0);
        }
        return rests(entry, context.window());
    }

    /** Keeps repairs that have failed out of the window of a rebuild's switch, since another failure would undo the switch too. */
    public static void noteSwitch(LoopPhase phase) {
        Register.LIVE_IS_STUCK.set(phase, Register.SETBACKS.get(phase) >= BEFORE_REBUILD ? 1 : 0);
    }

    /** Publishes the {@link #COUNT}. */
    public static void publish(Finish finish, LoopContext context) {
        if (context.partition() == 0 && Register.SETBACKS.get(finish) > 0 && !isOvercome(finish, context)) {
            finish.publish(COUNT, Register.SETBACKS.get(finish));
        }
    }

    private static boolean rests(LoopPhase phase, long window) {
        return window < Register.RESTS_UNTIL.get(phase);
    }

    private static void beginRest(Superstep entry, long window) {
        Register.RESTS_UNTIL.set(entry, window + 1);
        Stream.of(Register.SUSPENDED_REPAIR, Register.SUSPENDED_BUILD, Register.REPAIR_WAITS)
                .forEach(register -> register.set(entry, 0));
        if (Rebuild.phase(entry) == Rebuild.Phase.READY) {
            // The second forest will lack this window's links, so it has to catch up again before the switch.
            Rebuild.setPhase(entry, Rebuild.Phase.CATCHING_UP);
        }
    }

    private static void count(Superstep entry, LoopContext context) {
        long earlier = Register.SETBACKS.get(entry);
        long restMillis = REST_MILLIS * ((1L << Math.min(MOST_DOUBLINGS, earlier)) - 1);
        Register.SETBACKS.set(entry, earlier + 1);
        Register.SETBACK_WINDOW.set(entry, context.window());
        Register.RESTS_UNTIL.add(entry, restMillis / context.windowMillis());
        if (context.partition() == 0) {
            entry.log("The work for removals has failed, and rests until window " + Register.RESTS_UNTIL.get(entry)
                    + ".");
        }
        if (earlier + 1 >= BEFORE_REBUILD) {
            stopRepairs(entry);
        }
    }

    /** Stops the repairs of both forests until a rebuild has switched. */
    private static void stopRepairs(Superstep entry) {
        Preparation.end(entry);
        Register.LIVE_IS_STUCK.set(entry, 1);
        if (Rebuild.phase(entry) == Rebuild.Phase.COUNTED
                && Retractions.applied(entry).quick() > Rebuild.cut(entry).quick()) {
            Register.BUILD_IS_IN_REPAIR.set(entry, 0);
            Rebuild.start(entry);
        }
    }

    /** Begins the rebuild that stopped repairs wait for, once it would have their retractions. After it, lets them go on. */
    private static void reviewStoppedRepairs(Superstep entry, LoopContext context) {
        long rebuiltIn = Register.REBUILT_IN.get(entry);
        if (rebuiltIn > Register.SETBACK_WINDOW.get(entry)) {
            Register.LIVE_IS_STUCK.set(entry, context.window() > rebuiltIn ? 0 : 1);
        } else if (isMarked(entry, context)) {
            Rebuild.startIfIdle(entry, context, "the work for removals keeps failing");
        }
    }

    private static boolean isCalm(LoopPhase phase, LoopContext context) {
        return context.window() - Register.SETBACK_WINDOW.get(phase)
                > Math.max(LEAST_CALM_WINDOWS, CALM_MILLIS / context.windowMillis());
    }

    /** Tells whether all retractions that were due at the last setback have their tombstones. */
    private static boolean isMarked(LoopPhase phase, LoopContext context) {
        return Stream.of(Lane.values())
                .allMatch(lane ->
                        phase.sets(LinkStore.LINKS).firstFence(lane.number).orElse(Long.MAX_VALUE)
                                > timeOfLast(phase, context));
    }

    /** Tells whether those retractions have taken effect. */
    private static boolean isOvercome(LoopPhase phase, LoopContext context) {
        Cut marked = Retractions.marked(phase);
        return isMarked(phase, context)
                && Stream.of(Lane.values())
                        .allMatch(lane -> Retractions.applied(phase)
                                .includes(lane, Math.min(timeOfLast(phase, context), marked.until(lane))));
    }

    private static long timeOfLast(LoopPhase phase, LoopContext context) {
        return Register.SETBACK_WINDOW.get(phase) * context.windowMillis();
    }
}
