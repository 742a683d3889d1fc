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
 * A batch may have records queued behind it for every window that was not due when it was begun, so those wait for it. It can
 * therefore not be kept out until the first open window closes. A first refusal still slows a burst down, but once a
 * sender shows by a retry that it is stuck, all such batches rank with that window.
 */
final class QueueHeads {
    /** With this many waiting, some sender is surely stuck. */
    private static final int MAX_KEYS = 1_000;

    /** To find out again that the heads do not fit takes some seconds, and the cluster has to catch up in between. */
    private static final long CATCHING_UP_MILLIS = 30_000;

    private final NodeContext node;
    private final EngineSettings settings;
    private final Set<String> refusedKeys = new HashSet<>();
    private long window = Long.MIN_VALUE;
    private boolean isAnyStuck;

    /** The earlier windows wait only for batches that have records for them. */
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

    /** Tells whether a batch ranks with the first open window. */
    boolean isAwaited(String key, List<Part> parts) {
        followWindow();
        isAnyStuck |= refusedKeys.contains(key) || refusedKeys.size() >= MAX_KEYS;
        return isAnyStuck && isNeededSoon(parts);
    }

    /** Notes that even the disks have room for an awaited batch only once the first open window has closed, which would wait in vain. */
    void giveUp() {
        givenUpBelow = endOfCatchingUp();
    }

    /** Returns the window until which to go by what has just been found out about the room for the heads. */
    long endOfCatchingUp() {
        return settings.windowOf(settings.startOf(firstOpen()) + CATCHING_UP_MILLIS) + 1;
    }

    /** Letting the heads in takes a retry or two. Short windows have to close several at a time to make up for that. */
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
