package dev.windlass.cli.remote;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Shows {@code go-live} that an {@code ingest} still needs the manual clock, by a writer whose mark holds no window. */
final class RunningBackfill implements AutoCloseable {
    private static final String PREFIX = "ingest-on-manual-clock-";
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration MARK_AHEAD = Duration.ofDays(1);
    private static final long RENEWAL_SECONDS = 2;

    private final WindlassClient client;
    private final String name = PREFIX + UUID.randomUUID();
    private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();

    RunningBackfill(WindlassClient client) {
        this.client = client;
        renew();
        var _ = renewals.scheduleWithFixedDelay(this::renew, RENEWAL_SECONDS, RENEWAL_SECONDS, TimeUnit.SECONDS);
    }

    static boolean isAnyOn(WindlassClient client) {
        return client.writers().list().stream().anyMatch(writer -> writer.name().startsWith(PREFIX));
    }

    private void renew() {
        try {
            var _ = client.writers().mark(name, System.currentTimeMillis() + MARK_AHEAD.toMillis(), TIMEOUT);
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
