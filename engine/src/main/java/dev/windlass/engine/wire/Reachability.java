package dev.windlass.engine.wire;

import dev.windlass.engine.fiber.Fibers;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Finds connections that are broken between nodes that are otherwise healthy. Only connections in use are tested, and
 * only once a call on them is slow, so an idle cluster sends nothing.
 */
final class Reachability {
    /**
     * A node is unreachable after so many unanswered pings. Pings are counted and not time, so that a pause of this
     * node blames no other.
     */
    private static final int UNREACHABLE_AFTER_PINGS = 5;

    /**
     * A node is silent after so many unanswered pings. That is soon enough to refuse a client before it gives up, and
     * later than the coordinator notices a node that is down.
     */
    private static final int SILENT_AFTER_PINGS = 8;

    private final Fibers fibers;
    private final Map<Integer, Doubt> doubts = new ConcurrentSkipListMap<>();

    private record Doubt(long since, AtomicInteger unanswered) {}

    Reachability(Fibers fibers) {
        this.fibers = fibers;
    }

    record Ping() implements Message {}

    record Pong() implements Message {}

    /** Pings a node until it answers. */
    void doubt(int node, Runnable ping) {
        Doubt doubt = new Doubt(fibers.now(), new AtomicInteger());
        if (doubts.putIfAbsent(node, doubt) == null) {
            fibers.spawn(() -> {
                while (doubt.equals(doubts.get(node))) {
                    ping.run();
                    fibers.sleep(fibers.spaced(Rpc.PING_MILLIS));
                    doubt.unanswered().incrementAndGet();
                }
            });
        }
    }

    void heardFrom(int node) {
        doubts.remove(node);
    }

    /** Tells whether a node has left pings unanswered for {@link Rpc#LATE_MILLIS}. Any thread may call this. */
    boolean isLate(int node) {
        Doubt doubt = doubts.get(node);
        return doubt != null && fibers.now() - doubt.since() >= Rpc.LATE_MILLIS;
    }

    /** Returns the nodes that {@linkplain #isLate are late}. Any thread may call this. */
    IntStream lateNodes() {
        return doubts.keySet().stream().mapToInt(Integer::intValue).filter(this::isLate);
    }

    boolean isSilent(int node) {
        Doubt doubt = doubts.get(node);
        return doubt != null && doubt.unanswered().get() >= SILENT_AFTER_PINGS;
    }

    int[] unreachableNodes() {
        return doubts.entrySet().stream()
                .filter(entry -> entry.getValue().unanswered().get() >= UNREACHABLE_AFTER_PINGS)
                .mapToInt(Map.Entry::getKey)
                .toArray();
    }
}
