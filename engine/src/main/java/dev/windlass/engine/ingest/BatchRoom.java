package dev.windlass.engine.ingest;

import dev.windlass.engine.protocol.NodeContext;
import java.util.Map;
import java.util.SortedMap;

/**
 * How much of one node's input a batch of windows may take. All of it is in the heap at once, with the changes that it makes.
 *
 * @param passBytes the most that the batch's last window takes, which leaves the rest of its input to later passes
 * @param earlierBytes the most for the windows before the last, however large the heap. None is published before the last has run.
 */
public record BatchRoom(long passBytes, long earlierBytes) {
    /** A batch may be larger than a pass by a quarter, so that a window which fills a pass need not start a batch. */
    private static final int PASS_PER_EXCESS = 4;

    /** Stands for no limit, and is small enough to be added up. */
    private static final long ANY_BYTES = Long.MAX_VALUE / 8;

    /** Returns a node's room, after it has been halved {@code halvings} times since larger batches have outgrown a heap. */
    public static BatchRoom of(NodeContext node, int halvings) {
        return node.catalog().job().isIncremental()
                ? new BatchRoom(
                        Math.min(ANY_BYTES, PassSize.bytesForNode(node)) >> halvings,
                        node.tuning().passBytes() / PASS_PER_EXCESS)
                : new BatchRoom(ANY_BYTES, ANY_BYTES);
    }

    /** Returns the room for all windows together. */
    long bytes() {
        return passBytes + passBytes / PASS_PER_EXCESS;
    }

    /** Returns the window that must end a batch of these, or {@link Long#MAX_VALUE} if there is room for more. */
    long lastWindowOf(SortedMap<Long, Long> bytesByWindow) {
        long taken = 0;
        long last = Long.MAX_VALUE;
        for (Map.Entry<Long, Long> window : bytesByWindow.entrySet()) {
            if (taken + Math.min(passBytes, window.getValue()) > bytes()) {
                return last;
            }
            taken += window.getValue();
            last = window.getKey();
            if (taken > Math.min(earlierBytes, passBytes)) {
                return last;
            }
        }
        return Long.MAX_VALUE;
    }
}
