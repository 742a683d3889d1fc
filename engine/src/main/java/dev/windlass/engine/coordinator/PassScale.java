package dev.windlass.engine.coordinator;

import dev.windlass.api.Retry;
import dev.windlass.engine.health.Timeout;
import dev.windlass.engine.protocol.Report;
import java.util.function.LongSupplier;

/**
 * Asks less of a job after it has failed. The window is first tried without the job's own work, and then with smaller passes if one
 * has outgrown a heap. Only the job knows what it makes of its input, so the engine has to try. It is for all nodes, since one that
 * fails may be full of the others' messages.
 */
final class PassScale {
    private static final int HALVINGS_PER_FAILURE = 2;
    private static final int MAX_HALVINGS = 8;

    /** With less heap than this leaves for its own work, a job would hardly make progress. */
    private static final int MAX_SPARE_HALVINGS = 3;

    /**
     * How long passes stay small before they grow again. A larger pass may fail again, which costs all passes of its
     * window.
     */
    private static final long CALM_MILLIS = 120_000;

    private final Timeout sinceChange;
    private int halvings;
    private int spareHalvings;
    private Retry retry = Retry.NONE;
    private boolean awaitsWindow;

    PassScale(LongSupplier clock) {
        sinceChange = new Timeout(clock);
    }

    int halvings() {
        return halvings;
    }

    /** Returns how often to halve the heap for the job's own work. */
    int spareHalvings() {
        return spareHalvings;
    }

    Retry retry() {
        return retry;
    }

    /** Notes a failed attempt. {@code hadOwnWork} says that the job had asked for its last pass. */
    void noteFailure(Report.Failure failure, boolean hadOwnWork) {
        if (failure.ofJob()) {
            retry = hadOwnWork && retry == Retry.NONE ? Retry.AFTER_OWN_WORK : Retry.AFTER_INPUT;
        }
        if (failure.lacksHeap()) {
            halvings = Math.min(MAX_HALVINGS, halvings + (retry == Retry.AFTER_OWN_WORK ? 0 : HALVINGS_PER_FAILURE));
            spareHalvings = Math.min(MAX_SPARE_HALVINGS, spareHalvings + HALVINGS_PER_FAILURE);
            awaitsWindow = true;
        }
    }

    /**
     * Notes a published window, and lets passes grow again if none has failed for a while. They grow only between
     * windows, or a long window might never finish.
     */
    void notePublished() {
        retry = Retry.NONE;
        if (awaitsWindow) {
            awaitsWindow = false;
            sinceChange.restart();
        } else if (halvings + spareHalvings > 0 && !sinceChange.isWithin(CALM_MILLIS)) {
            halvings = Math.max(0, halvings - 1);
            spareHalvings = Math.max(Math.min(MAX_SPARE_HALVINGS, halvings), spareHalvings - 1);
            sinceChange.restart();
        }
    }
}
