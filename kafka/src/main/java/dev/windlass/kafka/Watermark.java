package dev.windlass.kafka;

import dev.windlass.client.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which windows may close. It reads no clock and does no I/O.
 *
 * <p>A window closes when every partition that holds it has passed its end by the grace. A partition stops holding when it
 * is idle, or when it has kept one window waiting for the longest hold. It holds again once it has caught up. On
 * the wall clock, time passes whether or not any partition shows it.
 */
final class Watermark {
    private static final Logger LOG = LoggerFactory.getLogger(Watermark.class);

    /**
     * Where a partition stood just after a moment.
     *
     * @param offset that of its bookmark
     * @param time that of its bookmark
     * @param caughtUp whether it was seen to have nothing left to read
     * @param sending whether it has a batch that only waits for the cluster's verdict
     */
    record Sighting(int partition, long offset, long time, boolean caughtUp, boolean sending) {}

    private record Rest(long offset, long sinceMillis) {}

    private final SourceSettings settings;
    private final Map<Integer, Rest> resting = new HashMap<>();
    private final Set<Integer> leftBehind = new HashSet<>();
    private List<Sighting> lastSightings = List.of();
    private long firstOpenWindow;
    private long slowestWindow = Long.MAX_VALUE;
    private Duration held = Duration.ZERO;
    private boolean holding;

    Watermark(SourceSettings settings) {
        this.settings = settings;
    }

    /**
     * Returns the first window that has to stay open.
     *
     * @param nowMillis a moment before the sightings
     * @param waited the time since the last call, without any outage
     */
    long advance(List<Sighting> sightings, Status cluster, long nowMillis, Duration waited) {
        Long clusterFirstOpen = cluster.firstOpenWindow();
        moveTo(clusterFirstOpen == null ? 0 : clusterFirstOpen);
        boolean waitsForCluster = sightings.stream().anyMatch(sighting -> isHeldUpByCluster(sighting, cluster));
        lastSightings = sightings;
        held = holding ? held.plus(waitsForCluster ? Duration.ZERO : waited) : Duration.ZERO;
        boolean outOfPatience = held.compareTo(settings.maxHold()) >= 0;
        boolean live = settings.live() || !cluster.isOnManualClock();
        long fastest = cluster.isOnManualClock() ? -1 : windowReached(nowMillis, cluster);
        slowestWindow = Long.MAX_VALUE;
        for (Sighting sighting : sightings) {
            long time = live && sighting.caughtUp() ? nowMillis : Math.clamp(sighting.time(), 0, nowMillis);
            long window = windowReached(time, cluster);
            fastest = Math.max(fastest, window);
            boolean idle = isIdle(sighting, nowMillis) && !live;
            if (window > firstOpenWindow || sighting.caughtUp()) {
                leftBehind.remove(sighting.partition());
            }
            if (outOfPatience && !idle && window <= firstOpenWindow && leftBehind.add(sighting.partition())) {
                LOG.warn(
                        "Partition {} has held window {} for {} s. Its links are late until it catches up",
                        sighting.partition(),
                        firstOpenWindow,
                        held.toSeconds());
            }
            if (!idle && !leftBehind.contains(sighting.partition())) {
                slowestWindow = Math.min(slowestWindow, window);
            }
        }
        moveTo(Math.min(slowestWindow, fastest));
        holding = fastest > firstOpenWindow;
        return firstOpenWindow;
    }

    /** Tells whether a partition should wait for the others, so that the cluster need not keep many windows open. */
    boolean isFarAhead(long time, Status cluster) {
        return windowReached(time, cluster) - cluster.futureWindows() > Math.max(slowestWindow, firstOpenWindow);
    }

    private long windowReached(long time, Status cluster) {
        return cluster.windowOf(Math.max(time, 0) - settings.grace().toMillis());
    }

    /** Tells whether a partition keeps the window open only because it has had no verdict since the last call. */
    private boolean isHeldUpByCluster(Sighting sighting, Status cluster) {
        return sighting.sending()
                && windowReached(sighting.time(), cluster) <= firstOpenWindow
                && !leftBehind.contains(sighting.partition())
                && lastSightings.contains(sighting);
    }

    private void moveTo(long window) {
        if (window > firstOpenWindow) {
            firstOpenWindow = window;
            held = Duration.ZERO;
            holding = false;
        }
    }

    private boolean isIdle(Sighting sighting, long nowMillis) {
        Rest rest = resting.remove(sighting.partition());
        if (!sighting.caughtUp()) {
            return false;
        }
        rest = rest != null && rest.offset() == sighting.offset() ? rest : new Rest(sighting.offset(), nowMillis);
        resting.put(sighting.partition(), rest);
        return nowMillis - rest.sinceMillis() >= settings.idleAfter().toMillis();
    }
}
