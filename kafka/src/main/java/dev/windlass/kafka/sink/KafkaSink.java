package dev.windlass.kafka.sink;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader;
import dev.windlass.kafka.Outages;
import dev.windlass.kafka.SourceStats.Dependency;
import dev.windlass.kafka.sink.Failures.Halt;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each window's changes to a topic, once and in order. Its progress is stored only in a record that is
 * committed in the same transaction as the changes. So after any failure it only has to open a new {@link Outlet},
 * and go on from what that finds.
 */
public final class KafkaSink {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaSink.class);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

    private final SinkSettings settings;
    private final WindlassClient client;
    private final ChangedWindows windows;
    private final Claim claim;
    private final Outages outages = new Outages(LOG);
    private final AtomicLong changes = new AtomicLong();

    /**
     * The last window whose writing outlasted the transaction time-out. One such failure may be just a pause of
     * this process.
     */
    private long overlongWindow = -1;

    private boolean hasHadProgress;
    private volatile long caughtUpNanos = System.nanoTime();
    private volatile boolean stopping;

    /**
     * Creates a sink, which waits out any outage. The client's retry time decides only how soon it notices
     * {@link #stop} during one.
     */
    public KafkaSink(SinkSettings settings, WindlassClient client) {
        this.settings = settings;
        this.client = client;
        claim = new Claim(settings);
        windows = new ChangedWindows(client, settings);
    }

    /**
     * Runs until {@link #stop}. It is safe to end at any other point too.
     *
     * @throws KafkaException or {@link WindlassException} for a failure that trying again cannot mend
     */
    public void run() throws InterruptedException {
        Written beginning = null;
        while (!stopping) {
            try {
                String clusterId = client.recentStatus().clusterId();
                if (clusterId == null) {
                    outages.note(Dependency.CLUSTER, "It is starting", System.nanoTime());
                    Thread.sleep(RETRY_PAUSE);
                    continue;
                }
                client.stayWith(clusterId);
                if (beginning == null) {
                    // Choose the first window before connecting to Kafka, so that windows published while Kafka is down
                    // are written too.
                    beginning = windows.start(clusterId);
                }
                try (Outlet outlet = new Outlet(settings)) {
                    follow(outlet, beginning);
                }
            } catch (KafkaException | IllegalStateException | WindlassException | UncheckedIOException e) {
                tolerate(e);
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    /** Makes {@link #run} return once the window under way is written. Any thread may call it. */
    public void stop() {
        stopping = true;
    }

    /** Returns the sink's counters. Any thread may call this. */
    public SinkStats stats() {
        return new SinkStats(changes.get(), Duration.ofNanos(System.nanoTime() - caughtUpNanos), outages.waitingFor());
    }

    private void follow(Outlet outlet, Written beginning) throws InterruptedException {
        Written written = outlet.open(claim, stored -> requireUsable(stored, beginning.clusterId()))
                .orElse(null);
        if (written == null && hasHadProgress) {
            throw new Halt(
                    "Topic '%s' or '%s' was deleted while the sink ran. Start it again, with --from at the first window that its readers lack"
                            .formatted(settings.topic(), settings.progressTopic()));
        } else if (written == null) {
            if (windows.isOutOfReach(beginning.next())) {
                throw new Halt("Window %d is over a year ahead. --from takes the number of a window, and not a time"
                        .formatted(beginning.next()));
            }
            written = beginning;
            outlet.begin(beginning, windows);
        }
        hasHadProgress = true;
        LOG.info("Topic '{}' gets the changes from window {} on", settings.topic(), written.next());
        while (!stopping) {
            long askedAtNanos = System.nanoTime();
            Optional<WindowReader> next = windows.after(written);
            if (next.isPresent()) {
                written = write(outlet, next.get(), written);
            }
            Long published = client.recentStatus().published();
            if (next.isEmpty() || (published != null && published <= written.next())) {
                caughtUpNanos = askedAtNanos;
            }
            outages.endCalmOnes(System.nanoTime());
        }
    }

    private void requireUsable(Written stored, String clusterId) {
        if (!stored.clusterId().equals(clusterId)) {
            throw otherCluster();
        } else if (windows.isOutOfReach(stored.next())) {
            throw new Halt("An earlier sink was started at window %d, which is over a year ahead. To go on, %s"
                    .formatted(stored.next(), settings.stepsToBeginAnew()));
        }
    }

    /**
     * Writes a window's changes, and returns the progress after it. Nothing is stored for a window without changes:
     * the next sink sees from the cluster's totals that it had none, even once it has expired.
     */
    private Written write(Outlet outlet, WindowReader window, Written before) throws InterruptedException {
        Written after = Written.after(before.clusterId(), window.summary());
        if (!before.isUnchangedIn(window.summary())) {
            long startNanos = System.nanoTime();
            try (Changes ofWindow = new Changes(window)) {
                changes.addAndGet(outlet.write(ofWindow, after));
            } catch (WindlassException e) {
                throw e.status() == HttpURLConnection.HTTP_GONE ? windows.expired(after.next() - 1, after.next()) : e;
            } catch (KafkaException e) {
                if (System.nanoTime() - startNanos > outlet.transactionTimeout().toNanos()) {
                    noteOverlong(window.summary().window(), e);
                }
                throw e;
            }
        }
        return after;
    }

    private void noteOverlong(long window, KafkaException failure) {
        if (window == overlongWindow) {
            throw new Halt(
                    "Window %d takes longer to write than a transaction may. Raise transaction.timeout.ms, and the brokers' transaction.max.timeout.ms"
                            .formatted(window),
                    failure);
        }
        overlongWindow = window;
    }

    private Halt otherCluster() {
        return new Halt(
                ("Topic '%s' has the changes of another cluster. If this one is restored from a backup, its later windows may differ from those. "
                                + "Delete topic '%s', give the topic's readers the labels of one of this cluster's windows, and start the sink with --from at the window after that")
                        .formatted(settings.topic(), settings.progressTopic()));
    }

    /** Notes a failure that may pass, and throws any other. Kafka's clients call some of a broker's errors an illegal state. */
    private void tolerate(RuntimeException failure) {
        switch (failure) {
            case WindlassException call
            when call.status() == HttpURLConnection.HTTP_PRECON_FAILED -> throw otherCluster();
            case WindlassException call when call.status() != WindlassException.NO_ANSWER -> throw failure;
            case WindlassException _, UncheckedIOException _ ->
                outages.note(Dependency.CLUSTER, String.valueOf(failure.getMessage()), System.nanoTime());
            case RuntimeException _ when Failures.isLasting(failure) -> throw failure;
            default ->
                outages.note(
                        Dependency.KAFKA,
                        String.valueOf(Failures.causesOf(failure).getLast().getMessage()),
                        System.nanoTime());
        }
    }
}
