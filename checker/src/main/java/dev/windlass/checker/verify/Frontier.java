package dev.windlass.checker.verify;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The highest window that had reached some stage, at each moment of a run. */
final class Frontier {
    /** Below every window, with room for arithmetic. */
    static final long NONE = Long.MIN_VALUE / 2;

    record Point(long atUs, long window) {}

    private final NavigableMap<Long, Long> windowByTime = new TreeMap<>();
    private final NavigableMap<Long, Long> timeByWindow = new TreeMap<>();

    Frontier(List<Point> points) {
        for (Point point :
                points.stream().sorted(Comparator.comparingLong(Point::atUs)).toList()) {
            if (point.window() > highest()) {
                windowByTime.put(point.atUs(), point.window());
                timeByWindow.put(point.window(), point.atUs());
            }
        }
    }

    long highest() {
        return before(Long.MAX_VALUE);
    }

    long before(long timeUs) {
        Map.Entry<Long, Long> entry = windowByTime.lowerEntry(timeUs);
        return entry == null ? NONE : entry.getValue();
    }

    OptionalLong reachedUs(long window) {
        Map.Entry<Long, Long> entry = timeByWindow.ceilingEntry(window);
        return entry == null ? OptionalLong.empty() : OptionalLong.of(entry.getValue());
    }
}
