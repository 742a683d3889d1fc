package dev.windlass.kafka.source.feeds;

import dev.windlass.kafka.Futures;
import dev.windlass.kafka.source.closing.Closer;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.takeover.Takeover;
import dev.windlass.kafka.source.time.Leap;
import dev.windlass.kafka.source.time.RecordsAfterLeap;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Starts background reads of the {@link RecordsAfterLeap} for each {@link Leap}, a sudden jump ahead in a partition's times. */
public final class LeapChecks {
    /** The most checks at once. Each has a consumer of its own. */
    private static final int MAX_CHECKS = 4;

    private final Takeover.Means means;
    private final Closer closer;
    private final ExecutorService background;
    private final Map<Feed, Future<RecordsAfterLeap.Findings>> underWay = new HashMap<>();

    public LeapChecks(Takeover.Means means, ExecutorService background) {
        this.background = background;
        this.means = means;
        closer = means.closer();
    }

    /** Collects finished checks and starts new ones. A check that has failed is made again, unless {@code onFailure} throws. */
    public void tend(Collection<Feed> feeds, Consumer<RuntimeException> onFailure) {
        Map.copyOf(underWay).forEach((feed, check) -> {
            if (check.state() == Future.State.SUCCESS) {
                underWay.remove(feed);
                feed.noteChecked(check.resultNow());
            } else if (check.state() == Future.State.FAILED) {
                underWay.remove(feed);
                feed.firmTime().abandonCheck();
                onFailure.accept(Futures.failureOf(check));
            }
        });
        feeds.stream()
                .filter(feed -> feed.firmTime().needsCheck())
                // Start with the partitions that have failed least, so that unreadable ones cannot keep the others from
                // being checked.
                .sorted(Comparator.comparingInt((Feed feed) -> feed.firmTime().failedChecks())
                        .thenComparingLong(feed -> closer.watermark().timeHeldBy(feed.partition())))
                .limit(MAX_CHECKS - underWay.size())
                .forEach(feed -> underWay.put(feed, start(feed)));
    }

    private Future<RecordsAfterLeap.Findings> start(Feed feed) {
        RecordsAfterLeap afterLeap = new RecordsAfterLeap(
                feed.firmTime(),
                feed.bookmark().offset(),
                means.shownTimesAt(closer.clock().millis()),
                closer.cluster(),
                closer.clusterGrace(),
                means.settings());
        return background.submit(() -> {
            try (Rereading log = new Rereading(means.settings(), feed.topicPartition())) {
                return afterLeap.read(log);
            }
        });
    }
}
