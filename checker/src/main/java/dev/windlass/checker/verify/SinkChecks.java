package dev.windlass.checker.verify;

import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import java.util.HashMap;
import java.util.Map;

/** Compares the sink's topic with each window's exports of merges and splits, which {@link ContentChecks} compares with the truth. */
record SinkChecks(Violations violations) {
    /** Returns how long windows took to reach the topic's readers once a client had seen them. */
    static Spread lag(History history, Frontier shown) {
        return Spread.of(history.all(Event.SinkReached.class).stream()
                .map(reached -> new Spread.Wait(
                        Math.min(
                                reached.atUs(),
                                shown.reachedUs(reached.window()).orElse(Long.MAX_VALUE)),
                        reached.atUs())));
    }

    void check(History history) {
        Map<Integer, Long> lastWindows = new HashMap<>();
        Map<Long, Digest> changes = new HashMap<>();
        Map<Long, Integer> ends = new HashMap<>();
        for (Event.Sunk sunk : history.all(Event.Sunk.class)) {
            Long before = lastWindows.put(sunk.partition(), sunk.window());
            if (!sunk.ended() || (before != null && before >= sunk.window())) {
                violations.add(Promise.SINK, "out of order, repeated or without its end: " + sunk);
            }
            changes.merge(sunk.window(), sunk.changes(), Digest::plus);
            ends.merge(sunk.window(), 1, Integer::sum);
        }
        for (Event.SinkRead topic : history.all(Event.SinkRead.class)) {
            for (Event.Read read : history.all(Event.Read.class)) {
                Digest exported = Digest.ofChanges(read).orElse(null);
                if (exported != null) {
                    Digest written = changes.getOrDefault(read.named(), new Digest(0, 0));
                    int ended = ends.getOrDefault(read.named(), 0);
                    if (!written.equals(exported)
                            || (ended != topic.partitions() && (ended > 0 || exported.rows() > 0))) {
                        violations.add(
                                Promise.SINK,
                                "window %d has %s, but the topic has %s and %d ends"
                                        .formatted(read.named(), exported, written, ended));
                    }
                }
            }
        }
    }
}
