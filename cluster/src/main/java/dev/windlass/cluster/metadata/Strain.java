package dev.windlass.cluster.metadata;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stretches a client's waits while the voters seem overloaded.
 *
 * <p>One silent voter is probably dead, and is left at once. When the next is silent too, all are probably busy, and
 * hundreds of nodes that went on opening sessions and repeating requests would keep them so for ever.
 */
final class Strain {
    /** So many nodes cannot overload the voters, however impatient they are. */
    private static final int HARMLESS_NODES = 50;

    private static final Duration PROMPT = Duration.ofMillis(250);

    private final int maxFactor;
    private final AtomicInteger silences = new AtomicInteger();

    /** {@code nodes} counts those that would be impatient together. */
    Strain(int nodes) {
        this.maxFactor = Math.max(1, nodes / HARMLESS_NODES);
    }

    Duration stretch(Duration wait) {
        return wait.multipliedBy(factorAfter(silences.get()));
    }

    void noteSilence() {
        silences.updateAndGet(count -> factorAfter(count) < maxFactor ? count + 1 : count);
    }

    void noteAnswer(Duration after) {
        if (after.compareTo(PROMPT) <= 0) {
            silences.updateAndGet(count -> Math.max(0, count - 1));
        }
    }

    private int factorAfter(int count) {
        return Math.min(maxFactor, 1 << Math.max(0, count - 1));
    }
}
