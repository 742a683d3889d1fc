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
 * Decides which windows may close. It reads no clock and does no I/O. For any thread.
 *
 * <p>A window closes when every partition that holds it has passed its end by the grace. A partition stops holding when it
 * is idle, or when it has kept one window waiting for the longest hold. It holds again once its links are in time again. On
 * the wall clock, time passes whether or not any partition shows it.
 *
 * <p>In a restored cluster's replay there is no longest hold, since the first cluster may have accepted any link that is left.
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

    /** How far the slowest partition is delivered. It may hold an earlier window for producers, and must be read on to end that. */
    private long slowestDelivered = Long.MAX_VALUE;

    private Duration held = Duration.ZERO;
    private boolean holding;
    private boolean holdsNothing;
    private boolean isCaughtUp;
    private boolean isReplaying;
    private volatile boolean wasOriginalLive;

    /** The partitions that earlier sources have given up, until the first look. */
    private Set<Integer> leftByOthers = Set.of();

    /** What the group's sources have stored. It takes a few looks to see that its window is still held. */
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
        // After a long stop, or in history, too many links would be late for a lag that may be over.
        boolean inherits =
                live && windowReached(nowMillis - settings.maxHold().toMillis(), cluster) <= counted.window() + 1;
        long slowestActive = Long.MAX_VALUE;
        long slowestWindow = Long.MAX_VALUE;
        slowestDelivered = Long.MAX_VALUE;
        for (PartitionSighting sighting : sightings) {
            int partition = sighting.partition();
            PartitionTime partitionTime = partitionTimeOf(partition);
            partitionTime.see(sighting, nowMillis, cluster.startOf(clusterFirstOpen), activeWindow, live);
            if (outOfPatience && windowReached(partitionTime.time(), cluster) <= firstOpenWindow) {
                // The wait for its producers may be all that has kept it from being read.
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
        return firstOpenWindow;
    }

    public synchronized Hold hold() {
        Set<Integer> given = Set.copyOf(leftBehind.keySet());
        boolean isBehind = counted.window() > firstOpenWindow
                || (counted.window() == firstOpenWindow && counted.held().compareTo(held) > 0);
        return isBehind ? new Hold(counted.window(), counted.held(), given) : new Hold(firstOpenWindow, held, given);
    }

    /** Goes on from an earlier source's hold at the next look. */
    public synchronized void takeOver(Hold stored) {
        counted = stored;
        leftByOthers = stored.leftBehind();
    }

    /** Takes another source's count for the same window, if that is the longer. */
    public synchronized void countAtLeast(Hold other) {
        counted = other;
    }

    /** Tells whether each partition was idle or left behind at the last look. */
    public synchronized boolean holdsNothing() {
        return holdsNothing;
    }

    /** Tells whether each partition had just been read to its end at the last look. */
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
        partitionTimes.values().forEach(PartitionTime::noteOutage);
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
     * Tells whether a partition keeps the window open only because it has had no verdict since the last call, or is on its way to links
     * that a look ahead has found.
     */
    private boolean isHeldUpByCluster(PartitionSighting sighting, Status cluster) {
        PartitionTime partitionTime = partitionTimeOf(sighting.partition());
        // Such links keep the firm time exactly at their window's start, however far the others have come.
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
