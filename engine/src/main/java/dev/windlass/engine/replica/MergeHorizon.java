package dev.windlass.engine.replica;

import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.state.CarriedState;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Tells up to which window a node may merge the sorted runs of its sets. A merge replaces an entry's last time by a
 * later one, so it waits until reads have moved on to later windows. Backups still need the replaced times, so this
 * also tells from which window on they are kept.
 */
final class MergeHorizon {
    /**
     * How long after its publication a window's runs may be merged. That is longer than any read of one window's sets,
     * and than the news of a backup takes to reach all nodes.
     */
    private static final long RIPENING_MILLIS = 4_000;

    /**
     * How long a node that has just started assumes that a backup may be holding a window, since it may not know of that hold. The
     * backup renews its hold within this time.
     */
    private static final long UNAWARE_MILLIS = 60_000;

    private final LongSupplier clock;
    private final LongSupplier published;
    private final Timeout sinceNoted;
    private final Timeout sinceFirstWindow;
    private final NavigableMap<Long, Long> heldUntil = new TreeMap<>();
    private boolean holdsUnknown;
    private long noted = CarriedState.NO_WINDOW;
    private long ripe = CarriedState.NO_WINDOW;

    MergeHorizon(LongSupplier clock, LongSupplier published) {
        this.clock = clock;
        this.published = published;
        this.sinceNoted = new Timeout(clock);
        this.sinceFirstWindow = new Timeout(clock);
    }

    long window() {
        if (!sinceNoted.isWithin(RIPENING_MILLIS)) {
            ripe = noted;
            noted = published.getAsLong();
            sinceNoted.restart();
        }
        return ripe;
    }

    /** Returns the first window that can still be backed up exactly: any that has its input, or whose backup may be under way. */
    long firstExact(long firstInput) {
        sinceFirstWindow.runWhile(window() != CarriedState.NO_WINDOW);
        return sinceFirstWindow.isWithin(UNAWARE_MILLIS)
                ? CarriedState.NO_WINDOW
                : Math.min(firstInput, Math.min(ripe, backedUp()));
    }

    /** Returns the earliest window whose backup may be under way, or {@link Long#MAX_VALUE}. */
    long backedUp() {
        if (holdsUnknown) {
            return CarriedState.NO_WINDOW;
        }
        heldUntil.values().removeIf(until -> until <= clock.getAsLong());
        return heldUntil.isEmpty() ? Long.MAX_VALUE : heldUntil.firstKey();
    }

    void setHoldsUnknown(boolean unknown) {
        holdsUnknown = unknown;
    }

    /** Notes that a window is being backed up for so long. */
    void hold(long window, long millis) {
        heldUntil.merge(window, clock.getAsLong() + millis, Math::max);
    }
}
