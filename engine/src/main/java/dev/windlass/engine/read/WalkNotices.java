package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.wire.Message;

/**
 * The messages of {@link Walks}. Each carries rows of many reads. A row's <em>ticket</em> lets the asking node find the read that it
 * belongs to, and its <em>steps</em> count how many partitions have handled it.
 */
public final class WalkNotices {
    private WalkNotices() {}

    /** The window and the query of a row, which stay the same at all its steps. The epoch is as in {@link Ask}. */
    public record Route(long epoch, long window, String query) {}

    /** Asks a node to follow some rows through the partitions that it holds, as far as it can. */
    public record Walk(Route route, long[] tickets, int[] steps, Rows rows) implements Message {
        @Override
        public boolean isLight() {
            return true;
        }
    }

    /**
     * The answer to a {@link Walk}, with its rows in any order. A row whose query has failed has the steps {@link #BLOCKED}, and the
     * asker goes on with it by a call.
     */
    public record Walked(long[] tickets, int[] steps, Rows rows) implements Message {
        static final int BLOCKED = Integer.MAX_VALUE;

        @Override
        public boolean isLight() {
            return true;
        }
    }
}
