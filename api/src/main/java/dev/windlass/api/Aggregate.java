package dev.windlass.api;

import java.util.function.LongBinaryOperator;

/**
 * A global value, folded from what all partitions contribute. It rides on the barrier, so it costs no superstep.
 *
 * @param identity the value when nothing is contributed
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
}
