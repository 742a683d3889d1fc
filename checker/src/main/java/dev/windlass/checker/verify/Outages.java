package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The spans in which ingest was down as clients saw it: they kept sending, and no node gave any verdict. */
final class Outages {
    /** A shorter silence may be the clients' own time-outs on a node that hangs. */
    private static final long SHORTEST_US = 10_000_000;

    private final NavigableMap<Long, Long> endByStartUs = new TreeMap<>();

    Outages(History history) {
        long[] verdictsUs = history.all(Event.Answered.class).stream()
                .mapToLong(answer -> answer.call().endUs())
                .sorted()
                .toArray();
        for (int i = 1; i < verdictsUs.length; i++) {
            if (verdictsUs[i] - verdictsUs[i - 1] >= SHORTEST_US) {
                endByStartUs.put(verdictsUs[i - 1], verdictsUs[i]);
            }
        }
    }

    boolean contain(long timeUs) {
        Map.Entry<Long, Long> outage = endByStartUs.floorEntry(timeUs);
        return outage != null && timeUs < outage.getValue();
    }

    int count() {
        return endByStartUs.size();
    }
}
