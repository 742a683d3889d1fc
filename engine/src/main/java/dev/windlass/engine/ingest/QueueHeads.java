package dev.windlass.engine.ingest;

import static dev.windlass.engine.protocol.Report.Delayed.NONE;
import static dev.windlass.engine.protocol.Retries.DETOUR_MILLIS;

import dev.windlass.api.Rows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.NodeContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides when a refused batch gets the priority of the first open window. The batch may be the <em>head</em> of a
 * queue in its client, with records behind it for every window that was not due when it was begun. Those windows wait
 * for it, so it cannot be kept out until they close. A first refusal still slows a burst down, but once a retry shows
 * that a sender is stuck, all such batches get that priority.
 */
final class QueueHeads {
    /** With this many refused batches waiting, some sender is surely stuck. */
    private static final int MAX_KEYS = 1_000;

    /**
     * For how long to rely on a finding that the batches which windows wait for do not fit. Finding that out again
     * takes some seconds, and the cluster has to catch up in between.
     */
    private static final long CATCHING_UP_MILLIS = 30_000;

    private final NodeContext node;
    private final EngineSettings settings;
    private final Set<String> refusedKeys = new HashSet<>();
    private long window = Long.MIN_VALUE;
    private boolean isAnyStuck;

    /**
     * Windows before this one wait only for batches that have records for them, and not for what may be queued behind
     * others.
     */
    private long givenUpBelow;

    QueueHeads(NodeContext node) {
        this.node = node;
        this.settings = node.settings();
    }

    long firstNotDueAt(long time) {
        long graceMillis = settings.grace().toMillis();
        return settings.windowOf(Math.max(time, graceMillis) - graceMillis);
    }

    /** Returns the first window that waits for what is queued behind a batch which was begun at that time. */
    long firstBehind(long madeAt) {
        return Math.max(givenUpBelow, firstNotDueAt(madeAt));
    }

    /** Like {@link #firstBehind(long)}, by the batch's earliest record. */
    long firstBehind(List<Part> parts) {
        return canHaveQueue(parts) ? firstBehind(madeAt(parts)) : NONE;
    }

    void noteRefused(String key, List<Part> parts) {
        followWindow();
        if (!isAnyStuck && isNeededSoon(parts)) {
            refusedKeys.add(key);
        }
    }

    /** Tells whether the first open window waits for a batch, which then gets that window's priority for room. */
    boolean isAwaited(String key, List<Part> parts) {
        followWindow();
        isAnyStuck |= refusedKeys.contains(key) || refusedKeys.size() >= MAX_KEYS;
        return isAnyStuck && isNeededSoon(parts);
    }

    /**
     * Stops windows from waiting for queued batches for a while. It is called when even the disks have room for such a
     * batch only after the first open window has closed.
     */
    void giveUp() {
        givenUpBelow = endOfCatchingUp();
    }

    /** Returns the window until which a new finding about the room for awaited batches holds. */
    long endOfCatchingUp() {
        return settings.windowOf(settings.startOf(firstOpen()) + CATCHING_UP_MILLIS) + 1;
    }

    /**
     * Returns the last window that should close together with the first open one. Letting the awaited batches in takes
     * a retry or two, so short windows must close several at a time.
     */
    long lastClosedTogether() {
        return settings.windowOf(settings.startOf(firstOpen()) + DETOUR_MILLIS);
    }

    private boolean isNeededSoon(List<Part> parts) {
        return canHaveQueue(parts)
                && parts.getFirst().firstWindow() > firstOpen()
                && firstNotDueAt(madeAt(parts)) <= lastClosedTogether();
    }

    private boolean canHaveQueue(List<Part> parts) {
        return !parts.isEmpty() && node.view().progress().clock() == ClockMode.WALL;
    }

    private static long madeAt(List<Part> parts) {
        Rows rows = parts.getFirst().rows();
        return IntStream.range(0, rows.size())
                .mapToLong(row -> rows.get(row, 0))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private void followWindow() {
        if (window != firstOpen()) {
            window = firstOpen();
            refusedKeys.clear();
            isAnyStuck = false;
        }
    }

    private long firstOpen() {
        return node.view().progress().firstOpen();
    }
}
