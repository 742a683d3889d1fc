package dev.windlass.kafka.source.time;

import dev.windlass.client.Status;
import dev.windlass.kafka.SourceSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which windows may close. It reads no clock and does no I/O. Any thread may use it.
 *
 * <p>A window closes when the time of every Kafka partition that it waits for has passed its end by the grace.
 * Windows stop waiting for a partition that is idle, or that has kept one window open for
 * {@link SourceSettings#maxHold}. They wait for it again once its links are no longer late. On the wall clock, time
 * passes whether or not any partition shows it.
 *
 * <p>A restored cluster's replay waits without that limit, since the backed-up cluster may have accepted any link
 * that is left.
 */
public final class Watermark {
    private static final Logger LOG = LoggerFactory.getLogger(Watermark.class);

    private final SourceSettings settings;
    private final Map<Integer, PartitionTime> partitionTimes = new HashMap<>();

    /** For each partition that windows no longer wait for, the time that it had reached when it was given up. */
    private final Map<Integer, Long> leftBehind = new HashMap<>();

    private long firstOpenWindow;

    /** The window that the partitions with new links had all reached at the last call. */
    private long activeWindow = -1;

    /**
     * The window that the slowest partition's delivered links have reached. That partition may keep an earlier
     * window open while it waits for producers after a failure, and must be read on to end that wait.
     */
    private long slowestDelivered = Long.MAX_VALUE;

    private Duration held = Duration.ZERO;
    private boolean holding;
    private boolean holdsNothing;
    private boolean isCaughtUp;
    private boolean isReplaying;
    private volatile boolean wasOriginalLive;

    /** Whether no broker answered at some time since the last {@link #advance}. */
    private boolean wasKafkaDown;

    /** The lagging partitions that earlier sources had stopped waiting for. The next {@link #advance} empties it. */
    private Set<Integer> leftByOthers = Set.of();

    /**
     * How long the group's sources had waited for a window, as stored in the cluster. It is kept, since it takes a
     * few calls of {@link #advance} to see that the same window is still held open.
     */
    private Hold counted = Hold.NONE;

    public Watermark(SourceSettings settings) {
        this.settings = settings;
    }

    /** Notes whether the group is sending what a backup lacks, and whether the backed-up cluster's windows closed as time passed. */
    public synchronized void noteReplay(boolean isUnderWay, boolean wasLive) {
        isReplaying = isUnderWay;
        wasOriginalLive = wasLive;
    }

    /**
     * Returns the first window that has to stay open.
     *
     * @param nowMillis the cluster's time at a moment before the sightings
     * @param waited the time since the last call, without any outage
     */
    public synchronized long advance(
            List<PartitionSighting> sightings, Status cluster, long nowMillis, Duration waited) {
        long clusterFirstOpen = Objects.requireNonNullElse(cluster.firstOpenWindow(), 0L);
        moveTo(clusterFirstOpen);
        boolean waitsForCluster = sightings.stream().anyMatch(sighting -> isHeldUpByCluster(sighting, cluster));
        held = holding && !isReplaying ? held.plus(waitsForCluster ? Duration.ZERO : waited) : Duration.ZERO;
        if (holding && counted.window() == firstOpenWindow && counted.held().compareTo(held) > 0) {
            held = counted.held();
        }
        boolean outOfPatience = !isReplaying && held.compareTo(settings.maxHold()) >= 0;
        boolean live = isLive(cluster);
        long fastest = cluster.isOnManualClock() ? -1 : windowReached(nowMillis, cluster);
        // Earlier sources may have stopped waiting for some lagging partitions. Keep closing windows without those only
        // if that was recent and the topic is live. Otherwise wait for them again: their lag may be over, and not
        // waiting would make too many of their links late.
        boolean inherits =
                live && windowReached(nowMillis - settings.maxHold().toMillis(), cluster) <= counted.window() + 1;
        long slowestActive = Long.MAX_VALUE;
        long slowestWindow = Long.MAX_VALUE;
        slowestDelivered = Long.MAX_VALUE;
        for (PartitionSighting sighting : sightings) {
            int partition = sighting.partition();
            PartitionTime partitionTime = partitionTimeOf(partition);
            if (wasKafkaDown) {
                partitionTime.noteOutage();
            }
            partitionTime.see(sighting, nowMillis, cluster.startOf(clusterFirstOpen), activeWindow, live);
            if (outOfPatience && windowReached(partitionTime.time(), cluster) <= firstOpenWindow) {
                // First stop waiting for its producers after a broker's failure, since that wait may be all that holds
                // it back.
                partitionTime.giveUpOnProducers();
            }
            long window = windowReached(partitionTime.time(), cluster);
            fastest = Math.max(fastest, window);
            if (inherits && leftByOthers.contains(partition)) {
                leftBehind.put(partition, partitionTime.time());
            }
            if (isBack(partition, cluster)) {
                leftBehind.remove(partition);
            }
            if (leftBehind.containsKey(partition) || (partitionTime.isIdle() && !live)) {
                continue;
            }
            if (outOfPatience && Math.max(window, partitionTime.excusedWindow()) <= firstOpenWindow) {
                leftBehind.put(partition, partitionTime.time());
                LOG.warn(
                        "Partition {} has held window {} for {} s. Its links are late until it catches up",
                        partition,
                        firstOpenWindow,
                        held.toSeconds());
            } else {
                slowestWindow = Math.min(slowestWindow, Math.max(window, partitionTime.excusedWindow()));
                slowestDelivered = Math.min(
                        slowestDelivered,
                        Math.max(windowReached(partitionTime.deliveredTime(), cluster), partitionTime.excusedWindow()));
                slowestActive = partitionTime.isQuiet() ? slowestActive : Math.min(slowestActive, window);
            }
        }
        activeWindow = Math.min(slowestActive, fastest);
        moveTo(Math.min(slowestWindow, fastest));
        holding = fastest > firstOpenWindow;
        holdsNothing = slowestWindow == Long.MAX_VALUE;
        isCaughtUp = sightings.stream()
                .allMatch(sighting -> partitionTimeOf(sighting.partition()).keepsUp());
        leftByOthers = Set.of();
        wasKafkaDown = false;
        return firstOpenWindow;
    }

    public synchronized Hold hold() {
        Set<Integer> given = Set.copyOf(leftBehind.keySet());
        boolean isBehind = counted.window() > firstOpenWindow
                || (counted.window() == firstOpenWindow && counted.held().compareTo(held) > 0);
        return isBehind ? new Hold(counted.window(), counted.held(), given) : new Hold(firstOpenWindow, held, given);
    }

    /**
     * Makes the next {@link #advance} go on from an earlier source's waiting time, and from the partitions that it
     * had given up.
     */
    public synchronized void takeOver(Hold stored) {
        counted = stored;
        leftByOthers = stored.leftBehind();
    }

    /**
     * Adopts how long another source has waited for the same window, if that is longer than this source's own
     * count.
     */
    public synchronized void countAtLeast(Hold other) {
        counted = other;
    }

    /** Tells whether no window waits for any partition: at the last {@link #advance}, each was idle or given up. */
    public synchronized boolean holdsNothing() {
        return holdsNothing;
    }

    /**
     * Tells whether, at the last {@link #advance}, each partition had been read up to where it ended a few seconds
     * before.
     */
    public synchronized boolean isCaughtUp() {
        return isCaughtUp;
    }

    /** Tells whether windows close as time passes, and not only as links show it. */
    public boolean isLive(Status cluster) {
        return settings.live() || wasOriginalLive || !cluster.isOnManualClock();
    }

    /** Returns the latest time that any partition has reached. */
    public synchronized long fastestTime() {
        return partitionTimes.values().stream().mapToLong(PartitionTime::time).reduce(0, Math::max);
    }

    /** Notes that no broker answered. */
    public synchronized void noteKafkaOutage() {
        wasKafkaDown = true;
    }

    /** Tells whether producers may still have records that they buffered during a failure, or those have yet to be read. */
    public synchronized boolean isRecovering() {
        return wasKafkaDown || partitionTimes.values().stream().anyMatch(PartitionTime::isRecovering);
    }

    /** Returns the time whose window stays open until more of a partition's batches have their verdicts. */
    public synchronized long timeHeldBy(int partition) {
        return Math.max(
                0,
                partitionTimeOf(partition).timeAwaitingVerdicts()
                        - settings.grace().toMillis());
    }

    /** Tells whether a partition should wait for the others, so that the cluster need not keep many windows open. */
    public synchronized boolean isFarAhead(long time, Status cluster) {
        return windowReached(time, cluster) - cluster.futureWindows() > Math.max(slowestDelivered, firstOpenWindow);
    }

    /** Tells whether a partition that has reached a time no longer holds the first open window. */
    public synchronized boolean isPastFirstOpenWindow(long time, Status cluster) {
        return windowReached(time, cluster) > firstOpenWindow;
    }

    public synchronized PartitionTime.View viewOf(int partition) {
        return partitionTimeOf(partition).view();
    }

    private PartitionTime partitionTimeOf(int partition) {
        return partitionTimes.computeIfAbsent(partition, _ -> new PartitionTime(settings));
    }

    private long windowReached(long time, Status cluster) {
        return cluster.windowOf(Math.max(time, 0) - settings.grace().toMillis());
    }

    /**
     * Tells whether a partition that was given up has caught up. A busy one may never be seen with nothing to read, so it is enough
     * that it has moved into an open window.
     */
    private boolean isBack(int partition, Status cluster) {
        PartitionTime partitionTime = partitionTimeOf(partition);
        return partitionTime.isCaughtUp()
                || (partitionTime.time() > leftBehind.getOrDefault(partition, Long.MAX_VALUE)
                        && cluster.windowOf(partitionTime.time()) >= firstOpenWindow);
    }

    /**
     * Tells whether a partition keeps the window open only because it has had no verdict since the last call, or is
     * on its way to links that reading ahead has found.
     */
    private boolean isHeldUpByCluster(PartitionSighting sighting, Status cluster) {
        PartitionTime partitionTime = partitionTimeOf(sighting.partition());
        // Undelivered links that were found by reading ahead pin the firm time to their window's start plus the grace,
        // however far the partition's other links have come.
        LinkTimes times = sighting.times();
        boolean seeksLinks = sighting.sending()
                && times.firm()
                        == cluster.startOf(firstOpenWindow) + settings.grace().toMillis()
                && times.tip() > times.firm();
        return (seeksLinks || partitionTime.awaitsVerdict(sighting))
                && windowReached(partitionTime.time(), cluster) <= firstOpenWindow
                && !leftBehind.containsKey(sighting.partition());
    }

    private void moveTo(long window) {
        if (window > firstOpenWindow) {
            firstOpenWindow = window;
            held = Duration.ZERO;
            holding = false;
        }
    }
}
