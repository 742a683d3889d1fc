package dev.windlass.cli.remote.ingest;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.Writers.Receipt;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The named writer of an {@code ingest} on the manual clock or in a restored cluster. Its mark advances as rows get their verdicts.
 * In a backfill it also moves the watermark, and the mark keeps its windows open if somebody switches to the wall clock. In a
 * restored cluster it only sends the mark, and a run that fails leaves the writer registered for the next run.
 */
final class IngestWriter implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final long RENEWAL_SECONDS = 2;

    private final String name;
    private final WindlassClient impatient;
    private final WindlassClient patient;
    private final Consumer<String> notices;
    private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong mark = new AtomicLong();
    private volatile boolean isReplaying;
    private boolean hasEnded;

    /** Returns once the writer is registered. */
    IngestWriter(String name, WindlassClient impatient, WindlassClient patient, Consumer<String> notices) {
        this.name = name;
        this.impatient = impatient;
        this.patient = patient;
        this.notices = notices;
        if (tell(patient).awaitingSenders()) {
            notices.accept("Registered as the writer " + name
                    + ". This restored cluster closes no window until an admin runs 'windlass replay'.");
        }
        var _ = renewals.scheduleWithFixedDelay(this::renew, RENEWAL_SECONDS, RENEWAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Lets the windows that end by a time close, on either clock. */
    void advance(long time) {
        mark.accumulateAndGet(time, Math::max);
        if (tell(patient).replaying()) {
            return;
        }
        try {
            patient.advanceWatermark(time);
        } catch (WindlassException e) {
            if (e.status() != HttpURLConnection.HTTP_CONFLICT
                    || patient.status().isOnManualClock()) {
                throw e;
            }
        }
    }

    /** Says that every row has its verdict. In a replay that ends the writer, so that windows stop waiting for it. */
    void finish() {
        if (isReplaying) {
            renewals.close();
            patient.writers().end(name);
            hasEnded = true;
        }
    }

    private Receipt tell(WindlassClient client) {
        // Outside a replay the mark matters only if the cluster goes live, so keep it from passing the present.
        long time = isReplaying ? mark.get() : Math.min(mark.get(), System.currentTimeMillis());
        Receipt receipt = client.writers().mark(name, time, TIMEOUT);
        isReplaying = receipt.replaying();
        return receipt;
    }

    private void renew() {
        try {
            var _ = tell(impatient);
        } catch (WindlassException _) {
            // Ignore it. The batches will report what is wrong with the cluster, and the next renewal tries again.
        }
    }

    @Override
    public void close() {
        renewals.close();
        if (hasEnded) {
            return;
        }
        if (isReplaying) {
            notices.accept(
                    "Windows wait for this run, and the same command resumes it. If you change its files or options,"
                            + " start the new command first, and then run 'windlass replay --end " + name + "'.");
            return;
        }
        try {
            impatient.writers().end(name);
        } catch (WindlassException _) {
            // The writer could not be ended, but the cluster will forget it after its time-out.
        }
    }
}
