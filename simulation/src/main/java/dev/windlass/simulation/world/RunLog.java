package dev.windlass.simulation.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** What happened in one run: every fault, and the latest lines that the engine and the clients logged. */
public final class RunLog {
    private static final int MAX_LINES = 50_000;

    private record Line(long micros, String source, String text) {
        @Override
        public String toString() {
            return String.format(Locale.ROOT, "%10.4f %-7s %s", micros / 1e6, source, text);
        }
    }

    private final List<Line> faults = new ArrayList<>();
    private final Deque<Line> lines = new ArrayDeque<>();

    void add(long micros, String source, String text) {
        if (lines.size() == MAX_LINES) {
            lines.removeFirst();
        }
        lines.addLast(new Line(micros, source, text));
    }

    void addFault(long micros, String text) {
        add(micros, "fault", text);
        faults.add(lines.getLast());
    }

    public String faults() {
        return lastOf(faults, faults.size());
    }

    public String lastLines(int count) {
        return lastOf(lines, count);
    }

    public List<String> linesWith(String part) {
        return lines.stream()
                .map(Line::toString)
                .filter(line -> line.contains(part))
                .toList();
    }

    private static String lastOf(Collection<Line> lines, int count) {
        return lines.stream()
                .skip(Math.max(0, lines.size() - count))
                .map(Line::toString)
                .collect(Collectors.joining("\n"));
    }
}
