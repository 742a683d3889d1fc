package dev.windlass.simulation.scenario;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Other tenants of the nodes' hosts, who stop a node for some milliseconds again and again. */
final class Tenants {
    private static final int MEAN_STOP_MICROS = 30_000;
    private static final int LONGEST_STOP_MICROS = 150_000;

    private final Scenario s;
    private final Map<Integer, Integer> percentTaken = new HashMap<>();
    private final Set<Integer> stuttering = new HashSet<>();

    Tenants(Scenario s) {
        this.s = s;
    }

    void take(int node, int percent) {
        percentTaken.put(node, percent);
        if (percent > 0 && stuttering.add(node)) {
            s.world.start(() -> stutter(node));
        }
    }

    void leaveAll() {
        percentTaken.clear();
    }

    private void stutter(int node) {
        for (int percent; (percent = percentTaken.getOrDefault(node, 0)) > 0; ) {
            s.world.sleep(millis(MEAN_STOP_MICROS * (100.0 - percent) / percent));
            var process = s.cluster.process(node);
            process.pause();
            s.world.sleep(Math.min(millis(MEAN_STOP_MICROS), LONGEST_STOP_MICROS / 1_000));
            process.resume();
        }
        stuttering.remove(node);
    }

    private long millis(double meanMicros) {
        return 1 + (long) (meanMicros * s.world.random().nextExponential() / 1_000);
    }
}
