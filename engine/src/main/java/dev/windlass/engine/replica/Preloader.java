package dev.windlass.engine.replica;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.budget.MemoryForecast;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.protocol.NodeContext;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Loads copies while a node that has just started waits for its first plan. After a stop of all nodes that plan gives each
 * partition to its standby, so those are the copies to load. A node that was nobody's standby gets its own partitions again.
 */
final class Preloader {
    private final NodeContext node;
    private final Permits loading;
    private final Scope scope;
    private final Set<Integer> chosen = new TreeSet<>();

    /** Starts on the copies that an earlier process has left. */
    Preloader(NodeContext node, Permits loading, Map<Integer, Replica> left) {
        this.node = node;
        this.loading = loading;
        this.scope = node.fibers().newScope();
        if (!left.isEmpty()) {
            scope.spawn(() -> run(left));
        }
    }

    /** Tells whether a partition is being loaded, or has been. */
    boolean hasChosen(int partition) {
        return chosen.contains(partition);
    }

    /** Begins no further load, and returns the partitions that may be in memory because of it. */
    List<Integer> stop() {
        scope.cancel();
        List<Integer> loaded = List.copyOf(chosen);
        chosen.clear();
        return loaded;
    }

    /**
     * Loads the chosen copies, unless they would not all fit, as after the node has been given less memory. The plan
     * will then place them elsewhere.
     */
    private void run(Map<Integer, Replica> left) {
        Map<Integer, Replica> images = new TreeMap<>();
        Map<Integer, Replica> standbys = new TreeMap<>();
        node.fibers()
                .forEach(
                        left.entrySet(),
                        copy -> copy.getValue().use(() -> {
                            Replica replica = copy.getValue();
                            replica.survey();
                            if (replica.space().memoryBytes() > 0) {
                                (replica.wasStandby() ? standbys : images).put(copy.getKey(), replica);
                            }
                        }));
        Map<Integer, Replica> likely = standbys.isEmpty() ? images : standbys;
        long bytes = likely.values().stream()
                .mapToLong(replica -> replica.space().memoryBytes())
                .sum();
        if (bytes <= node.platform().pages().capacityBytes() * MemoryForecast.LIMIT_SHARE) {
            chosen.addAll(likely.keySet());
            likely.values().forEach(replica -> scope.spawn(() -> replica.use(() -> loading.hold(() -> load(replica)))));
        }
    }

    private static void load(Replica replica) {
        try {
            replica.load();
            replica.buildIndexes();
        } catch (EngineException _) {
            // Whoever needs the copy loads it again, and reports what is wrong.
        }
    }
}
