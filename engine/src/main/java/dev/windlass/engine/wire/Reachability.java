package dev.windlass.engine.wire;

import dev.windlass.engine.fiber.Fibers;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds links that are broken between nodes that are otherwise healthy. Only links in use are tested, and only once a
 * call on them is slow, so an idle cluster sends nothing.
 */
final class Reachability {
    private static final long PING_MILLIS = 250;

    /** Counting pings and not time means that a pause of this node accuses nobody. */
    private static final int UNREACHABLE_AFTER_PINGS = 5;

    /** Soon enough to refuse a client before it gives up, and later than the coordinator notices a node that is down. */
    private static final int SILENT_AFTER_PINGS = 8;

    private final Fibers fibers;
    private final Map<Integer, AtomicInteger> unansweredPings = new TreeMap<>();

    Reachability(Fibers fibers) {
        this.fibers = fibers;
    }

    record Ping() implements Message {}

    record Pong() implements Message {}

    /** Pings a node until it answers. */
    void doubt(int node, Runnable ping) {
        AtomicInteger unanswered = new AtomicInteger();
        if (unansweredPings.putIfAbsent(node, unanswered) == null) {
            fibers.spawn(() -> {
                while (unanswered.equals(unansweredPings.get(node))) {
                    ping.run();
                    fibers.sleep(PING_MILLIS);
                    unanswered.incrementAndGet();
                }
            });
        }
    }

    void heardFrom(int node) {
        unansweredPings.remove(node);
    }

    boolean isSilent(int node) {
        AtomicInteger unanswered = unansweredPings.get(node);
        return unanswered != null && unanswered.get() >= SILENT_AFTER_PINGS;
    }

    int[] unreachableNodes() {
        return unansweredPings.entrySet().stream()
                .filter(entry -> entry.getValue().get() >= UNREACHABLE_AFTER_PINGS)
                .mapToInt(Map.Entry::getKey)
                .toArray();
    }
}
