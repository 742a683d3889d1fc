package dev.windlass.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Asks a partition's leader about its log, through a consumer that is in no group and fetches nothing. */
final class LogProbe implements AutoCloseable {
    /** The other partitions wait meanwhile. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Consumer<byte[], byte[]> consumer;
    private final Topics topics;
    private final Commits commits;

    /** Past the end of any log, and new for each question, so that a late answer is not taken for that of the next. */
    private long farOffset = Long.MAX_VALUE;

    LogProbe(SourceSettings settings, Topics topics, Commits commits) {
        this.topics = topics;
        this.commits = commits;
        Map<String, Object> config = new HashMap<>(settings.kafka());
        config.keySet().removeIf(name -> name.startsWith("group."));
        config.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (_, id) -> id + "-probe");
        config.put(ConsumerConfig.GROUP_PROTOCOL_CONFIG, GroupProtocol.CLASSIC.name());
        config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /**
     * Finds the unread part of a partition.
     *
     * @param progress null if the group has never read the partition
     * @param seenEpoch the latest leader epoch that has been seen, apart from those in the progress
     * @throws RetriableException if that leader does not answer or has been replaced
     * @throws KafkaException with the way out, if an operator must choose where to go on
     */
    LeaderLog survey(TopicPartition partition, @Nullable Progress progress, int seenEpoch) throws InterruptedException {
        topics.requireSameTopic(commits);
        int leaderEpoch = progress == null ? seenEpoch : Math.max(seenEpoch, progress.latestEpoch());
        consumer.assign(List.of(partition));
        long start = offsetIn(consumer.beginningOffsets(List.of(partition), PATIENCE), partition);
        Position end = leaderEpoch == Position.NO_EPOCH
                ? Position.at(offsetIn(consumer.endOffsets(List.of(partition), PATIENCE), partition))
                : endOfEpoch(partition, leaderEpoch);
        if (end.epoch() != leaderEpoch) {
            throw leaderChanged(partition);
        }
        Progress read = progress == null ? Progress.upTo(Position.at(start)) : progress;
        try {
            LeaderLog log = LeaderLog.survey(read, start, end, epoch -> endOfEpoch(partition, epoch));
            requireSameLog(partition, leaderEpoch);
            return log;
        } catch (LeaderLog.Gap _) {
            requireSameLog(partition, leaderEpoch);
            throw new KafkaException(explainGap(partition, read.position().offset(), start, end.offset()));
        }
    }

    private static long offsetIn(Map<TopicPartition, Long> offsets, TopicPartition partition) {
        return Objects.requireNonNull(offsets.get(partition));
    }

    /** Answers from two leaders, or from two topics of one name, describe no log at all. */
    private void requireSameLog(TopicPartition partition, int leaderEpoch) throws InterruptedException {
        if (topics.endOf(partition, PATIENCE).epoch() > leaderEpoch) {
            throw leaderChanged(partition);
        }
        topics.requireSameTopic(commits);
    }

    /**
     * Sends Kafka's OffsetForLeaderEpoch request, for which its clients have no method. But a consumer sends it to check a
     * position that has an epoch, and throws the answer if the position lies past it.
     */
    private Position endOfEpoch(TopicPartition partition, int epoch) {
        long offset = farOffset--;
        consumer.seek(partition, new Position(offset, epoch).with(""));
        try {
            var _ = consumer.position(partition, PATIENCE);
        } catch (LogTruncationException answer) {
            OffsetAndMetadata end = answer.divergentOffsets().get(partition);
            if (end != null && answer.offsetOutOfRangePartitions().containsValue(offset)) {
                return Position.of(end);
            }
        }
        throw leaderChanged(partition);
    }

    private static RetriableException leaderChanged(TopicPartition partition) {
        return new LeaderNotAvailableException("The leader of " + partition + " is changing");
    }

    private String explainGap(TopicPartition partition, long offset, long start, long end) {
        String name = partition.topic() + "/" + partition.partition();
        String scope = partition.topic() + ":" + partition.partition();
        if (offset < start) {
            return "Kafka deleted offsets %d to %d of %s before they were delivered. To go on without them: %s"
                    .formatted(offset, start - 1, name, commits.resetCommand(scope, "--to-offset " + start));
        }
        return "The log of %s was read to offset %d, but has then changed, and now starts at %d and ends at %d. Its leader epochs do not show which records are new. To read them: %s"
                .formatted(
                        name, offset, start, end, commits.resetCommand(scope, "--to-datetime TIME_BEFORE_THE_CHANGE"));
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
}
