package dev.windlass.engine.replica;

import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.state.CarriedState;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Tells up to which window a node may merge the runs of sets. A merge with a later window loses the last times of the earlier ones. So
 * it waits until reads of the latest window have moved on, and for as long as a backup asks it to.
 */
final class MergeHorizon {
    /** Longer than any read of one window's sets, and than a backup's first word takes to reach all nodes. */
    private static final long RIPENING_MILLIS = 4_000;

    private final LongSupplier clock;
    private final LongSupplier published;
    private final Timeout sinceNoted;
    private final NavigableMap<Long, Long> heldUntil = new TreeMap<>();
    private long noted = CarriedState.NO_WINDOW;
    private long ripe = CarriedState.NO_WINDOW;

    MergeHorizon(LongSupplier clock, LongSupplier published) {
        this.clock = clock;
        this.published = published;
        this.sinceNoted = new Timeout(clock);
    }

    long window() {
        if (!sinceNoted.isWithin(RIPENING_MILLIS)) {
            ripe = noted;
            noted = published.getAsLong();
            sinceNoted.restart();
        }
        return Math.min(ripe, backedUp());
    }

    /** Returns the earliest window that is being backed up, or {@link Long#MAX_VALUE}. */
    long backedUp() {
        heldUntil.values().removeIf(until -> until <= clock.getAsLong());
        return heldUntil.isEmpty() ? Long.MAX_VALUE : heldUntil.firstKey();
    }

    /** Merges no later window for so long. */
    void hold(long window, long millis) {
        heldUntil.merge(window, clock.getAsLong() + millis, Math::max);
    }
}
