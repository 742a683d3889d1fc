package dev.windlass.checker.verify;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** How long some waits took, and when the worst began, so that it can be found in the nodes' logs. */
public record Spread(long medianUs, long p99Us, long worstUs, long worstBeganUs) {
    record Wait(long startUs, long endUs) {
        long lengthUs() {
            return endUs - startUs;
        }
    }

    static Spread of(Stream<Wait> waits) {
        List<Wait> sorted =
                waits.sorted(Comparator.comparingLong(Wait::lengthUs)).toList();
        if (sorted.isEmpty()) {
            return new Spread(0, 0, 0, 0);
        }
        return new Spread(
                sorted.get(sorted.size() / 2).lengthUs(),
                sorted.get((int) (sorted.size() * 0.99)).lengthUs(),
                sorted.getLast().lengthUs(),
                sorted.getLast().startUs());
    }

    @Override
    public String toString() {
        return "median %.3f s, p99 %.3f s, worst %.3f s (from %s)"
                .formatted(medianUs / 1e6, p99Us / 1e6, worstUs / 1e6, Instant.ofEpochMilli(worstBeganUs / 1000));
    }
}
