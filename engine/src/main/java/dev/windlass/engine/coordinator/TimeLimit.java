package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.Origin;
import java.time.Duration;
import java.time.Instant;

/**
 * Refuses a watermark or a hold that is more than a year past both the present and the latest accepted record. Neither
 * moves back, so a time in microseconds could not be undone.
 */
record TimeLimit(EngineSettings settings) {
    private static final long YEAR_MILLIS = Duration.ofDays(366).toMillis();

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

    /** Asks every member afresh, since the record may have been accepted a moment ago. */
    private static long lastInput(Coordinator coordinator) {
        long unpublished = coordinator.freshReports().stream()
                .mapToLong(report -> report.input().lastWindow())
                .max()
                .orElseThrow();
        // A window that has left the reports meanwhile is in the control record.
        return Math.max(unpublished, lastPublishedInput(coordinator.readControl()));
    }

    /** A backup does not say which of its windows had input. */
    private static long lastPublishedInput(Control control) {
        Origin origin = control.origin();
        return origin == null ? control.lastWithInput() : Math.max(origin.window(), control.lastWithInput());
    }

    private long endOf(long window) {
        return settings.startOf(window + 1);
    }

    private static boolean isWithinAYear(long time, long base) {
        return time <= base || time - base <= YEAR_MILLIS;
    }
}
