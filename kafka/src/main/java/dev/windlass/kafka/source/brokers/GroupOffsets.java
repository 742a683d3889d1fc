package dev.windlass.kafka.source.brokers;

import static java.util.stream.Collectors.toMap;

import dev.windlass.kafka.Clients;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.source.delivery.Commits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The group's offsets in the whole topic, as one sees them from outside the group. For any thread. */
public record GroupOffsets(SourceTopic topics, SourceSettings settings) {
    private static final Logger LOG = LoggerFactory.getLogger(GroupOffsets.class);

    /** The time allowed for each call that measures lag. Three calls in a row must fit in the 10 s that Prometheus gives a scrape. */
    private static final Duration LAG_PATIENCE = Duration.ofSeconds(2);

    /**
     * Gives a new group its first offsets, for all partitions at once. If each partition got its own when first read, one
     * that is added later would lose its first records.
     *
     * @param hasBegun whether the cluster knows the group, whose offsets have then been lost
     * @return the offsets that could not be committed, for whoever finds a partition without any
     */
    public Map<TopicPartition, Long> start(Commits commits, BooleanSupplier hasBegun) throws InterruptedException {
        if (settings.start() instanceof OffsetSpec.EarliestSpec) {
            return Map.of();
        }
        try {
            if (!committed(Clients.ANSWER_PATIENCE).isEmpty()) {
                LOG.info("Group '{}' has offsets, and goes on from those", settings.group());
                return Map.of();
            }
            if (hasBegun.getAsBoolean()) {
                return Map.of();
            }
            Set<TopicPartition> partitions = partitions(Clients.ANSWER_PATIENCE);
            // A partition with no record from that time on starts at its end, which must have been read first.
            Map<TopicPartition, Long> offsets = offsets(partitions, OffsetSpec.latest());
            offsets.putAll(offsets(partitions, settings.start()));
            Map<TopicPartition, OffsetAndMetadata> first = new HashMap<>();
            Map<Integer, Long> byNumber = new TreeMap<>();
            offsets.forEach((partition, offset) -> {
                first.put(partition, commits.write(Commits.Commit.at(offset)));
                byNumber.put(partition.partition(), offset);
            });
            boolean isCommitted = commitUnlessInUse(first);
            LOG.warn(
                    "Group '{}' had no offsets. It reads none before these, by partition: {}",
                    settings.group(),
                    byNumber);
            return isCommitted ? Map.of() : offsets;
        } catch (ExecutionException e) {
            throw topics.failure("set the first offsets of group '" + settings.group() + "'", e);
        }
    }

    /**
     * Sets the group's offsets, and returns false if Kafka refuses because the group has members: a source that has just started it,
     * or a source of another topic.
     */
    private boolean commitUnlessInUse(Map<TopicPartition, OffsetAndMetadata> offsets)
            throws InterruptedException, ExecutionException {
        try {
            topics.admin()
                    .alterConsumerGroupOffsets(settings.group(), offsets)
                    .all()
                    .get();
            return true;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownMemberIdException) {
                return false;
            }
            throw e;
        }
    }

    /** Returns the lag of each partition for which Kafka answers promptly. */
    public List<PartitionLag> lags() {
        List<PartitionLag> lags = new ArrayList<>();
        try {
            Map<TopicPartition, OffsetAndMetadata> committed = committed(LAG_PATIENCE);
            for (var end : topics.ends(partitions(LAG_PATIENCE), LAG_PATIENCE).entrySet()) {
                TopicPartition partition = end.getKey();
                SourceTopic.reachable(end.getValue())
                        .ifPresent(place -> lags.add(new PartitionLag(
                                partition.partition(),
                                committed
                                        .getOrDefault(partition, new OffsetAndMetadata(0))
                                        .offset(),
                                place.offset())));
            }
        } catch (ExecutionException | KafkaException _) {
            // Ignored: the source meets the same failure, and reports it.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return lags;
    }

    Map<TopicPartition, OffsetAndMetadata> committed(Duration patience)
            throws InterruptedException, ExecutionException {
        var options = new ListConsumerGroupOffsetsOptions().timeoutMs((int) patience.toMillis());
        return topics
                .admin()
                .listConsumerGroupOffsets(settings.group(), options)
                .partitionsToOffsetAndMetadata()
                .get()
                .entrySet()
                .stream()
                .filter(commit -> commit.getKey().topic().equals(settings.topic()) && commit.getValue() != null)
                .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private Set<TopicPartition> partitions(Duration patience) throws InterruptedException, ExecutionException {
        var described = topics.describe(settings.topic(), patience);
        return described.map(topic -> topics.namesOf(topic.partitions())).orElse(Set.of());
    }

    /**
     * Returns the partitions' offsets at a place, such as the start or the end. The end is taken to be before any
     * open transaction, so that none is read in part.
     */
    private Map<TopicPartition, Long> offsets(Set<TopicPartition> partitions, OffsetSpec place)
            throws InterruptedException, ExecutionException {
        var places = partitions.stream().collect(toMap(partition -> partition, _ -> place));
        return topics
                .admin()
                .listOffsets(places, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .all()
                .get()
                .entrySet()
                .stream()
                .filter(found -> found.getValue().offset() >= 0)
                .collect(toMap(Map.Entry::getKey, found -> found.getValue().offset(), Math::max, HashMap::new));
    }
}
