package dev.windlass.api;

import java.util.function.LongBinaryOperator;

/**
 * A global value, folded from what all partitions contribute. It rides on the barrier, so it costs no superstep.
 *
 * @param identity the value when nothing is contributed. Every thread of every partition starts from it, so folding it with itself must
 *     leave it as it is.
 * @param fold an associative and commutative operator
 */
public record Aggregate(String name, long identity, LongBinaryOperator fold) implements Declaration {
    public static Aggregate sum(String name) {
        return new Aggregate(name, 0, Long::sum);
    }

    public static Aggregate min(String name) {
        return new Aggregate(name, Long.MAX_VALUE, Math::min);
    }

    public static Aggregate max(String name) {
        return new Aggregate(name, Long.MIN_VALUE, Math::max);
    }

    /** Throws if the result would depend on the number of partitions and threads. */
    void requireSteadyIdentity() {
        if (fold.applyAsLong(identity, identity) != identity) {
            throw new IllegalArgumentException(
                    "The total '" + name + "' starts from a value that changes when it is folded with itself."
                            + " Start from a neutral one, such as 0 for a sum, and add the rest where the total is read");
        }
    }
}
