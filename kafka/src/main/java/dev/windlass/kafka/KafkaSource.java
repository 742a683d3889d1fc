package dev.windlass.kafka;

import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a cluster from a Kafka topic, as one member of a consumer group.
 *
 * <p>Each round commits, for each partition, the key and the last offset of its next batch; sends the batches; writes
 * dead letters; and only then commits the offsets past them. Whoever takes over a partition finds the intended batch in the
 * commit and sends exactly that again, so the cluster counts it once. A member that has lost a partition cannot commit,
 * and so can never send a batch that its successor does not know of.
 *
 * <p>On the manual clock the source also closes the windows: see {@link Watermark}.
 */
public final class KafkaSource {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
    private static final Duration MIN_WATERMARK_INTERVAL = Duration.ofMillis(100);

    /** A conflict is a watermark call that lost a race with the switch to the wall clock. */
    private static final Set<Integer> PASSING = Set.of(WindlassException.NO_ANSWER, HttpURLConnection.HTTP_CONFLICT);

    private final SourceSettings settings;
    private final WindlassClient client;
    private final Watermark watermark;
    private final LongAdder accepted = new LongAdder();
    private final LongAdder rejected = new LongAdder();
    private volatile boolean stopping;
    private long lastWatermarkNanos = System.nanoTime();
    private long watermarkIntervalNanos;
    private long nanosAtCluster;

    /** The source outlasts any outage. The client's patience is only how soon it notices {@link #stop} during one. */
    public KafkaSource(SourceSettings settings, WindlassClient client) {
        this.settings = settings;
        this.client = client;
        watermark = new Watermark(settings);
    }

    /**
     * Runs until {@link #stop}. It is safe to end at any other point too.
     *
     * @throws KafkaException or {@link WindlassException} for a failure that trying again cannot mend
     */
    public void run() throws InterruptedException {
        Status cluster = client.status();
        if (!cluster.isOnManualClock()) {
            LOG.warn(
                    "The cluster is on the wall clock, so a lagging partition cannot hold a window open past the grace");
        }
        try (Topics topics = new Topics(settings)) {
            topics.prepare();
            try (Consumer<byte[], byte[]> consumer = newConsumer();
                    DeadLetters deadLetters = new DeadLetters(settings);
                    ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
                Feeds feeds = new Feeds(consumer);
                consumer.subscribe(List.of(settings.topic()), feeds);
                for (boolean busy = false; !stopping; ) {
                    try {
                        feeds.fetch(!busy);
                        busy = sendRound(feeds, new Delivery(client, deadLetters, cluster), senders);
                        cluster = closeWindows(cluster, topics, consumer);
                    } catch (RetriableException
                            | RebalanceInProgressException
                            | CommitFailedException
                            | WindlassException e) {
                        tolerate(e);
                        busy = false;
                    }
                }
            }
        }
    }

    /** Makes {@link #run} return after its current round. Any thread may call it. */
    public void stop() {
        stopping = true;
    }

    /** Returns how many links this source has seen accepted, which includes a predecessor's last batches. */
    public long accepted() {
        return accepted.sum();
    }

    /** Returns how many dead letters this source has written. */
    public long rejected() {
        return rejected.sum();
    }

    private Consumer<byte[], byte[]> newConsumer() {
        Map<String, Object> config = new HashMap<>(Map.of(
                ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 8_000,
                ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 50,
                // These two bound how long a crashed member's partitions, and new ones, go unread.
                ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 10_000,
                ConsumerConfig.METADATA_MAX_AGE_CONFIG, 2_000));
        config.putAll(settings.kafka());
        // The promises depend on these, so they cannot be overridden.
        config.put(ConsumerConfig.GROUP_ID_CONFIG, settings.group());
        config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Sends one batch of each partition that has one, and tells whether there were any. */
    private boolean sendRound(Feeds feeds, Delivery delivery, ExecutorService senders) throws InterruptedException {
        Status cluster = delivery.cluster();
        feeds.all().stream()
                .filter(feed -> !cluster.isOnManualClock()
                        || !watermark.isFarAhead(feed.bookmark().time(), cluster))
                .forEach(Feed::cut);
        feeds.commit();
        List<Feed> ready = feeds.all().stream().filter(Feed::hasBatch).toList();
        long start = System.nanoTime();
        List<Future<Delivery.Outcome>> outcomes = senders.invokeAll(ready.stream()
                .<Callable<Delivery.Outcome>>map(feed -> () -> delivery.deliver(feed))
                .toList());
        nanosAtCluster += System.nanoTime() - start;
        for (int i = 0; i < ready.size(); i++) {
            Delivery.Outcome outcome = resultOf(outcomes.get(i));
            ready.get(i).settle(outcome.next());
            accepted.add(outcome.accepted());
            rejected.add(outcome.rejected());
        }
        feeds.commit();
        return !ready.isEmpty();
    }

    /** Moves the watermark if it is time to look, and returns the cluster's status as of then. */
    private Status closeWindows(Status lastStatus, Topics topics, Consumer<?, ?> consumer) throws InterruptedException {
        if (!lastStatus.isOnManualClock() || System.nanoTime() - lastWatermarkNanos < watermarkIntervalNanos) {
            return lastStatus;
        }
        long waitedNanos = System.nanoTime() - lastWatermarkNanos - nanosAtCluster;
        Status cluster = client.status();
        long start = System.nanoTime();
        long nowMillis = System.currentTimeMillis();
        // A hold is for a lagging partition. An outage of the cluster, or of all of Kafka, must not use it up.
        Duration waited = Duration.ofNanos(cluster.ready() ? waitedNanos : 0);
        lastWatermarkNanos = start;
        nanosAtCluster = 0;
        long firstOpen = watermark.advance(topics.sightings(consumer), cluster, nowMillis, waited);
        // An unreachable partition makes each look slow, and the others still need their share of the time.
        watermarkIntervalNanos = Math.max(MIN_WATERMARK_INTERVAL.toNanos(), 2 * (System.nanoTime() - start));
        Long clusterFirstOpen = cluster.firstOpenWindow();
        if (cluster.isOnManualClock() && clusterFirstOpen != null && firstOpen > clusterFirstOpen) {
            client.advanceWatermark(cluster.startOf(firstOpen));
            nanosAtCluster = System.nanoTime() - start;
        }
        return cluster;
    }

    private void tolerate(RuntimeException failure) {
        if (failure instanceof WindlassException refusal && !PASSING.contains(refusal.status())) {
            throw failure;
        }
        LOG.info("Will try again: {}", failure.getMessage());
        lastWatermarkNanos = System.nanoTime();
        nanosAtCluster = 0;
    }

    private static <T> T resultOf(Future<T> done) throws InterruptedException {
        try {
            return done.get();
        } catch (ExecutionException e) {
            Throwable cause = e.getCause() instanceof ExecutionException letter ? letter.getCause() : e.getCause();
            throw cause instanceof RuntimeException unchecked ? unchecked : new KafkaException(cause);
        }
    }
}
