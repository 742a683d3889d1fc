package dev.windlass.cli.remote;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An {@code ingest} that began on the manual clock. It is a writer whose mark follows its watermark, so a switch to the wall clock closes none of its
 * windows. {@code go-live} waits for it.
 */
final class RunningBackfill implements AutoCloseable {
    private static final String PREFIX = "ingest-on-manual-clock-";
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final long RENEWAL_SECONDS = 2;

    private final WindlassClient client;
    private final String name = PREFIX + UUID.randomUUID();
    private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong mark = new AtomicLong();

    RunningBackfill(WindlassClient client) {
        this.client = client;
        renew();
        var _ = renewals.scheduleWithFixedDelay(this::renew, RENEWAL_SECONDS, RENEWAL_SECONDS, TimeUnit.SECONDS);
    }

    static boolean isAnyOn(WindlassClient client) {
        return client.writers().list().stream().anyMatch(writer -> writer.name().startsWith(PREFIX));
    }

    /** Lets the windows that end by a time close, on either clock. */
    void advance(WindlassClient patient, long time) {
        mark.accumulateAndGet(time, Math::max);
        try {
            patient.advanceWatermark(time);
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_CONFLICT
                    || patient.status().isOnManualClock()) {
                throw e;
            }
            renew();
        }
    }

    private void renew() {
        try {
            var _ = client.writers().mark(name, Math.min(mark.get(), System.currentTimeMillis()), TIMEOUT);
        } catch (WindlassException _) {
            // The batches report what is wrong with the cluster, and the next renewal tries again.
        }
    }

    @Override
    public void close() {
        renewals.close();
        try {
            client.writers().end(name);
        } catch (WindlassException _) {
            // It lapses.
        }
    }
}
