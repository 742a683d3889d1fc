package dev.windlass.client;

import java.util.ArrayDeque;
import java.util.Deque;

/** Clocks that run, each behind the present by its setback and until it is forgotten. */
final class Setbacks {
    private record Setback(long millis, long forgottenAt) {}

    /** The largest comes first. */
    private final Deque<Setback> all = new ArrayDeque<>();

    /** The new one must outlast all that are no larger. */
    void add(long millis, long forgottenAt) {
        while (!all.isEmpty() && all.getLast().millis() <= millis) {
            all.removeLast();
        }
        all.addLast(new Setback(millis, forgottenAt));
    }

    long earliestClock(long now) {
        while (!all.isEmpty() && all.getFirst().forgottenAt() < now) {
            all.removeFirst();
        }
        return all.isEmpty() ? now : now - all.getFirst().millis();
    }
}
