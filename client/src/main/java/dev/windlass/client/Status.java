package dev.windlass.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster is doing, as one node sees it.
 *
 * @param ready whether links are being accepted
 * @param fullyReplicated whether every node is up and every copy is in place
 * @param published the latest published window; null if there is none, or if the node cannot be sure
 * @param firstOpenWindow the earliest window that takes links; null if the node cannot be sure
 * @param blockedBy what the next window is waiting for, in words
 * @param clock {@code wall} or {@code manual}
 * @param futureWindows how many windows after the current one take links
 */
public record Status(
        boolean ready,
        boolean fullyReplicated,
        @Nullable Long published,
        @Nullable Long firstOpenWindow,
        String blockedBy,
        String clock,
        long windowMs,
        int futureWindows,
        List<Node> nodes) {

    /** One node, with what it is busy with or what is wrong. */
    public record Node(
            int id,
            String state,
            @Nullable String url,
            @Nullable String detail) {}

    public boolean isOnManualClock() {
        return "manual".equals(clock);
    }

    public long windowOf(long time) {
        return Math.floorDiv(time, windowMs);
    }

    /** Returns a window's first millisecond, or the nearest long to it. */
    public long startOf(long window) {
        return Math.clamp(window, Long.MIN_VALUE / windowMs, Long.MAX_VALUE / windowMs) * windowMs;
    }
}
