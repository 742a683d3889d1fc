package dev.windlass.cluster.metadata;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * Stretches a client's waits while the voters seem overloaded.
 *
 * <p>One silent voter is probably dead, and is left at once. When the next is silent too, all are probably busy, and
 * hundreds of nodes that went on opening sessions and repeating requests would keep them so for ever.
 *
 * <p>An answer that is late shows the same in a cluster of any size. Leaving such a voter would only waste what it has done.
 */
final class Strain {
    /**
     * Waits are stretched by at most one factor for each this many nodes, since so many cannot overload the voters,
     * however impatient they are.
     */
    private static final int HARMLESS_NODES = 50;

    private static final Duration PROMPT = Duration.ofMillis(250);

    private static final Duration LATE = Duration.ofMillis(500);
    private static final int MAX_FACTOR_FOR_LATENESS = 8;

    private final int maxFactor;
    private final IntSupplier starvation;
    private final AtomicInteger lateness = new AtomicInteger(1);
    private final AtomicInteger silences = new AtomicInteger();

    /** {@code nodes} counts those that would be impatient together, and {@code starvation} is this process's own factor. */
    Strain(int nodes, IntSupplier starvation) {
        this.starvation = starvation;
        this.maxFactor = Math.max(1, nodes / HARMLESS_NODES);
    }

    Duration stretch(Duration wait) {
        int factor = Math.max(factorAfter(silences.get()), Math.max(lateness.get(), starvation.getAsInt()));
        return Duration.ofNanos(factor * wait.toNanos());
    }

    void noteSilence() {
        silences.updateAndGet(count -> factorAfter(count) < maxFactor ? count + 1 : count);
    }

    void noteAnswer(Duration after) {
        if (after.compareTo(PROMPT) <= 0) {
            silences.updateAndGet(count -> Math.max(0, count - 1));
            lateness.updateAndGet(factor -> Math.max(1, factor - 1));
        } else {
            int needed = Math.clamp(1 + after.toNanos() / LATE.toNanos(), 1, MAX_FACTOR_FOR_LATENESS);
            lateness.accumulateAndGet(needed, Math::max);
        }
    }

    private int factorAfter(int count) {
        return Math.min(maxFactor, 1 << Math.max(0, count - 1));
    }
}
