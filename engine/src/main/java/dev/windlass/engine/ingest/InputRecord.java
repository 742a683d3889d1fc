package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.wire.Packed;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One record of an input journal: a verdict, and the input that it accepted. */
record InputRecord(Decision decision, List<WindowRows> accepted) {
    static final StoredFormat<InputRecord> FORMAT = new StoredFormat<>("input", InputRecord.class, 2).orPrevious();

    record WindowRows(long window, @Packed Rows rows) {}

    static InputRecord of(Submission submission, Verdict verdict, long decidedAt, EngineSettings settings) {
        List<WindowRows> accepted = split(submission.records(), verdict, settings);
        long lastWindow =
                accepted.isEmpty() ? CarriedState.NO_WINDOW : accepted.getLast().window();
        return new InputRecord(
                new Decision(submission.key(), submission.fingerprint(), decidedAt, lastWindow, verdict), accepted);
    }

    /** Returns the accepted records by window, in ascending order. Neighbours mostly share one, so it copies runs. */
    private static List<WindowRows> split(Rows records, Verdict verdict, EngineSettings settings) {
        Map<Long, Rows> byWindow = new TreeMap<>();
        int row = 0;
        while (row < records.size()) {
            int runStart = row++;
            if (verdict.accepts(records.get(runStart, 0))) {
                long window = settings.windowOf(records.get(runStart, 0));
                long from = settings.startOf(window);
                long until = Math.min(settings.startOf(window + 1), verdict.untilTime());
                while (row < records.size() && records.get(row, 0) >= from && records.get(row, 0) < until) {
                    row++;
                }
                if (row - runStart == records.size()) {
                    return List.of(new WindowRows(window, records));
                }
                byWindow.computeIfAbsent(window, _ -> new Rows(records.width())).addRange(records, runStart, row);
            }
        }
        return byWindow.entrySet().stream()
                .map(entry -> new WindowRows(entry.getKey(), entry.getValue()))
                .toList();
    }
}
