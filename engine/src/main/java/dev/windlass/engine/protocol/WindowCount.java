package dev.windlass.engine.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A number of records in a window. */
public record WindowCount(long window, long records) {
    /** Adds up the records of each window, and returns the first {@code limit} windows. */
    public static List<WindowCount> merge(Collection<WindowCount> parts, int limit) {
        Map<Long, Long> records = new TreeMap<>();
        parts.forEach(part -> records.merge(part.window(), part.records(), Long::sum));
        return records.entrySet().stream()
                .limit(limit)
                .map(entry -> new WindowCount(entry.getKey(), entry.getValue()))
                .toList();
    }
}
