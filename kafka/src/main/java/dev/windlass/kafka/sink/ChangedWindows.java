package dev.windlass.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader;
import dev.windlass.kafka.sink.Failures.Halt;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the windows in which rings have changed. A run of unchanged ones can be millions long, so it searches by
 * the windows' totals instead of reading each.
 */
record ChangedWindows(WindlassClient client, SinkSettings settings) {
    /** The longest wait for a new window in one call, so that a request to stop is noticed soon. */
    private static final Duration WAIT = Duration.ofSeconds(1);

    /**
     * A window this far in the future is taken for a mistake, since a cluster closes none that is over a year
     * ahead.
     */
    private static final Duration REACH = Duration.ofDays(400);

    /** Returns the progress of a sink that has written nothing. */
    Written start(String clusterId) {
        Long from = settings.from();
        if (from == null) {
            return latest().map(window -> Written.after(clusterId, window.summary()))
                    .orElse(Written.atFirstWindow(clusterId));
        }
        if (from == 0) {
            return Written.atFirstWindow(clusterId);
        }
        return kept(from - 1, Duration.ZERO)
                .map(window -> Written.after(clusterId, window.summary()))
                .orElse(Written.withoutTotals(clusterId, from));
    }

    /** Returns the first unwritten window that may have changes, or else the latest, or nothing if none is published within a moment. */
    Optional<WindowReader> after(Written written) {
        Optional<WindowReader> next = kept(written.next(), WAIT);
        if (next.isPresent() && !written.isUnchangedIn(next.get().summary())) {
            return next;
        }
        Optional<WindowReader> latest =
                latest().filter(window -> window.summary().window() >= written.next());
        if (latest.isEmpty() || written.isUnchangedIn(latest.get().summary())) {
            return latest;
        }
        WindowReader changed = latest.get();
        long low = written.next();
        boolean isSkipProven = true;
        while (low < changed.summary().window()) {
            long middle = (low + changed.summary().window()) >>> 1;
            Optional<WindowReader> window = kept(middle, Duration.ZERO);
            if (window.isPresent() && !written.isUnchangedIn(window.get().summary())) {
                changed = window.get();
            } else {
                low = middle + 1;
                isSkipProven = window.isPresent();
            }
        }
        if (!isSkipProven) {
            throw expired(written.next(), low);
        }
        return Optional.of(changed);
    }

    /** Tells whether the cluster still keeps a window, and that window has all the changes in these Kafka records. */
    boolean hasAll(long number, Set<String> records) {
        Set<String> missing = new HashSet<>(records);
        kept(number, Duration.ZERO).ifPresent(window -> {
            try (Changes changes = new Changes(window)) {
                while (!missing.isEmpty() && changes.hasNext()) {
                    missing.remove(new String(changes.next().value(), UTF_8));
                }
            }
        });
        return missing.isEmpty();
    }

    boolean areOfRestoredCluster() {
        return client.backups().restoredWindow().isPresent();
    }

    Halt expired(long unwritten, long kept) {
        return new Halt(
                "The cluster no longer keeps windows %d to %d, whose changes are not in topic '%s'. To go on without them, %s"
                        .formatted(unwritten, kept - 1, settings.topic(), settings.stepsToBeginAnew()));
    }

    /**
     * Tells whether a window's number lies implausibly far in the future. A sink that was given a timestamp in
     * place of a window's number would otherwise wait for ever, and look healthy.
     */
    boolean isOutOfReach(long window) {
        return window
                > Instant.now().plus(REACH).toEpochMilli()
                        / client.recentStatus().windowMs();
    }

    private Optional<WindowReader> latest() {
        return unlessMissing(client::latest);
    }

    private Optional<WindowReader> kept(long window, Duration wait) {
        return unlessMissing(() -> client.window(window, wait));
    }

    private static Optional<WindowReader> unlessMissing(Supplier<WindowReader> read) {
        try {
            return Optional.of(read.get());
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_NOT_FOUND && e.status() != HttpURLConnection.HTTP_GONE) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
