package dev.windlass.engine.coordinator;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.Origin;
import java.time.Duration;
import java.time.Instant;

/**
 * Refuses a watermark or a hold that is more than a year past both the present and the latest accepted record. Neither
 * moves back, so a time in microseconds could not be undone. For the same reason it keeps the wall clock from starting behind the watermark.
 */
record TimeLimit(EngineSettings settings) {
    private static final long YEAR_MILLIS = Duration.ofDays(366).toMillis();

    /**
     * A switch to the wall clock that would succeed within this time is refused as only temporary, so that the client
     * retries by itself.
     */
    private static final long SHORT_WAIT_MILLIS = Duration.ofMinutes(1).toMillis();

    /** Throws if the time of a {@code call} is past the limit. A record counts as made at the end of its window. */
    void require(String call, long time, Coordinator coordinator) {
        Control control = coordinator.readControl();
        boolean closesNothing = settings.windowOf(time) <= control.watermark().firstOpen();
        if (closesNothing
                || isWithinAYear(time, coordinator.clusterTime())
                || isWithinAYear(time, endOf(lastPublishedInput(control)))
                || isWithinAYear(time, endOf(lastInput(coordinator)))) {
            return;
        }
        throw new EngineException(
                EngineException.Reason.TOO_FAR_AHEAD,
                "The " + call + " " + time + " is " + Instant.ofEpochMilli(time)
                        + ", more than a year past both the present and the latest accepted input."
                        + " Times are in milliseconds since 1970");
    }

    boolean closesPresent(Watermark watermark, long now) {
        return watermark.clock() == ClockMode.MANUAL && watermark.firstOpen() > settings.windowOf(now);
    }

    /** Throws if a switch to the wall clock would leave every link of the present late. */
    void requirePresentOpen(Watermark watermark, long now) {
        if (closesPresent(watermark, now)) {
            long closedUntil = settings.startOf(watermark.firstOpen());
            throw new EngineException(
                    closedUntil - now <= SHORT_WAIT_MILLIS
                            ? EngineException.Reason.UNAVAILABLE
                            : EngineException.Reason.WRONG_CLOCK,
                    "Windows are closed until " + Instant.ofEpochMilli(closedUntil) + ", and it is "
                            + Instant.ofEpochMilli(now) + ", so live links would be late."
                            + " Go live after that time, or load a new cluster and leave the present open");
        }
    }

    /**
     * Returns the last window that has input. It asks every member afresh, since a record may have been accepted a
     * moment ago.
     */
    private static long lastInput(Coordinator coordinator) {
        long unpublished = coordinator.freshReports().stream()
                .mapToLong(report -> report.input().lastWindow())
                .max()
                .orElseThrow();
        // Read the control record after the reports, since a window that was published meanwhile is only there.
        return Math.max(unpublished, lastPublishedInput(coordinator.readControl()));
    }

    /**
     * Returns the last published window with input. A restored backup's window counts, since a backup does not say
     * which of its windows had any.
     */
    private static long lastPublishedInput(Control control) {
        Origin origin = control.origin();
        return origin == null
                ? control.results().lastWithInput()
                : Math.max(origin.window(), control.results().lastWithInput());
    }

    private long endOf(long window) {
        return settings.startOf(window + 1);
    }

    private static boolean isWithinAYear(long time, long base) {
        return time <= base || time - base <= YEAR_MILLIS;
    }
}
