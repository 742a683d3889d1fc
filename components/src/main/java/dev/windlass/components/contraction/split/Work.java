package dev.windlass.components.contraction.split;

import dev.windlass.api.LoopPhase;
import dev.windlass.components.contraction.store.Register;

/**
 * The kinds of work that removals cause, and the one rule for which may run beside which. It decides only what is safe. Whether there
 * is time for it is up to the pass. All partitions get the same answer in the same superstep.
 *
 * <p>journal/decisions/state/what-may-run-beside-what.md says why each pair that is allowed here is safe.
 */
public enum Work {
    /** Writing tombstones and notes of removed links. */
    MARKING,
    /** Freeing the slots of accounts that are gone. */
    SWEEP,
    /** A {@link Repair} of the live forest, a slice of a {@link Preparation}, or that forest's flood of heights. */
    REPAIR,
    /** The part of a repair that changes the live forest, and lets the link store drop the removed links. */
    TAKING_EFFECT,
    /** A new repair that takes on retractions of a range of time, and not only those of accounts and pairs. */
    REPAIR_OF_RANGES,
    /** A repair whose retractions take effect ahead of those that are being prepared. */
    OVERTAKING,
    /** A repair of the live forest that lets an account stay by a detour, without a path down to an anchor. */
    DETOURS,
    /** A slice of a {@link Rebuild}, or a repair of its forest. */
    REBUILDING;

    /**
     * What is under way.
     *
     * @param isLiveStuck whether a repair of the live forest has been given up, and has left its retractions to the rebuild
     * @param isSecondRepaired whether a repair of the rebuild's forest has finished its search, and has yet to take effect
     * @param isRecounting whether {@link Mending} may still find that stored links do not bind
     */
    record Situation(
            Rebuild.Phase rebuild,
            Preparation.Phase preparation,
            boolean isLiveStuck,
            boolean isSecondRepaired,
            boolean isRecounting) {

        static Situation of(LoopPhase phase) {
            return new Situation(
                    Rebuild.phase(phase),
                    Preparation.phase(phase),
                    Register.LIVE_IS_STUCK.get(phase) != 0,
                    Register.BUILD_IS_IN_REPAIR.get(phase) != 0 && Register.BUILD_HAS_SEARCHED.get(phase) != 0,
                    Mending.isRecounting(phase));
        }
    }

    public boolean mayRun(LoopPhase phase) {
        return mayRun(Situation.of(phase));
    }

    boolean mayRun(Situation now) {
        if (now.preparation == Preparation.Phase.MOVING) {
            // The live forest is half changed.
            return false;
        }
        boolean isPreparing = now.preparation != Preparation.Phase.IDLE;
        return switch (this) {
            case MARKING -> true;
            case REBUILDING -> !now.isRecounting;
            // The second forest may still have an account that is gone in the live one.
            case SWEEP -> !now.rebuild.isFollowing();
            // From the weighing on, what is stored about split rings relies on rings that only grow.
            case REPAIR -> !now.isLiveStuck && !now.rebuild.isSwitching();
            // The second forest's repair still has to read links that the store would drop.
            case TAKING_EFFECT -> REPAIR.mayRun(now) && !now.isSecondRepaired;
            // Nothing repairs a second forest or a preparation for a range of time that it does not already have.
            case REPAIR_OF_RANGES -> REPAIR.mayRun(now) && now.rebuild == Rebuild.Phase.IDLE && !isPreparing;
            // Once the staged accounts' links are read, no removal may take any of those away.
            case OVERTAKING -> REPAIR.mayRun(now) && now.preparation == Preparation.Phase.SEARCHING;
            // A preparation finds each piece of a ring by an anchor, and a detour leads to none.
            case DETOURS -> REPAIR.mayRun(now) && !isPreparing;
        };
    }
}
