package dev.windlass.kafka;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Has the {@link Sequel} of each {@link Leap} read in the background. */
final class LeapChecks implements AutoCloseable {
    /** Each has a consumer of its own. */
    private static final int MAX_CHECKS = 4;

    private final SourceSettings settings;
    private final RecordParser parser;
    private final Closer closer;
    private final Consumer<RuntimeException> onFailure;
    private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<Feed, Future<Map<Long, Long>>> underWay = new HashMap<>();

    /** A check that has failed is made again, unless {@code onFailure} throws. */
    LeapChecks(SourceSettings settings, RecordParser parser, Closer closer, Consumer<RuntimeException> onFailure) {
        this.onFailure = onFailure;
        this.settings = settings;
        this.parser = parser;
        this.closer = closer;
    }

    void tend(Collection<Feed> feeds) {
        Map.copyOf(underWay).forEach((feed, check) -> {
            if (check.isDone()) {
                underWay.remove(feed);
                take(check, feed);
            }
        });
        feeds.stream()
                .filter(feed -> feed.firmTime().needsCheck())
                // Partitions that cannot be read must not keep the others from their turns.
                .sorted(Comparator.comparingInt((Feed feed) -> feed.firmTime().failedChecks())
                        .thenComparingLong(feed -> closer.timeHeldBy(feed.partition())))
                .limit(MAX_CHECKS - underWay.size())
                .forEach(feed -> underWay.put(feed, start(feed)));
    }

    private Future<Map<Long, Long>> start(Feed feed) {
        Sequel sequel = new Sequel(
                feed.firmTime(),
                feed.bookmark().offset(),
                new ShownTimes(parser, closer.openFrom(), closer.clock().millis()),
                closer.cluster(),
                settings.grace().toMillis());
        return background.submit(() -> {
            try (Rereading log = new Rereading(settings, feed.topicPartition())) {
                return sequel.read(log);
            }
        });
    }

    private void take(Future<Map<Long, Long>> check, Feed feed) {
        if (check.state() == Future.State.SUCCESS) {
            feed.noteChecked(check.resultNow());
        } else {
            feed.firmTime().abandonCheck();
            onFailure.accept(Futures.failureOf(check));
        }
    }

    @Override
    public void close() {
        background.shutdownNow();
    }
}
