package dev.windlass.bench.timeline;

import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What one node's log says about its windows and passes. Times are by that node's clock, in milliseconds since 1970. */
public final class NodeTrace {
    private static final Pattern WINDOWS = Pattern.compile("(\\S+) .* Windows up to (\\d+) are (\\w+)");
    private static final Pattern PASS =
            Pattern.compile("(\\S+) .* Pass (\\d+) of windows (\\d+) to (\\d+) took (\\d+) ms.*"
                    + " took \\[(\\d+), (\\d+), (\\d+), (\\d+), (\\d+)] ms.* were(.*)");
    private static final Pattern SUPERSTEP = Pattern.compile("(\\d+)\\+(\\d+):");

    private final String name;
    private final Map<String, NavigableMap<Long, Long>> timesByState = new HashMap<>();
    private final List<Pass> passes = new ArrayList<>();

    /** Reads a log, and passes over the lines that are no part of the trace. */
    public NodeTrace(String name, List<String> lines) {
        this.name = name;
        for (String line : lines) {
            Matcher windows = WINDOWS.matcher(line);
            Matcher pass = PASS.matcher(line);
            if (windows.matches()) {
                timesOf(windows.group(3)).putIfAbsent(number(windows, 2), timeOf(windows));
            } else if (pass.matches()) {
                passes.add(passOf(pass));
            }
        }
    }

    String name() {
        return name;
    }

    List<Pass> passes() {
        return passes;
    }

    /** Returns when the node first knew a window to be {@code closed}, {@code sealed} or {@code published}. */
    Optional<Long> timeOf(long window, String state) {
        return Optional.ofNullable(timesOf(state).ceilingEntry(window)).map(Map.Entry::getValue);
    }

    Optional<Pass> lastPassOf(long window) {
        return passes.reversed().stream().filter(pass -> pass.covers(window)).findFirst();
    }

    private NavigableMap<Long, Long> timesOf(String state) {
        return timesByState.computeIfAbsent(state, _ -> new TreeMap<>());
    }

    private static Pass passOf(Matcher line) {
        return new Pass(
                new Pass.Name(number(line, 3), number(line, 4), Integer.parseInt(line.group(2))),
                timeOf(line),
                number(line, 5),
                new Pass.Chores(number(line, 6), number(line, 7), number(line, 8), number(line, 9), number(line, 10)),
                SUPERSTEP
                        .matcher(line.group(11))
                        .results()
                        .map(step -> new Pass.Superstep(Long.parseLong(step.group(1)), Long.parseLong(step.group(2))))
                        .toList());
    }

    private static long timeOf(Matcher line) {
        return OffsetDateTime.parse(line.group(1)).toInstant().toEpochMilli();
    }

    private static long number(Matcher line, int group) {
        return Long.parseLong(line.group(group));
    }
}
