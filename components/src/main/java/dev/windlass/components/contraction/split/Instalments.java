package dev.windlass.components.contraction.split;

import dev.windlass.api.LoopPhase;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.Register;

/**
 * Chooses the retractions of the live forest's next repair. Mostly that is all that are marked. But where those are too many and a {@link Rebuild}
 * has no room, each repair takes only the earliest of one lane. Such a part is halved when it is given up, and grows when it succeeds.
 */
public final class Instalments {
    private Instalments() {}

    public static boolean areInUse(LoopPhase phase) {
        return endOf(Lane.QUICK).get(phase) != 0 || endOf(Lane.SLOW).get(phase) != 0;
    }

    /** Beside a rebuild, only retractions of accounts and pairs are repaired. Any other waits for the switch. */
    public static Cut next(LoopPhase phase) {
        boolean isAlone = Rebuild.phase(phase) == Rebuild.Phase.IDLE;
        if (isAlone && !areInUse(phase)) {
            return Retractions.marked(phase);
        }
        Cut applied = Retractions.applied(phase);
        long slow = Math.min(reach(phase, Lane.SLOW), applied.quick());
        return isAlone && slow > applied.slow()
                ? new Cut(applied.quick(), slow)
                : new Cut(reach(phase, Lane.QUICK), applied.slow());
    }

    /** Returns the first {@code until} of the lane that waits for the rebuild at which this partition loses anything, or else the last one. */
    public static long firstWaiting(LoopPhase phase) {
        Lane lane = waitingLane(phase);
        return Math.min(
                Removed.firstUnapplied(phase, lane), Retractions.marked(phase).until(lane));
    }

    /** Given the least {@link #firstWaiting} of all partitions, makes that lane's part smaller, and tells whether there was one. */
    public static boolean halve(LoopPhase phase, long first, long windowMillis) {
        Lane lane = waitingLane(phase);
        long windows = (reach(phase, lane) - first) / windowMillis;
        // At first, the slow lane has only been tried together with the other.
        if (windows <= 0 && (lane == Lane.QUICK || endOf(lane).get(phase) != 0)) {
            return false;
        }
        endOf(lane).set(phase, first + windows / 2 * windowMillis);
        spanOf(lane).set(phase, (windows / 2 + 1) * windowMillis);
        return true;
    }

    /** Comes after a repair has taken effect. */
    public static void moveOn(LoopPhase phase, long windowMillis) {
        for (Lane lane : Lane.values()) {
            long applied = Retractions.applied(phase).until(lane);
            long end = endOf(lane).get(phase);
            if (end != 0 && applied == Retractions.marked(phase).until(lane)) {
                endOf(lane).set(phase, 0);
            } else if (end != 0 && applied >= end) {
                spanOf(lane).add(phase, Math.ceilDiv(spanOf(lane).get(phase), 4 * windowMillis) * windowMillis);
                endOf(lane).set(phase, applied + spanOf(lane).get(phase));
            }
        }
    }

    public static void end(LoopPhase phase) {
        for (Lane lane : Lane.values()) {
            endOf(lane).set(phase, 0);
        }
    }

    private static long reach(LoopPhase phase, Lane lane) {
        long marked = Retractions.marked(phase).until(lane);
        long end = endOf(lane).get(phase);
        return end > Retractions.applied(phase).until(lane) ? Math.min(end, marked) : marked;
    }

    private static Lane waitingLane(LoopPhase phase) {
        return Register.LIVE_IS_STUCK.get(phase) != 0 ? Lane.QUICK : Lane.SLOW;
    }

    private static Register endOf(Lane lane) {
        return lane == Lane.QUICK ? Register.PART_END_QUICK : Register.PART_END_SLOW;
    }

    private static Register spanOf(Lane lane) {
        return lane == Lane.QUICK ? Register.PART_SPAN_QUICK : Register.PART_SPAN_SLOW;
    }
}
