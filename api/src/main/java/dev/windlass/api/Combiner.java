package dev.windlass.api;

import java.util.function.LongBinaryOperator;

/** Folds two messages with the same key into one. It must be associative and commutative. */
@FunctionalInterface
public interface Combiner {
    /** Folds a message into another, by setting any of its fields but field 0. */
    void combine(Rows into, int intoRow, Rows from, int fromRow);

    /** Returns a combiner that applies one operator to field 1, such as {@code Math::min}. */
    static Combiner of(LongBinaryOperator operator) {
        return (into, intoRow, from, fromRow) ->
                into.set(intoRow, 1, operator.applyAsLong(into.get(intoRow, 1), from.get(fromRow, 1)));
    }
}
