package dev.windlass.kafka.source.closing;

import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.Futures;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.brokers.LogProbe;
import dev.windlass.kafka.source.brokers.SourceTopic;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.delivery.LastingKeys;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.delivery.ReadingGroups;
import dev.windlass.kafka.source.time.ClusterClock;
import dev.windlass.kafka.source.time.FirmTime;
import dev.windlass.kafka.source.time.PartitionSighting;
import dev.windlass.kafka.source.time.Watermark;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cluster what the {@link Watermark} decides: on the manual clock by closing the windows, and on the wall
 * clock or in a restored cluster only by the mark of the {@link GroupWriter}. A <em>look</em> is one check of where
 * all partitions stand. Looks run in the background, one at a time.
 */
public final class Closer {
    private static final Duration MIN_LOOK_INTERVAL = Duration.ofMillis(100);

    /**
     * The short interval between checks of the partitions, used while a window has just become due. It takes three
     * checks to see that a partition has passed a window.
     */
    private static final Duration HASTY_LOOK_INTERVAL = Duration.ofMillis(10);

    private static final Duration HASTE = Duration.ofMillis(500);

    /**
     * The most time between two checks of the partitions that counts as waiting for a lagging one. A longer gap is
     * a pause of this source, in which it could read nothing.
     */
    private static final Duration MAX_COUNTED_INTERVAL = Duration.ofSeconds(2);

    /**
     * How long the cluster's status is reused, since fetching it takes longer than all the rest of a check of the
     * partitions.
     */
    private static final Duration MAX_STATUS_AGE = Duration.ofMillis(500);

    /**
     * After this long without a {@linkplain #isSure complete} status, the cluster counts as lost. It is longer than
     * a change of coordinator takes.
     */
    private static final Duration CLUSTER_PATIENCE = Duration.ofSeconds(15);

    private final WindlassClient client;
    private final SourceTopic topics;
    private final LogProbe probe;
    private final Commits commits;
    private final Watermark watermark;
    private final ClusterClock clock;
    private final GroupWriter writer;

    private final LastingKeys keys;
    private final StoredHold storedHold;
    private final StoredOutage storedOutage;
    private final ChangeDates changeDates;
    private final TagMarks tagMarks;
    private final Duration grace;

    /** Whether this source sends links, and not changes of a tag. Outside a replay, no window waits for changes of a tag. */
    private final boolean sendsLinks;

    private volatile Status cluster;
    private volatile int partitions;
    private volatile long statusDueNanos = System.nanoTime();
    private volatile boolean hasLostCluster;
    private boolean hasLooked;

    /** In a restored cluster, whether the backed-up cluster's windows closed as time passed. It is null until that is known. */
    private @Nullable Boolean wasOriginalLive;

    /**
     * From when the time spent waiting for lagging partitions is counted: the end of the last check, or of a later
     * outage.
     */
    private volatile long countedFromNanos = System.nanoTime();

    /** The running background check of the partitions, if any. While it runs, only its thread uses the fields below. */
    private @Nullable Future<Boolean> look;

    private long lookedAtNanos = System.nanoTime();
    private long lookIntervalNanos;

    /** For a topic of tags: where its partitions ended when Kafka was last asked, and when to ask again. */
    private List<PartitionSighting> ends = List.of();

    private long topicDueNanos = System.nanoTime();

    /**
     * Whether this source's waiting time counts towards the group's limit for lagging partitions. A source that
     * fails at each start reads nothing, and must not use that time up.
     */
    private boolean countsForGroup;

    /** Since when every check has failed to get a complete status from the cluster. */
    private OptionalLong unsureSinceNanos = OptionalLong.empty();

    /** Creates a closer from a status of the cluster, which must be {@linkplain #isSure complete}. */
    public Closer(
            SourceSettings settings,
            WindlassClient client,
            SourceTopic topics,
            LogProbe probe,
            Commits commits,
            Status cluster,
            boolean sendsLinks) {
        this.sendsLinks = sendsLinks;
        this.client = client;
        this.topics = topics;
        this.probe = probe;
        this.commits = commits;
        this.cluster = cluster;
        watermark = new Watermark(settings);
        clock = new ClusterClock(Objects.requireNonNull(cluster.clusterTime()));
        grace = settings.grace();
        writer = new GroupWriter(settings, client, commits, cluster);
        keys = new LastingKeys(client, commits, /* tag= */ null);
        storedHold = new StoredHold(keys, watermark);
        storedOutage = new StoredOutage(keys, watermark);
        changeDates = new ChangeDates(clock);
        tagMarks = new TagMarks(client, keys.prefix());
    }

    /**
     * Tells whether a status is complete. A node that is starting or cut off answers too, but leaves out what only the coordinator
     * knows.
     */
    public static boolean isSure(Status status) {
        return status.firstOpenWindow() != null && status.clusterTime() != null;
    }

    /** Returns the last status of the cluster that was {@linkplain #isSure complete}. */
    public Status cluster() {
        return cluster;
    }

    /** Returns the time before which links were late, as of the last check of the partitions. */
    public long openFrom() {
        return cluster.startOf(Objects.requireNonNullElse(cluster.firstOpenWindow(), 0L));
    }

    public ClusterClock clock() {
        return clock;
    }

    /**
     * Tells whether a partition should pause sending, because it is far ahead of the others or a jump in its times
     * awaits a check. Until that check it keeps an earlier window open, so its batches would take the room that the
     * cluster keeps for that window's links.
     */
    public boolean holdsBack(OwnPartition feed) {
        FirmTime time = feed.firmTime();
        return watermark.isFarAhead(feed.bookmark().times().firm(), cluster)
                || (time.expectsCheck() && watermark.isPastFirstOpenWindow(time.shown(), cluster));
    }

    /** Tells whether a change of a tag may be sent now. */
    public boolean isDue(ParsedRecord change) {
        return changeDates.isDue(change, cluster, openFrom());
    }

    /** Tells whether the first open window waits for a partition. */
    public boolean isAwaited(OwnPartition feed) {
        return watermark.timeHeldBy(feed.partition()) < openFrom() + cluster.windowMs();
    }

    public boolean hasLostCluster() {
        return hasLostCluster;
    }

    /**
     * Tells whether the first check of the partitions has ended. Until then, the group's writer may not exist, and
     * a commit that must stop the source may not have been seen.
     */
    public boolean hasLooked() {
        return hasLooked;
    }

    public boolean isLooking() {
        return look != null;
    }

    public Watermark watermark() {
        return watermark;
    }

    /** Returns how many partitions the topic had at the last check. */
    public int partitions() {
        return partitions;
    }

    public boolean isLive() {
        return watermark.isLive(cluster);
    }

    public Duration untilLook() {
        return isLooking()
                ? HASTY_LOOK_INTERVAL
                : Duration.ofNanos(lookIntervalNanos - (System.nanoTime() - lookedAtNanos));
    }

    /** Starts a background check of the partitions if one is due, or throws the failure of the last one. */
    public void tend(Collection<? extends OwnPartition> feeds, ExecutorService background) {
        Future<Boolean> ended = look;
        if (ended != null && ended.isDone()) {
            look = null;
            hasLooked |= Futures.resultOf(ended);
        } else if (!untilLook().isPositive()) {
            long waitedNanos = Math.min(System.nanoTime() - countedFromNanos, MAX_COUNTED_INTERVAL.toNanos());
            boolean isStarting = feeds.stream().anyMatch(feed -> !feed.hasCommitted() && isAwaited(feed));
            countsForGroup |= feeds.stream().anyMatch(OwnPartition::hasCommitted);
            List<TagMarks.Unsent> changes =
                    sendsLinks ? List.of() : feeds.stream().map(this::unsentIn).toList();
            look = background.submit(() -> look(waitedNanos, isStarting, changes));
        }
    }

    private TagMarks.Unsent unsentIn(OwnPartition feed) {
        return new TagMarks.Unsent(
                feed.partition(),
                feed.bookmark().offset(),
                feed.firstChange().stream()
                        .mapToLong(change -> changeDates.dateOf(change, openFrom()))
                        .findFirst());
    }

    /**
     * Lets the windows close that all partitions have passed. It returns false if the cluster's status is
     * incomplete.
     */
    private boolean look(long waitedNanos, boolean isStarting, List<TagMarks.Unsent> changes)
            throws InterruptedException {
        try {
            if (System.nanoTime() - statusDueNanos >= 0 && !renewStatus()) {
                return false;
            }
            if (!sendsLinks) {
                lookAtChanges(changes);
                return true;
            }
            learnOfReplay();
            storedHold.recall();
            storedOutage.recall();
            tell(firstOpenWindow(clock.millis(), waitedNanos, isStarting));
            writer.succeed(topics, keys);
            storedOutage.endIfRecovered();
            if (countsForGroup) {
                storedHold.store();
            }
            return true;
        } finally {
            lookedAtNanos = System.nanoTime();
            countedFromNanos = lookedAtNanos;
            hasLostCluster = lookedAtNanos - unsureSinceNanos.orElse(lookedAtNanos) >= CLUSTER_PATIENCE.toNanos();
        }
    }

    /**
     * For a topic of tags, updates the marks that make a replay wait for its changes. Kafka is asked for the partitions' ends only
     * now and then, since a record written in between belongs to the present anyway.
     */
    private void lookAtChanges(List<TagMarks.Unsent> changes) throws InterruptedException {
        boolean isReplaying = tagMarks.areNeededIn(cluster);
        lookIntervalNanos = (isReplaying ? MIN_LOOK_INTERVAL : MAX_COUNTED_INTERVAL).toNanos();
        if (System.nanoTime() - topicDueNanos >= 0) {
            topics.requireSameTopic(commits);
            ends = isReplaying ? topics.sightings(commits) : List.of();
            topicDueNanos = System.nanoTime() + MAX_COUNTED_INTERVAL.toNanos();
        }
        if (isReplaying && tagMarks.tend(changes, ends, cluster) && !cluster.awaitingSenders()) {
            // Check again soon, since the whole replay may be waiting for this source to notice that a window has
            // opened.
            lookIntervalNanos = HASTY_LOOK_INTERVAL.toNanos();
            statusDueNanos = System.nanoTime();
        }
    }

    /**
     * Finds out whether this group is still replaying, which it may be even after the cluster has gone live. Only the reply to a
     * mark tells, so it sends the mark 0, which lets no window close.
     */
    private void learnOfReplay() {
        if (!writer.hasRegistered() && cluster.restored()) {
            writer.markAt(0, /* isCaughtUp= */ false, cluster);
        }
        if (writer.isReplaying() && wasOriginalLive == null) {
            wasOriginalLive = keys.backedUp(ReadingGroups.LIVE_KEY).number() > 0;
        }
        watermark.noteReplay(writer.isReplaying(), Objects.requireNonNullElse(wasOriginalLive, false));
    }

    /** Lets the windows before {@code window} close. */
    private void tell(long window) {
        if (writer.isReplaying() && !isLive() && watermark.holdsNothing()) {
            // The topic is read to its end. A mark at the present would close all windows up to now, but more history
            // may still be written to it.
            writer.restAt(window, cluster);
        } else {
            // In a backfill the mark has no effect yet, but it must be in place when the cluster goes live.
            writer.markAt(window, watermark.isCaughtUp(), cluster);
        }
        if (writer.isReplaying() || cluster.startOf(window) <= openFrom()) {
            return;
        }
        statusDueNanos = System.nanoTime();
        if (cluster.isOnManualClock()) {
            client.advanceWatermark(cluster.startOf(window));
        }
    }

    /** Fetches the cluster's status again, and returns whether it is {@linkplain #isSure complete}. */
    private boolean renewStatus() {
        unsureSinceNanos = OptionalLong.of(unsureSinceNanos.orElse(System.nanoTime()));
        Status latest = client.recentStatus();
        if (latest.clusterId() != null && !commits.clusterId().equals(latest.clusterId())) {
            throw commits.otherCluster();
        }
        if (!isSure(latest)) {
            return false;
        }
        cluster = latest;
        unsureSinceNanos = OptionalLong.empty();
        clock.set(Objects.requireNonNull(latest.clusterTime()));
        statusDueNanos = System.nanoTime() + MAX_STATUS_AGE.toNanos();
        return true;
    }

    /**
     * Restarts the count of waiting time, since an outage of the cluster, or of all of Kafka, must not use up the time allowed to a
     * lagging partition.
     */
    public void noteOutage() {
        countedFromNanos = System.nanoTime();
        statusDueNanos = countedFromNanos;
    }

    GroupWriter writer() {
        return writer;
    }

    StoredOutage storedOutage() {
        return storedOutage;
    }

    /** Returns the cluster's own grace, once a look has ended. */
    public Duration clusterGrace() {
        return writer.clusterGrace();
    }

    private List<PartitionSighting> sightings() throws InterruptedException {
        try {
            return probe.withHiddenRecords(topics.sightings(commits));
        } catch (RetriableException e) {
            watermark.noteKafkaOutage();
            throw e;
        }
    }

    private Duration minLookInterval(long nowMillis) {
        long overdueMillis = nowMillis - (openFrom() + cluster.windowMs() + grace.toMillis());
        boolean isHasty = isLive() && overdueMillis > -MIN_LOOK_INTERVAL.toMillis() && overdueMillis < HASTE.toMillis();
        return isHasty ? HASTY_LOOK_INTERVAL : MIN_LOOK_INTERVAL;
    }

    private long firstOpenWindow(long nowMillis, long waitedNanos, boolean isStarting) throws InterruptedException {
        long start = System.nanoTime();
        List<PartitionSighting> sightings = sightings();
        partitions = sightings.size();
        countsForGroup |= sightings.stream().anyMatch(sighting -> sighting.end() == null);
        long lookNanos = System.nanoTime() - start;
        // Wait at least as long as this check took. An unreachable partition makes each check slow, and the other
        // partitions still need their share of the time.
        lookIntervalNanos = Math.max(minLookInterval(nowMillis).toNanos(), lookNanos);
        long countedNanos = waitedNanos + Math.min(lookNanos, SourceTopic.END_OFFSET_PATIENCE.toNanos());
        boolean counts = cluster.ready() && !isStarting;
        return watermark.advance(sightings, cluster, nowMillis, Duration.ofNanos(counts ? countedNanos : 0));
    }
}
