package dev.windlass.kafka.source.feeds;

import dev.windlass.kafka.Futures;
import dev.windlass.kafka.source.closing.Closer;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.takeover.Takeover;
import dev.windlass.kafka.source.time.LinkTimes;
import dev.windlass.kafka.source.time.PartitionSighting;
import dev.windlass.kafka.source.time.PartitionTime;
import dev.windlass.kafka.source.time.TimePreview;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead in partitions whose batches get no verdict, to break a deadlock. A window waits until later links
 * show that it is complete, and a full cluster takes those only once the window has closed. Reading their times
 * shows as much as delivering them.
 */
public final class Lookahead {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** The most partitions that are read ahead at once. Each has a consumer of its own. */
    private static final int MAX_TRIPS = 4;

    private static final int OFFSETS_PER_STEP = 20_000;

    /**
     * What reading ahead in a partition has found.
     *
     * @param end where the partition ended at {@code atMillis}, if the reading has come that far
     * @param coversKeptBack whether it has seen all the records that producers buffered during a broker's failure
     */
    private record Finding(TimePreview preview, @Nullable Position end, long atMillis, boolean coversKeptBack) {}

    private static final class Watch {
        long offset = -1;
        long dueNanos;

        @Nullable
        Future<Finding> trip;

        @Nullable
        Position end;

        long endSinceMillis;
        long tip = LinkTimes.UNKNOWN;
    }

    private final Takeover.Means means;
    private final Closer closer;
    private final ExecutorService background;
    private final Map<Feed, Watch> watches = new HashMap<>();

    public Lookahead(Takeover.Means means, ExecutorService background) {
        this.background = background;
        this.means = means;
        closer = means.closer();
    }

    /**
     * Applies the results of finished reads to their partitions, and starts to read ahead in those that keep a
     * window waiting.
     */
    public void tend(Collection<Feed> feeds) {
        watches.keySet().retainAll(Set.copyOf(feeds));
        long now = System.nanoTime();
        for (Feed feed : feeds) {
            Watch watch = watches.computeIfAbsent(feed, _ -> new Watch());
            Future<Finding> trip = watch.trip;
            boolean hasReturned = trip != null && trip.isDone();
            if (hasReturned || feed.pendingBatch().isEmpty() || feed.bookmark().offset() != watch.offset) {
                watch.offset = feed.bookmark().offset();
                watch.dueNanos = now + INTERVAL.toNanos();
            }
            if (trip != null && hasReturned) {
                watch.trip = null;
                take(trip, feed, watch);
            }
        }
        long underWay =
                watches.values().stream().filter(watch -> watch.trip != null).count();
        watches.entrySet().stream()
                .filter(entry -> entry.getValue().trip == null && now - entry.getValue().dueNanos >= 0)
                .filter(entry -> closer.isAwaited(entry.getKey()))
                .sorted(Comparator.comparingLong(entry -> entry.getValue().dueNanos - now))
                .limit(MAX_TRIPS - underWay)
                .forEach(entry -> entry.getValue().trip = start(entry.getKey()));
    }

    private @Nullable Future<Finding> start(Feed feed) {
        PartitionTime.View partitionTime = closer.watermark().viewOf(feed.partition());
        Position end = partitionTime.end();
        if (end == null || end.epoch() != feed.leaderEpoch()) {
            return null;
        }
        TimePreview preview = new TimePreview(
                means.shownTimesAt(partitionTime.seenAt()),
                feed.firmTime(),
                means.settings().grace().toMillis());
        long from = feed.bookmark().offset();
        long atMillis = partitionTime.seenAt();
        long keptBackUntil = partitionTime.keptBackUntil();
        return background.submit(() -> {
            long until = look(feed.topicPartition(), from, keptBackUntil, end, preview);
            return new Finding(
                    preview, until == end.offset() ? end : null, atMillis, keptBackUntil > 0 && until >= keptBackUntil);
        });
    }

    /** Reads ahead in a partition, and returns the offset reached. An open transaction stops it before the end. */
    private long look(TopicPartition partition, long from, long atLeastUntil, Position end, TimePreview preview)
            throws InterruptedException {
        try (Rereading log = new Rereading(means.settings(), partition)) {
            long until = Math.min(end.offset(), log.logEnd());
            long next = from;
            while (next < until && (next < atLeastUntil || !preview.isComplete())) {
                long stepEnd = Math.min(until, next + OFFSETS_PER_STEP);
                log.read(next, stepEnd, records -> {
                    if (records.stream()
                            .anyMatch(record -> Position.after(record).epoch() > end.epoch())) {
                        throw new LeaderNotAvailableException("The log of " + partition + " is changing");
                    }
                    preview.add(records);
                });
                next = stepEnd;
            }
            return next;
        }
    }

    /**
     * Applies what reading ahead has found to the partition's time, by the same rules that {@link PartitionTime}
     * has for delivered links.
     */
    private void take(Future<Finding> trip, Feed feed, Watch watch) {
        if (trip.state() != Future.State.SUCCESS) {
            if (trip.exceptionNow() instanceof RetriableException) {
                return;
            }
            throw Futures.failureOf(trip);
        }
        Finding found = trip.resultNow();
        if (found.coversKeptBack()) {
            feed.noteCleared(found.preview().latestSafeTime());
        }
        LinkTimes times = found.preview().times();
        long reached = times.firm();
        Position end = found.end();
        if (end != null) {
            reached = Math.max(reached, Math.min(watch.tip, times.tip()));
            watch.tip = times.tip();
            if (!end.equals(watch.end)) {
                watch.end = end;
                watch.endSinceMillis = found.atMillis();
            } else if (found.atMillis() - watch.endSinceMillis
                            >= means.settings().idleAfter().toMillis()
                    && hidesNothing(feed, end)) {
                reached = Math.max(
                        reached,
                        closer.isLive()
                                ? found.atMillis()
                                        - means.settings().idleBeyondGrace().toMillis()
                                : closer.watermark().fastestTime());
            }
        }
        feed.noteReached(
                found.preview().limit(Math.min(reached, found.atMillis())),
                found.preview().leap());
    }

    private boolean hidesNothing(Feed feed, Position end) {
        return means.probe()
                .withHiddenRecords(
                        List.of(new PartitionSighting(feed.partition(), end, LinkTimes.NONE, end, false, false)))
                .getFirst()
                .isCaughtUp();
    }
}
