package dev.windlass.engine.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;

/** The recent stretches of monotonic time in which ingest was down. They do not count against the grace. */
final class Outages {
    private static final int MAX_REMEMBERED = 256;

    private final Deque<Outage> oldestFirst = new ArrayDeque<>();

    private record Outage(long from, long to) {}

    /** Adds a stretch that ends now. */
    void add(long from, long now) {
        long start = from;
        while (!oldestFirst.isEmpty() && oldestFirst.getLast().to() >= start) {
            start = Math.min(start, oldestFirst.removeLast().from());
        }
        oldestFirst.add(new Outage(start, now));
        if (oldestFirst.size() > MAX_REMEMBERED) {
            oldestFirst.remove();
        }
    }

    /** Returns when the last outage began. */
    long lastFrom() {
        return oldestFirst.getLast().from();
    }

    /** Returns the latest moment since which ingest has been up for {@code upMillis} in all. */
    long upSince(long now, long upMillis) {
        long moment = now - upMillis;
        for (Outage outage : oldestFirst.reversed()) {
            if (outage.to() > moment || outage.to() == now) {
                moment -= outage.to() - outage.from();
            }
        }
        return moment;
    }
}
