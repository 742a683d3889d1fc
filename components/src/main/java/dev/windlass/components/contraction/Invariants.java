package dev.windlass.components.contraction;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.split.Mending;
import dev.windlass.components.contraction.split.Move;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Register;
import dev.windlass.components.contraction.store.SizeIndex;
import java.util.List;

/**
 * The checks that compare all partitions. Each is an aggregate whose fold throws, so the pass fails before it is committed, and the
 * engine runs it again from stored state.
 */
final class Invariants {
    /** A hash of the state of removal in the high bits, and in the low ones a partition that has it. */
    private static final Aggregate SHARED_STATE = new Aggregate("state-of-removal", 0, Invariants::requireSame);

    /**
     * The sizes of all rings less the number of accounts, in the high bits. Each partition adds a share to the low ones, and all shares
     * together make {@link #ALL_SHARES}. So the fold can tell when the sum is complete.
     */
    private static final Aggregate SURPLUS = new Aggregate("surplus-of-members", 0, Invariants::requireNoneInAll);

    private static final int LOW_BITS = 20;
    private static final long LOW = (1L << LOW_BITS) - 1;
    private static final long ALL_SHARES = LOW;

    /** The registers on which partitions choose their next step alike. */
    private static final List<Register> SHARED = List.of(
            Register.LIVE,
            Register.LIVE_IS_STUCK,
            Register.BUILD_PHASE,
            Register.BUILD_QUICK,
            Register.BUILD_SLOW,
            Register.BUILD_ROUND,
            Register.BUILD_IS_IN_REPAIR,
            Register.SUSPENDED_REPAIR,
            Register.SUSPENDED_BUILD,
            Register.PREPARATION_PHASE,
            Register.PREPARED_QUICK,
            Register.PREPARED_SLOW,
            Register.MOVE_STEP,
            Register.MOVE_ROUND,
            Register.RESTS_UNTIL);

    private Invariants() {}

    static void declareIn(Dataflow flow) {
        flow.declare(SHARED_STATE, SURPLUS);
    }

    /** Requires that all partitions agree on how far removals have come. Call it at the end of a superstep. */
    static void checkAgreement(Superstep step, LoopContext context) {
        long hash = 0;
        for (Register register : SHARED) {
            hash = Keys.mix(hash + register.get(step));
        }
        for (Cut cut : List.of(Retractions.marked(step), Retractions.applied(step))) {
            hash = Keys.mix(Keys.mix(hash + cut.quick()) + cut.slow());
        }
        step.contribute(SHARED_STATE, (hash | 1) << LOW_BITS | context.partition());
    }

    /** Requires that the sizes of all rings add up to the number of accounts. Call it at the end of each window's finish. */
    static void checkSizes(Finish finish, LoopContext context) {
        if (Move.isUnderWay(finish) || !Mending.hasExamined(finish)) {
            return;
        }
        long surplus =
                SizeIndex.surplusIn(ForestPhase.live(finish, context.window())) - Mending.inheritedSurplus(finish);
        long share = context.partition() == 0 ? ALL_SHARES - (context.partitions() - 1) : 1;
        finish.publish(SURPLUS, surplus << LOW_BITS | share);
    }

    private static long requireSame(long left, long right) {
        if (left != 0 && right != 0 && left >>> LOW_BITS != right >>> LOW_BITS) {
            throw new IllegalStateException("A check has failed: partitions " + (left & LOW) + " and " + (right & LOW)
                    + " disagree on how far removals have come");
        }
        return Math.max(left & LOW, right & LOW) | ((left | right) & ~LOW);
    }

    private static long requireNoneInAll(long left, long right) {
        long sum = left + right;
        if ((sum & LOW) != ALL_SHARES) {
            return sum;
        }
        if (sum >> LOW_BITS != 0) {
            throw new IllegalStateException(
                    "A check has failed: the sizes of all rings differ from the number of accounts by "
                            + (sum >> LOW_BITS));
        }
        return 0;
    }
}
