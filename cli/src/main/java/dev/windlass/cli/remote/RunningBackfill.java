package dev.windlass.cli.remote;

import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.kafka.Convoy;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An {@code ingest} that began on the manual clock. It is a writer whose mark follows its watermark, so a switch to the wall clock closes none of its
 * windows. {@code go-live} waits for it. In a restored cluster it closes no window that a Kafka group has yet to send again,
 * and no group closes one past its mark.
 */
final class RunningBackfill implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final long RENEWAL_SECONDS = 2;

    private final WindlassClient client;
    private final WindlassClient patient;
    private final String name = Convoy.INGEST_WRITER_PREFIX + UUID.randomUUID();
    private final ScheduledExecutorService renewals = Executors.newScheduledThreadPool(2);
    private final AtomicLong mark = new AtomicLong();

    private final Status cluster;
    private final Convoy groups;
    private long closedUntil;

    RunningBackfill(WindlassClient client, WindlassClient patient, Status cluster) {
        this.patient = patient;
        this.client = client;
        this.cluster = cluster;
        groups = Convoy.followedBy(name, patient);
        renew();
        if (cluster.restored()) {
            var _ = renewals.scheduleWithFixedDelay(
                    this::followGroups, RENEWAL_SECONDS, RENEWAL_SECONDS, TimeUnit.SECONDS);
        }
        var _ = renewals.scheduleWithFixedDelay(this::renew, RENEWAL_SECONDS, RENEWAL_SECONDS, TimeUnit.SECONDS);
    }

    static boolean isAnyOn(WindlassClient client) {
        return client.writers().list().stream()
                .anyMatch(writer -> writer.name().startsWith(Convoy.INGEST_WRITER_PREFIX));
    }

    /** Lets the windows that end by a time close, on either clock. */
    void advance(long time) {
        mark.accumulateAndGet(time, Math::max);
        try {
            closeUpToMark();
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_CONFLICT
                    || patient.status().isOnManualClock()) {
                throw e;
            }
            renew();
        }
    }

    /** Tells whether a Kafka group keeps windows open that this has let close. */
    synchronized boolean isAheadOfGroups() {
        return closedUntil < mark.get();
    }

    private synchronized void closeUpToMark() {
        long time = mark.get();
        closedUntil = cluster.restored() ? passedByGroups(time) : time;
        patient.advanceWatermark(closedUntil);
    }

    private long passedByGroups(long time) {
        Status now = patient.recentStatus();
        try {
            return cluster.startOf(groups.limit(cluster.windowOf(time), now.firstOpenWindow() == null ? cluster : now));
        } catch (WindlassException e) {
            // A node of release 0.5.0 knows of no groups in a backup.
            if (e.status() != HttpURLConnection.HTTP_BAD_REQUEST) {
                throw e;
            }
            return time;
        }
    }

    private void followGroups() {
        try {
            if (isAheadOfGroups()) {
                closeUpToMark();
            }
        } catch (WindlassException _) {
            // The next one tries again.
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
