package dev.windlass.checker.verify;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.traffic.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What an outsider can know about the cluster's progress at each moment: bounds, drawn from the order of its own calls.
 * The cluster's time enters only if the run states how wrong it may be.
 */
final class Timeline {
    private static final long UNBOUNDED = Long.MAX_VALUE / 2;

    private final Traffic traffic;
    private final boolean manual;

    /** Whether the cluster is on the manual clock, which may be moved by Kafka's sources and not by the checker. */
    private final boolean hasNoPresent;

    private final @Nullable Duration clockError;
    private final Frontier shown;
    private final Frontier closeAsked;
    private final Frontier closeConfirmed;

    Timeline(History history, @Nullable Duration clockError) {
        this.traffic = history.run().traffic();
        this.manual = history.run().clock() == Run.Clock.MANUAL;
        this.hasNoPresent = manual || history.run().clock() == Run.Clock.KAFKA;
        this.clockError = clockError;
        var points = new ArrayList<Frontier.Point>();
        for (Event event : history.events()) {
            if (event instanceof Event.Read read && read.named() != null) {
                points.add(new Frontier.Point(read.call().endUs(), read.named()));
            } else if (event instanceof Event.Status status && status.published() != null) {
                points.add(new Frontier.Point(status.call().endUs(), status.published()));
            } else if (event instanceof Event.RetractionRead retraction && retraction.window() != null) {
                points.add(new Frontier.Point(retraction.call().endUs(), retraction.window()));
            }
        }
        shown = new Frontier(points);
        closeAsked = closes(history, false);
        closeConfirmed = closes(history, true);
    }

    private Frontier closes(History history, boolean confirmed) {
        return new Frontier(history.all(Event.Watermark.class).stream()
                .filter(watermark -> watermark.confirmed() == confirmed)
                .map(watermark -> new Frontier.Point(watermark.atUs(), traffic.window(watermark.timeMs()) - 1))
                .toList());
    }

    /** The windows that some client had been shown. */
    Frontier shown() {
        return shown;
    }

    long surelyClosed(long timeUs) {
        return Math.max(shown.before(timeUs), closeConfirmed.before(timeUs));
    }

    long possiblyClosed(long timeUs) {
        if (manual) {
            return closeAsked.before(timeUs);
        }
        return clockError == null
                ? UNBOUNDED
                : traffic.window(timeUs / 1000 + clockError.toMillis() - traffic.graceMs()) - 1;
    }

    /** The wall clock had surely reached this window. On the manual clock, the first open window had. */
    long leastCurrent(long timeUs) {
        return hasNoPresent ? surelyClosed(timeUs) + 1 : leastHorizon(timeUs) - Traffic.FUTURE_WINDOWS;
    }

    long greatestCurrent(long timeUs) {
        return hasNoPresent ? possiblyClosed(timeUs) + 1 : greatestHorizon(timeUs) - Traffic.FUTURE_WINDOWS;
    }

    /** No window up to this one could be called {@code future}. */
    long leastHorizon(long timeUs) {
        long current = surelyClosed(timeUs) + 1;
        if (!manual && clockError != null) {
            current = Math.max(current, traffic.window(timeUs / 1000 - clockError.toMillis()));
        }
        return current + Traffic.FUTURE_WINDOWS;
    }

    /** Every window past this one had to be called {@code future}. */
    long greatestHorizon(long timeUs) {
        if (manual) {
            return possiblyClosed(timeUs) + 1 + Traffic.FUTURE_WINDOWS;
        }
        return clockError == null
                ? UNBOUNDED
                : traffic.window(timeUs / 1000 + clockError.toMillis()) + Traffic.FUTURE_WINDOWS;
    }

    /** When the window's publish lag starts to count. */
    OptionalLong dueUs(long window) {
        return manual ? closeAsked.reachedUs(window) : OptionalLong.of(traffic.dueMs(window) * 1000);
    }

    /** A moment by which the cluster, whatever its clocks read, must have known that the window was due. */
    OptionalLong knownDueUs(long window) {
        if (manual) {
            return closeConfirmed.reachedUs(window);
        }
        if (clockError != null) {
            return OptionalLong.of(dueUs(window).orElseThrow() + clockError.toMillis() * 1000);
        }
        return shown.reachedUs(window - 1).stream()
                .map(previousUs -> previousUs + traffic.windowMs() * 1000)
                .findAny();
    }
}
