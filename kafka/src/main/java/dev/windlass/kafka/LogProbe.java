package dev.windlass.kafka;

import static java.util.stream.Collectors.toMap;

import dev.windlass.kafka.Judged.Range;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** Asks a partition's leader about its log, through consumers that are in no group. */
final class LogProbe implements AutoCloseable {
    /** The other partitions wait meanwhile. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Consumer<byte[], byte[]> consumer;
    private final Consumer<byte[], byte[]> reader;
    private final Topics topics;
    private final Commits commits;

    /** Past the end of any log, and new for each question, so that a late answer is not taken for that of the next. */
    private long farOffset = Long.MAX_VALUE;

    LogProbe(SourceSettings settings, Topics topics, Commits commits) {
        this.topics = topics;
        this.commits = commits;
        consumer = loneConsumer(settings, "-probe", IsolationLevel.READ_UNCOMMITTED);
        reader = loneConsumer(settings, "-first", IsolationLevel.READ_COMMITTED);
    }

    /** Returns a consumer that is in no group. The suffix goes after any client id in the settings. */
    static Consumer<byte[], byte[]> loneConsumer(SourceSettings settings, String idSuffix, IsolationLevel isolation) {
        Map<String, Object> config = new HashMap<>(settings.kafka());
        config.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, Topics.METADATA_AGE_MILLIS);
        // A fetch that waits at the log's end holds up the next question.
        config.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
        config.keySet().removeIf(name -> name.startsWith("group."));
        config.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (_, id) -> id + idSuffix);
        config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation.toString());
        config.put(ConsumerConfig.GROUP_PROTOCOL_CONFIG, GroupProtocol.CLASSIC.name());
        config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        return Clients.consumer(settings, config);
    }

    /**
     * Marks the partitions that only seem to have nothing more. A leader shows consumers no record that a follower in sync
     * lacks, for up to 45 s if that follower has failed. But it tells where its own epoch ends, and that counts all records.
     */
    List<Sighting> withHiddenRecords(List<Sighting> sightings) {
        Map<Integer, Position> seemingEnds = sightings.stream()
                .filter(sighting -> sighting.isCaughtUp() && sighting.read().hasEpoch())
                .collect(toMap(Sighting::partition, Sighting::read));
        Set<Integer> unknown = new HashSet<>(seemingEnds.keySet());
        Map<Node, Map<TopicPartition, Integer>> byLeader = new HashMap<>();
        for (PartitionInfo info : consumer.partitionsFor(commits.topic(), PATIENCE)) {
            Position end = seemingEnds.get(info.partition());
            if (end != null && info.leader() != null) {
                byLeader.computeIfAbsent(info.leader(), _ -> new HashMap<>())
                        .put(new TopicPartition(info.topic(), info.partition()), end.epoch());
            }
        }
        for (Map<TopicPartition, Integer> epochs : byLeader.values()) {
            try {
                endsOfEpochs(epochs, Topics.END_OFFSET_PATIENCE)
                        .forEach((partition, end) -> seemingEnds.remove(partition.partition(), end));
            } catch (RetriableException _) {
                // A leader that does not answer may have anything.
            }
        }
        byLeader.values().forEach(asked -> asked.keySet().forEach(partition -> unknown.remove(partition.partition())));
        findLeaders(unknown);
        return sightings.stream()
                .map(sighting -> seemingEnds.containsKey(sighting.partition()) ? sighting.hidingRecords() : sighting)
                .toList();
    }

    /** A consumer renews what it knows of a topic only while it has a question to ask. */
    private void findLeaders(Set<Integer> partitions) {
        try {
            var _ = consumer.beginningOffsets(
                    partitions.stream()
                            .map(number -> new TopicPartition(commits.topic(), number))
                            .toList(),
                    Topics.END_OFFSET_PATIENCE);
        } catch (RetriableException _) {
            // The next look tries again.
        }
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

    /** Stops the source if the epoch in which it would go on has other records than those that it has read. */
    void requireSameRecords(TopicPartition partition, Judged judged, LeaderLog log) throws InterruptedException {
        Position unread = log.firstUnread();
        Optional<Range> last = judged.read().reversed().stream()
                .filter(range -> range.epoch() == unread.epoch() && range.from() < unread.offset())
                .findFirst();
        if (last.isPresent()
                && Likeness.of(
                                last.get(),
                                new Rereading(reader, partition),
                                log.epochEnds().getLast())
                        == Likeness.REPLACED) {
            throw new KafkaException(
                    "Offsets %d to %d of %s hold other records than those that were read there, so Kafka has been restored from a backup. To read the new records: %s"
                            .formatted(
                                    last.get().from(),
                                    unread.offset() - 1,
                                    partition,
                                    commits.resetCommand(partition, "--to-datetime TIME_BEFORE_THE_BACKUP")));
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

    private Position endOfEpoch(TopicPartition partition, int epoch) {
        Position end = endsOfEpochs(Map.of(partition, epoch), PATIENCE).get(partition);
        if (end == null) {
            throw leaderChanged(partition);
        }
        return end;
    }

    /**
     * Sends Kafka's OffsetForLeaderEpoch request, for which its clients have no method. But a consumer sends it to check a
     * position that has an epoch, and throws the answer if the position lies past it. Only one leader's answer is returned.
     */
    private Map<TopicPartition, Position> endsOfEpochs(Map<TopicPartition, Integer> epochs, Duration patience) {
        long offset = farOffset--;
        consumer.assign(epochs.keySet());
        epochs.forEach((partition, epoch) -> consumer.seek(partition, new Position(offset, epoch).with("")));
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        while (true) {
            try {
                Duration left = Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
                var _ = consumer.position(epochs.keySet().iterator().next(), left);
                return Map.of();
            } catch (LogTruncationException answer) {
                if (answer.offsetOutOfRangePartitions().containsValue(offset)) {
                    return answer.divergentOffsets().entrySet().stream()
                            .collect(toMap(Map.Entry::getKey, end -> Position.of(end.getValue())));
                }
            }
        }
    }

    private static RetriableException leaderChanged(TopicPartition partition) {
        return new LeaderNotAvailableException("The leader of " + partition + " is changing");
    }

    private String explainGap(TopicPartition partition, long offset, long start, long end) {
        String name = partition.topic() + "/" + partition.partition();
        if (offset < start) {
            return "Kafka deleted offsets %d to %d of %s before they were delivered. To go on without them: %s"
                    .formatted(offset, start - 1, name, commits.resetCommand(partition, "--to-offset " + start));
        }
        return "The log of %s was read to offset %d, but has then changed, and now starts at %d and ends at %d. Its leader epochs do not show which records are new. To read them: %s"
                .formatted(
                        name,
                        offset,
                        start,
                        end,
                        commits.resetCommand(partition, "--to-datetime TIME_BEFORE_THE_CHANGE"));
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
        reader.close(CloseOptions.timeout(Duration.ZERO));
    }
}
