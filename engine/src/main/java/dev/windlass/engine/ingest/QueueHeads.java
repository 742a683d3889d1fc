package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.protocol.NodeContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Batches for later windows that may have records of the first open one queued behind them, because they were begun before that
 * was due. Such a batch cannot be kept out until the window closes. A first refusal still slows a burst down, but once a
 * sender shows by a retry that it is stuck, they all rank with that window.
 */
final class QueueHeads {
    /** With this many waiting, some sender is surely stuck. */
    private static final int MAX_KEYS = 1_000;

    private final NodeContext node;
    private final Set<String> refusedKeys = new HashSet<>();
    private long window = Long.MIN_VALUE;
    private boolean isAnyStuck;

    QueueHeads(NodeContext node) {
        this.node = node;
    }

    /** Notes that a batch would have to wait for the first open window to close, and tells whether it may head a queue. */
    boolean noteKeptOut(String key, List<Part> parts) {
        if (!mayHeadQueue(parts)) {
            return false;
        }
        followWindow();
        if (!isAnyStuck) {
            refusedKeys.add(key);
        }
        return true;
    }

    /** Tells whether a batch ranks with the first open window. */
    boolean isAwaited(String key, List<Part> parts) {
        followWindow();
        isAnyStuck |= refusedKeys.contains(key) || refusedKeys.size() >= MAX_KEYS;
        return isAnyStuck && mayHeadQueue(parts);
    }

    private boolean mayHeadQueue(List<Part> parts) {
        long due = node.settings().startOf(node.view().progress().firstOpen() + 1)
                + node.settings().grace().toMillis();
        Rows rows = parts.getFirst().rows();
        return node.view().progress().clock() == ClockMode.WALL
                && IntStream.range(0, rows.size()).anyMatch(row -> rows.get(row, 0) < due);
    }

    private void followWindow() {
        if (window != node.view().progress().firstOpen()) {
            window = node.view().progress().firstOpen();
            refusedKeys.clear();
            isAnyStuck = false;
        }
    }
}
