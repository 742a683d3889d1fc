package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.wire.Message;

/**
 * The messages of {@link Walks}. Each carries rows of many walks. A row's <em>ticket</em> tells the node that asks whose it is, and its
 * <em>steps</em> say how far it has got.
 */
public final class WalkNotices {
    private WalkNotices() {}

    /** What stays the same on a row's way. The epoch is as in {@link Ask}. */
    public record Route(long epoch, long window, String query) {}

    /** Asks a holder of the partitions that some rows name to take them as far as it can. */
    public record Walk(Route route, long[] tickets, int[] steps, Rows rows) implements Message {
        @Override
        public boolean isLight() {
            return true;
        }
    }

    /** Brings the rows of a {@link Walk} back, in any order. The steps of a row that only a call can take further are {@link #BLOCKED}. */
    public record Walked(long[] tickets, int[] steps, Rows rows) implements Message {
        static final int BLOCKED = Integer.MAX_VALUE;

        @Override
        public boolean isLight() {
            return true;
        }
    }
}
