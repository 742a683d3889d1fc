package dev.windlass.kafka.source.feeds;

import dev.windlass.kafka.Futures;
import dev.windlass.kafka.source.brokers.SourceTopic;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Creates the dead-letter topic again if it is deleted. To a producer that looks like an outage. */
public final class LetterTopic {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final SourceTopic topics;
    private final ExecutorService background;
    private @Nullable Future<?> check;
    private long dueNanos = System.nanoTime();

    public LetterTopic(SourceTopic topics, ExecutorService background) {
        this.topics = topics;
        this.background = background;
    }

    /** Checks that the dead-letter topic exists while letters are overdue, or throws the failure of the last check. */
    public void tend(Collection<Feed> feeds) {
        Future<?> last = check;
        if (last != null && last.isDone()) {
            check = null;
            dueNanos = System.nanoTime() + INTERVAL.toNanos();
            var _ = Futures.resultOf(last);
        } else if (last == null
                && System.nanoTime() - dueNanos >= 0
                && feeds.stream().anyMatch(feed -> feed.lettersOverdue().compareTo(INTERVAL) > 0)) {
            check = background.submit(() -> {
                topics.provideForLetters();
                return null;
            });
        }
    }
}
