package dev.windlass.engine.coordinator;

import dev.windlass.engine.health.Timeout;
import java.util.function.LongSupplier;

/**
 * Makes passes smaller after one has outgrown a heap. Only the job knows what it makes of its input, so the engine has to try. It is for
 * all nodes, since one that fails may be full of the others' messages.
 */
final class PassScale {
    private static final int HALVINGS_PER_FAILURE = 2;
    private static final int MAX_HALVINGS = 8;

    /**
     * How long passes stay small before they grow again. A larger pass may fail again, which costs all passes of its
     * window.
     */
    private static final long CALM_MILLIS = 120_000;

    private final Timeout sinceChange;
    private int halvings;
    private boolean awaitsWindow;

    PassScale(LongSupplier clock) {
        sinceChange = new Timeout(clock);
    }

    int halvings() {
        return halvings;
    }

    void noteLackOfHeap() {
        halvings = Math.min(MAX_HALVINGS, halvings + HALVINGS_PER_FAILURE);
        awaitsWindow = true;
    }

    /**
     * Notes a published window, and lets passes grow again if none has failed for a while. They grow only between
     * windows, or a long window might never finish.
     */
    void notePublished() {
        if (awaitsWindow) {
            awaitsWindow = false;
            sinceChange.restart();
        } else if (halvings > 0 && !sinceChange.isWithin(CALM_MILLIS)) {
            halvings--;
            sinceChange.restart();
        }
    }
}
