package dev.windlass.checker.verify;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts violations by promise, and keeps the first few of each. */
public final class Violations {
    private static final int EXAMPLES = 8;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);

    void add(Promise promise, String description) {
        if (counts.merge(promise, 1L, Long::sum) <= EXAMPLES) {
            examples.computeIfAbsent(promise, _ -> new ArrayList<>()).add(description);
        }
    }

    long count() {
        return Report.total(counts);
    }

    public Set<Promise> broken() {
        return counts.keySet();
    }

    @Override
    public String toString() {
        var text = new StringBuilder();
        examples.forEach((promise, first) -> {
            text.append("VIOLATED %s, %,d times\n".formatted(promise, counts.get(promise)));
            first.forEach(example -> text.append("  ").append(example).append('\n'));
        });
        return text.toString();
    }
}
