package dev.windlass.api.keyed;

import dev.windlass.api.Aggregate;

/** A value that is folded over all keys of one {@link KeyedLoop} in each round. It costs no message. */
public abstract sealed class Total extends Part {
    final Aggregate aggregate;

    private Total(Blueprint<?, ?> loop, Aggregate aggregate) {
        super(loop, loop.totals.size());
        this.aggregate = aggregate;
    }

    /** A total of longs. */
    public static final class OfLong extends Total {
        OfLong(Blueprint<?, ?> loop, Aggregate aggregate) {
            super(loop, aggregate);
        }
    }

    /** A total of doubles. */
    public static final class OfDouble extends Total {
        OfDouble(Blueprint<?, ?> loop, Aggregate aggregate) {
            super(loop, aggregate);
        }
    }
}
