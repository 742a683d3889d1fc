package dev.windlass.client;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Remembers recent delays of a program. Each is a clock that runs behind the present by a fixed time, its setback,
 * until it is forgotten.
 */
final class Setbacks {
    private record Setback(long millis, long forgottenAt) {}

    /** The remembered delays, the largest first. */
    private final Deque<Setback> all = new ArrayDeque<>();

    /** Adds a delay, and drops all that are no larger. The new one must be remembered for at least as long as those. */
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
