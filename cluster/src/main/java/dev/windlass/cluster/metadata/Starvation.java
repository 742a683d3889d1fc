package dev.windlass.cluster.metadata;

import dev.windlass.engine.platform.Crowding;
import dev.windlass.engine.platform.Pulse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Tells how many times longer than usual this process should wait for the voters, from how late its {@link Pulse} is.
 *
 * <p>A process that is held up again and again cannot tell a failed peer from one that is as short of CPU, and every
 * election or new session adds to the load. Peers that run promptly keep their usual times, so an overloaded leader
 * among them is still replaced.
 */
final class Starvation {

    /**
     * Waits grow by one more factor for each this much delay of the process's threads. A message between voters passes
     * through several threads, and each may be as late.
     */
    private static final long DELAY_PER_FACTOR_MILLIS = 200;

    private static final int MAX_FACTOR = 16;
    private static final long MEMORY_MILLIS = 30_000;

    /** So many of the longest delays are put down to chance, such as a pause or a collection of garbage. */
    private static final int CHANCE_DELAYS = 2;

    private final List<Delay> delays = new ArrayList<>();
    private volatile int factor = 1;

    private record Delay(long endMillis, long millis) {}

    /** Holds the watch on this process, which begins when it is first asked about. */
    private static final class OfProcess {
        static final Starvation WATCH = new Starvation();

        static {
            Pulse.add(WATCH::note);
        }
    }

    /** Any thread may call this. */
    static int factorOfProcess() {
        return Math.max(OfProcess.WATCH.factor, Crowding.factorOfProcess());
    }

    /** Takes in by how much a thread has just overslept, and returns the factor from now on. */
    int note(long nowMillis, long delayMillis) {
        boolean forgot = delays.removeIf(delay -> nowMillis - delay.endMillis() > MEMORY_MILLIS);
        boolean isDelay = delayMillis >= DELAY_PER_FACTOR_MILLIS;
        if (isDelay) {
            delays.add(new Delay(nowMillis, delayMillis));
        }
        if (forgot || isDelay) {
            long[] sorted = new long[delays.size()];
            Arrays.setAll(sorted, index -> delays.get(index).millis());
            Arrays.sort(sorted);
            long recurringMillis = sorted.length > CHANCE_DELAYS ? sorted[sorted.length - 1 - CHANCE_DELAYS] : 0;
            factor = Math.clamp(1 + recurringMillis / DELAY_PER_FACTOR_MILLIS, 1, MAX_FACTOR);
        }
        return factor;
    }
}
