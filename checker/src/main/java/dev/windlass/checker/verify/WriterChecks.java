package dev.windlass.checker.verify;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Traffic;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What named writers are owed. A mark counts from the moment at which it was about to be sent. */
final class WriterChecks {
    private final History history;
    private final Traffic traffic;
    private final Map<Integer, Event.Registered> registrations = new HashMap<>();
    private final Map<Integer, NavigableMap<Long, Long>> marksMsByUs = new HashMap<>();

    WriterChecks(History history) {
        this.history = history;
        this.traffic = history.run().traffic();
        history.all(Event.Registered.class).forEach(event -> registrations.putIfAbsent(event.writer(), event));
        for (Event.Mark mark : history.all(Event.Mark.class)) {
            marksMsByUs.computeIfAbsent(mark.writer(), _ -> new TreeMap<>()).put(mark.atUs(), mark.timeMs());
        }
    }

    boolean areUsed() {
        return !registrations.isEmpty();
    }

    /** Whether a valid link of a batch, which got its first verdict in {@code call}, was owed its own window. */
    boolean protect(Batch batch, long linkTimeMs, Call call) {
        Event.Registered writer = registrations.get(batch.writerAmong(registrations.size()));
        return writer != null
                && traffic.window(linkTimeMs) >= writer.firstOpenWindow()
                && linkTimeMs >= markMs(writer.writer(), call.endUs());
    }

    /** Checks that no writer was forgotten, and that no window was shown which one of them kept open, with or without links for it. */
    void check(Timeline timeline, long[] windows, Violations violations) {
        for (Event.Registered again : history.all(Event.Registered.class)) {
            if (!again.equals(registrations.get(again.writer()))) {
                violations.add(Promise.WRITERS, "a writer was forgotten long before its timeout: " + again);
            }
        }
        for (long window : windows) {
            timeline.shown()
                    .reachedUs(window)
                    .ifPresent(shownUs -> registrations.values().stream()
                            .filter(writer -> window >= writer.firstOpenWindow())
                            .filter(writer -> traffic.window(markMs(writer.writer(), shownUs)) <= window)
                            .forEach(writer -> violations.add(
                                    Promise.WRITERS,
                                    "window %d was shown before the mark of writer %d had reached its end"
                                            .formatted(window, writer.writer()))));
        }
    }

    private long markMs(int writer, long atUs) {
        Map.Entry<Long, Long> last =
                marksMsByUs.getOrDefault(writer, new TreeMap<>()).floorEntry(atUs);
        return last == null ? 0 : last.getValue();
    }
}
