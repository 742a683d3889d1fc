package dev.windlass.simulation.check;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineSettings;
import dev.windlass.simulation.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Keeps what clients were told, to compare it with the model at the end. It cannot be done sooner, because a window may
 * hold records whose verdict no client has heard yet.
 */
final class Audit {
    private static final int QUOTED_FACTS = 5;

    /** A read, and how to work out what it should have returned from the accepted input and the model's facts. */
    private record Reading(
            Invariant invariant,
            String description,
            long window,
            List<String> facts,
            BiFunction<NavigableMap<Long, Rows>, Workload.Model, List<String>> expected) {}

    private final EngineSettings settings;
    private final Workload workload;
    private final List<Batch> batches = new ArrayList<>();
    private final List<Reading> readings = new ArrayList<>();

    Audit(EngineSettings settings, Workload workload) {
        this.settings = settings;
        this.workload = workload;
    }

    List<Batch> batches() {
        return batches;
    }

    int readings() {
        return readings.size();
    }

    void sawResults(Invariant invariant, String reader, long window, List<String> facts) {
        readings.add(new Reading(invariant, reader + " read results", window, facts, (_, model) -> model.facts()));
    }

    void sawInput(String reader, long window, List<String> records) {
        readings.add(new Reading(
                Invariant.ACCEPTED_INPUT_IS_KEPT,
                reader + " read input",
                window,
                records,
                (input, _) -> describe(input.getOrDefault(window, new Rows(1)))));
    }

    void sawRecordCount(String reader, long window, long records) {
        readings.add(new Reading(
                Invariant.ACCEPTED_INPUT_IS_KEPT,
                reader + " read the record count",
                window,
                List.of(records + " records"),
                (input, _) -> List.of(input.getOrDefault(window, new Rows(1)).size() + " records")));
    }

    /** Notes that a reader was told that no window from {@code from} up to {@code to} has input. */
    void sawNoInput(String reader, long from, long to) {
        if (from < to) {
            readings.add(new Reading(
                    Invariant.PUBLISHED_IN_ORDER,
                    reader + " listed the windows with input",
                    from,
                    List.of(),
                    (input, _) -> input.subMap(from, to).keySet().stream()
                            .map(window -> "window " + window)
                            .toList()));
        }
    }

    static List<String> describe(Rows records) {
        List<String> lines = new ArrayList<>();
        for (int i = 0; i < records.size(); i++) {
            int row = i;
            long[] fields = IntStream.range(0, records.width())
                    .mapToLong(field -> records.get(row, field))
                    .toArray();
            lines.add(Arrays.toString(fields) + Arrays.toString(records.copyBytes(row)));
        }
        return lines;
    }

    /** Returns the accepted records by window. Every batch must have its verdict. */
    NavigableMap<Long, Rows> acceptedInput() {
        NavigableMap<Long, Rows> input = new TreeMap<>();
        for (Batch batch : batches) {
            Rows records = batch.records();
            for (int row = 0; row < records.size(); row++) {
                long time = batch.timeOf(row);
                if (batch.verdict().accepts(time)) {
                    Rows window = input.computeIfAbsent(settings.windowOf(time), _ -> new Rows(records.width()));
                    window.addCopy(records, row);
                    window.set(window.size() - 1, 0, time);
                }
            }
        }
        return input;
    }

    void verify() {
        NavigableMap<Long, Rows> input = acceptedInput();
        NavigableMap<Long, Rows> unapplied = new TreeMap<>(input);
        Workload.Model model = workload.newModel();
        readings.sort(Comparator.comparingLong(Reading::window).thenComparing(Reading::invariant));
        for (Reading reading : readings) {
            Map<Long, Rows> due = unapplied.headMap(reading.window, true);
            due.forEach(model::apply);
            due.clear();
            model.reach(reading.window);
            compare(reading, reading.expected.apply(input, model));
        }
    }

    private static void compare(Reading reading, List<String> expected) {
        Map<String, Integer> surplus = new HashMap<>();
        reading.facts.forEach(fact -> surplus.merge(fact, 1, Integer::sum));
        expected.forEach(fact -> surplus.merge(fact, -1, Integer::sum));
        surplus.entrySet()
                .removeIf(fact -> fact.getValue() == 0
                        || (fact.getValue() == -1 && fact.getKey().startsWith(Workload.OPTIONAL)));
        reading.invariant.check(
                surplus.isEmpty(),
                () -> reading.description + " of window " + reading.window + ", and " + surplus.size()
                        + " facts differ. Missing: " + quote(surplus, -1) + ". Surplus: " + quote(surplus, 1));
    }

    private static List<String> quote(Map<String, Integer> surplus, int sign) {
        return surplus.entrySet().stream()
                .filter(entry -> Integer.signum(entry.getValue()) == sign)
                .map(Map.Entry::getKey)
                .sorted()
                .limit(QUOTED_FACTS)
                .toList();
    }
}
