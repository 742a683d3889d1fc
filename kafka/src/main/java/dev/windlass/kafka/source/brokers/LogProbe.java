package dev.windlass.kafka.source.brokers;

import static java.util.stream.Collectors.toMap;

import dev.windlass.kafka.Clients;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.delivery.Commits;
import dev.windlass.kafka.source.log.LeaderLog;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.ReadProgress;
import dev.windlass.kafka.source.log.Rereading;
import dev.windlass.kafka.source.time.PartitionSighting;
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
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;

/** Asks a partition's leader about its log, through consumers that are in no group. */
public final class LogProbe implements AutoCloseable {
    /** How long a probe may wait. It is short, since the other partitions wait meanwhile. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Consumer<byte[], byte[]> consumer;
    private final Consumer<byte[], byte[]> reader;
    private final SourceTopic topics;
    private final Commits commits;

    /** An offset past the end of any log. It is new for each question, so that a late answer is not taken for the answer to the next. */
    private long farOffset = Long.MAX_VALUE;

    public LogProbe(SourceSettings settings, SourceTopic topics, Commits commits) {
        this.topics = topics;
        this.commits = commits;
        consumer = Clients.loneConsumer(settings.kafka(), "-probe", IsolationLevel.READ_UNCOMMITTED);
        reader = Clients.loneConsumer(settings.kafka(), "-first", IsolationLevel.READ_COMMITTED);
    }

    /**
     * Flags the partitions that seem to be read to their end, but whose leader has more records. A leader hides
     * from consumers any record that an in-sync follower lacks, for up to 45 s if that follower has failed. But it
     * tells where its own epoch ends, and that counts all records.
     */
    public synchronized List<PartitionSighting> withHiddenRecords(List<PartitionSighting> sightings) {
        Map<Integer, Position> seemingEnds = sightings.stream()
                .filter(sighting -> sighting.isCaughtUp() && sighting.read().hasEpoch())
                .collect(toMap(PartitionSighting::partition, PartitionSighting::read));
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
                endsOfEpochs(epochs, SourceTopic.END_OFFSET_PATIENCE)
                        .forEach((partition, end) -> seemingEnds.remove(partition.partition(), end));
            } catch (RetriableException _) {
                // A leader that does not answer may have hidden records, so its partition stays flagged.
            }
        }
        byLeader.values().forEach(asked -> asked.keySet().forEach(partition -> unknown.remove(partition.partition())));
        findLeaders(unknown);
        return sightings.stream()
                .map(sighting -> seemingEnds.containsKey(sighting.partition()) ? sighting.hidingRecords() : sighting)
                .toList();
    }

    /**
     * Makes the consumer find these partitions' leaders. It refreshes its metadata only while it has a request to make, so this
     * makes one.
     */
    private void findLeaders(Set<Integer> partitions) {
        try {
            var _ = consumer.beginningOffsets(
                    partitions.stream()
                            .map(number -> new TopicPartition(commits.topic(), number))
                            .toList(),
                    SourceTopic.END_OFFSET_PATIENCE);
        } catch (RetriableException _) {
            // Ignored: the next periodic check of the partitions tries again.
        }
    }

    /** Returns a reader of a partition, which is valid until the next call. The caller must not close it. */
    public Rereading recordsOf(TopicPartition partition) {
        return new Rereading(reader, partition);
    }

    /**
     * Finds the unread part of a partition, or nothing if its log does not go on from what has been read.
     *
     * @throws RetriableException if the leader of that epoch does not answer or has been replaced
     */
    public synchronized Optional<LeaderLog> survey(TopicPartition partition, ReadProgress read, int leaderEpoch)
            throws InterruptedException {
        topics.requireSameTopic(commits);
        consumer.assign(List.of(partition));
        long start = offsetIn(consumer.beginningOffsets(List.of(partition), PATIENCE), partition);
        Position end = leaderEpoch == Position.NO_EPOCH
                ? Position.at(offsetIn(consumer.endOffsets(List.of(partition), PATIENCE), partition))
                : endOfEpoch(partition, leaderEpoch);
        if (end.epoch() != leaderEpoch) {
            throw leaderChanged(partition);
        }
        Optional<LeaderLog> log;
        try {
            log = Optional.of(LeaderLog.survey(read, start, end, epoch -> endOfEpoch(partition, epoch)));
        } catch (LeaderLog.Gap _) {
            log = Optional.empty();
        }
        // Check that the leader and the topic are still the same, since answers from two different ones describe no
        // real log.
        if (topics.endOf(partition, PATIENCE).epoch() > leaderEpoch) {
            throw leaderChanged(partition);
        }
        topics.requireSameTopic(commits);
        return log;
    }

    private static long offsetIn(Map<TopicPartition, Long> offsets, TopicPartition partition) {
        return Objects.requireNonNull(offsets.get(partition));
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

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
        reader.close(CloseOptions.timeout(Duration.ZERO));
    }
}
