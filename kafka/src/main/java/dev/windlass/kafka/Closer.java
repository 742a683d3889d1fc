package dev.windlass.kafka;

import dev.windlass.client.Hold;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import java.time.Duration;
import java.util.HexFormat;
import org.apache.kafka.clients.consumer.Consumer;

/**
 * Tells the cluster what the {@link Watermark} decides: on the manual clock by closing the windows, and on the wall clock
 * by a hold that all members of the group share.
 */
final class Closer {
    private static final Duration MIN_LOOK_INTERVAL = Duration.ofMillis(100);

    // The cluster's limits on a hold.
    private static final Duration MIN_TTL = Duration.ofSeconds(5);
    private static final Duration MAX_TTL = Duration.ofHours(1);
    private static final int MAX_GROUP_CHARS = 100;

    private final WindlassClient client;
    private final Topics topics;
    private final Commits commits;
    private final Watermark watermark;
    private final Hold hold;

    private Status cluster;
    private long lookedAtNanos = System.nanoTime();
    private long lookIntervalNanos;

    Closer(SourceSettings settings, WindlassClient client, Topics topics, Commits commits, Status cluster) {
        this.client = client;
        this.topics = topics;
        this.commits = commits;
        this.cluster = cluster;
        watermark = new Watermark(settings);
        // With no source running, every partition lags, so the hold lasts as long as a lagging partition may.
        long ttlMillis = Math.clamp(settings.maxHold().toMillis(), MIN_TTL.toMillis(), MAX_TTL.toMillis());
        hold = new Hold(client, holdNameOf(settings.group()), Duration.ofMillis(ttlMillis));
    }

    private static String holdNameOf(String group) {
        String plain =
                group.substring(0, Math.min(group.length(), MAX_GROUP_CHARS)).replaceAll("[^A-Za-z0-9_-]", "_");
        return "kafka-"
                + (plain.equals(group) ? plain : plain + "-" + HexFormat.of().toHexDigits(group.hashCode()));
    }

    /** Returns the cluster's status as of the last look. */
    Status cluster() {
        return cluster;
    }

    boolean isFarAhead(Feed feed) {
        return watermark.isFarAhead(feed.bookmark().time(), cluster);
    }

    /** Lets the windows close that all partitions have passed, if it is time to look. */
    void look(Consumer<?, ?> consumer) throws InterruptedException {
        long waitedNanos = System.nanoTime() - lookedAtNanos;
        if (waitedNanos < lookIntervalNanos) {
            return;
        }
        try {
            cluster = client.status();
            Long clusterFirstOpen = cluster.firstOpenWindow();
            if (clusterFirstOpen != null) {
                long firstOpen = firstOpenWindow(consumer, waitedNanos);
                if (cluster.isOnManualClock() && firstOpen > clusterFirstOpen) {
                    client.advanceWatermark(cluster.startOf(firstOpen));
                }
                // The hold does nothing on the manual clock, but must be in place when the cluster goes live.
                hold.keepFrom(cluster.startOf(firstOpen));
            }
        } finally {
            lookedAtNanos = System.nanoTime();
        }
    }

    /** An outage of the cluster, or of all of Kafka, must not use up a lagging partition's time. */
    void noteOutage() {
        lookedAtNanos = System.nanoTime();
    }

    private long firstOpenWindow(Consumer<?, ?> consumer, long waitedNanos) throws InterruptedException {
        long start = System.nanoTime();
        long nowMillis = System.currentTimeMillis();
        var sightings = topics.sightings(consumer, commits);
        long lookNanos = System.nanoTime() - start;
        // An unreachable partition makes each look slow, and the others still need their share of the time.
        lookIntervalNanos = Math.max(MIN_LOOK_INTERVAL.toNanos(), lookNanos);
        long countedNanos = waitedNanos + Math.min(lookNanos, Topics.END_OFFSET_PATIENCE.toNanos());
        return watermark.advance(sightings, cluster, nowMillis, Duration.ofNanos(cluster.ready() ? countedNanos : 0));
    }
}
