package dev.windlass.engine.budget;

import dev.windlass.api.Aggregate;
import java.util.List;

/**
 * By how much each partition may grow through work that the job takes on by itself.
 *
 * @param totals of the latest window, so that the size of that work can be told without a read, which might wait
 */
public record Spare(long memoryBytes, long diskBytes, List<Total> totals) {
    public record Total(String name, long value) {}

    public long total(Aggregate aggregate) {
        return totals.stream()
                .filter(total -> total.name.equals(aggregate.name()))
                .mapToLong(Total::value)
                .findFirst()
                .orElse(aggregate.identity());
    }
}
