package dev.windlass.kafka.source.feeds;

import static java.util.stream.Collectors.toMap;

import dev.windlass.kafka.Futures;
import dev.windlass.kafka.source.delivery.Commits.Commit;
import dev.windlass.kafka.source.takeover.Takeover;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Commits the group's offsets while reading goes on. A consumer follows a topic's name, and would read a new topic
 * from the old one's offsets. So the topic's id is checked before each commit, and between the fetch of a record
 * and its batch.
 */
public final class Committer {
    /** The most partitions in one commit. A broker must fit all of a commit into one message, and each partition takes up to 300 bytes. */
    private static final int PARTITIONS_PER_COMMIT = 64;

    private final Takeover.Means means;

    /**
     * The running check of the topic's id, if any. Its result is how far each partition had been fetched when it
     * began.
     */
    private @Nullable Future<Map<Feed, Long>> check;

    private int unanswered;
    private @Nullable Exception failure;

    Committer(Takeover.Means means) {
        this.means = means;
    }

    boolean isBusy() {
        return check != null || unanswered > 0;
    }

    /**
     * Takes the next step of committing without waiting, or throws the failure of the last step. Kafka's answers arrive during the
     * consumer's polls.
     */
    public void tend(Collection<Feed> feeds, ExecutorService background) {
        Exception refusal = failure;
        failure = null;
        if (refusal != null) {
            throw Futures.unchecked(refusal);
        }
        Future<Map<Feed, Long>> ended = check;
        if (ended != null && ended.isDone()) {
            check = null;
            Futures.resultOf(ended).forEach(Feed::noteSameTopic);
            if (unanswered == 0) {
                changes(feeds).forEach(this::start);
            }
        }
        if (check == null
                && feeds.stream()
                        .anyMatch(feed -> feed.awaitsTopicCheck()
                                || (unanswered == 0 && feed.newCommit().isPresent()))) {
            Map<Feed, Long> fetched = feeds.stream().collect(toMap(feed -> feed, Feed::nextOffset));
            check = background.submit(() -> {
                means.topics().requireSameTopic(means.commits());
                return fetched;
            });
        }
    }

    /**
     * Commits all changed offsets, and waits until Kafka has them. Kafka refuses if this member has lost the
     * partitions.
     */
    public void commitNow(Collection<Feed> feeds) throws InterruptedException {
        for (var part : changes(feeds)) {
            means.topics().requireSameTopic(means.commits());
            means.consumer().commitSync(offsetsOf(part));
            part.forEach(Feed::noteCommitted);
        }
    }

    private void start(Map<Feed, Commit> part) {
        means.consumer().commitAsync(offsetsOf(part), (_, refusal) -> {
            unanswered--;
            if (refusal == null) {
                part.forEach(Feed::noteCommitted);
            } else {
                failure = refusal;
            }
        });
        unanswered++;
    }

    private static List<Map<Feed, Commit>> changes(Collection<Feed> feeds) {
        return feeds.stream()
                .flatMap(feed -> feed.newCommit().map(commit -> Map.entry(feed, commit)).stream())
                .gather(Gatherers.windowFixed(PARTITIONS_PER_COMMIT))
                .map(part -> part.stream().collect(toMap(Map.Entry::getKey, Map.Entry::getValue)))
                .toList();
    }

    private Map<TopicPartition, OffsetAndMetadata> offsetsOf(Map<Feed, Commit> part) {
        return part.entrySet().stream()
                .collect(toMap(
                        change -> change.getKey().topicPartition(),
                        change -> means.commits().write(change.getValue())));
    }
}
