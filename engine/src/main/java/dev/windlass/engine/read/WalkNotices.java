package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.wire.Message;
import java.util.Arrays;

/** The messages of {@link Walks}. Each carries rows of many walks. A row's <em>ticket</em> tells its origin whose it is. */
public final class WalkNotices {
    private WalkNotices() {}

    /** How a row travels. */
    public enum Gait {
        /** From holder to holder, and by any {@linkplain Shortcuts shortcut} on the way. */
        QUICK,
        /** From holder to holder. It makes a shortcut, and so must not wait for that one. */
        WHOLE_WAY,
        /** Back to its origin after each node, and never in a datagram. That is for a row which has not come back whole the quick way. */
        CAREFUL,
        /** Like {@link #QUICK}, with other rows as a {@link Tour}. */
        TOUR,
        /** Like {@link #QUICK}, for the rows of many lookups. Each node takes all that have come in a {@linkplain Ticks tick} together. */
        BATCH
    }

    /**
     * What stays the same on a row's way. The epoch is as in {@link Ask}.
     *
     * @param late nodes that have not answered the origin. Those on the way get no answers, and so cannot notice that.
     */
    public record Route(long epoch, long window, String query, int[] late, Gait gait) {
        Route with(Gait other) {
            return new Route(epoch, window, query, late, other);
        }

        /** Tells whether rows of the two can share a message. */
        boolean isLike(Route other) {
            return window == other.window
                    && gait == other.gait
                    && epoch == other.epoch
                    && query.equals(other.query)
                    && Arrays.equals(late, other.late);
        }
    }

    /** Brings rows to a holder of the partitions that they name. {@code steps} counts those that each has taken. */
    public record Walk(Route route, long[] tickets, int[] origins, int[] steps, Rows rows) implements Message {
        @Override
        public boolean repeat() {
            return route.gait() == Gait.CAREFUL;
        }

        @Override
        public boolean isLight() {
            return true;
        }
    }

    /** Brings rows back to their origin, at their end or not. The steps of a row that only a call can take further are {@link #BLOCKED}. */
    public record Walked(long[] tickets, int[] steps, Rows rows, boolean repeat) implements Message {
        static final int BLOCKED = Integer.MAX_VALUE;

        @Override
        public boolean isLight() {
            return true;
        }
    }
}
