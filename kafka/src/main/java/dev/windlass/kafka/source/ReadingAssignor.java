package dev.windlass.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.kafka.source.parsing.RecordParser;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps sources that read a topic in different ways (see {@link RecordParser#reading}) out of one consumer group, where each would
 * miss the other's partitions. It wraps a configured assignor, and adds to each member's data how that member reads, and since when.
 * The members with the oldest way of reading stay.
 */
public sealed class ReadingAssignor implements ConsumerPartitionAssignor, Configurable {
    private static final Logger LOG = LoggerFactory.getLogger(ReadingAssignor.class);
    private static final String STRATEGY = ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG;
    private static final String READING = "windlass.reading";
    private static final String ASSIGNOR = "windlass.assignor";

    /** A marker that ends each member's subscription data. Data that is only this marker means a refusal. */
    private static final long SIGN = 0x77696e646c617373L;

    private static final int ADDED_BYTES = 3 * Long.BYTES;

    private record Member(long reading, long sinceMillis) {}

    // Kafka creates each assignor in its list from a class name, and gives all the same settings. So each position in
    // the list needs its own subclass.
    public static final class Second extends ReadingAssignor {}

    public static final class Third extends ReadingAssignor {}

    public static final class Fourth extends ReadingAssignor {}

    private static final List<Class<?>> WRAPPERS =
            List.of(ReadingAssignor.class, Second.class, Third.class, Fourth.class);

    private ConsumerPartitionAssignor assignor = new RangeAssignor();
    private Member self = new Member(0, 0);
    private String group = "";

    /** Adds this assignor to a consumer's settings, wrapped around the configured ones. */
    static void install(Map<String, Object> config, String reading) {
        config.put(READING, UUID.nameUUIDFromBytes(reading.getBytes(UTF_8)).getMostSignificantBits());
        List<?> chosen = namesIn(config.getOrDefault(STRATEGY, ""));
        if (chosen.size() > WRAPPERS.size()) {
            throw new KafkaException(STRATEGY + " may list at most " + WRAPPERS.size() + " assignors");
        }
        config.put(ASSIGNOR, chosen);
        config.put(
                STRATEGY,
                WRAPPERS.stream()
                        .limit(Math.max(1, chosen.size()))
                        .map(Class::getName)
                        .toList());
        // Turn static membership off. Kafka gives a returning static member its last assignment without asking any
        // assignor, which would skip the check.
        if (config.remove(ConsumerConfig.GROUP_INSTANCE_ID_CONFIG) != null) {
            LOG.warn(
                    "The source ignores group.instance.id, since Kafka would let it rejoin without a check of its fields");
        }
    }

    private static List<?> namesIn(Object setting) {
        return (List<?>) ConfigDef.parseType(STRATEGY, setting, ConfigDef.Type.LIST);
    }

    @Override
    public void configure(Map<String, ?> config) {
        self = new Member(Long.parseLong(String.valueOf(config.get(READING))), System.currentTimeMillis());
        group = String.valueOf(config.get(ConsumerConfig.GROUP_ID_CONFIG));
        List<?> names = namesIn(Objects.requireNonNull(config.get(ASSIGNOR)));
        if (!names.isEmpty()) {
            assignor = ConsumerPartitionAssignor.getAssignorInstances(
                            List.of(names.get(WRAPPERS.indexOf(getClass())).toString()), Map.copyOf(config))
                    .getFirst();
        }
    }

    @Override
    public String name() {
        return assignor.name();
    }

    @Override
    public ByteBuffer subscriptionUserData(Set<String> topics) {
        ByteBuffer own = Objects.requireNonNullElse(assignor.subscriptionUserData(topics), ByteBuffer.allocate(0));
        return ByteBuffer.allocate(own.remaining() + ADDED_BYTES)
                .put(own)
                .putLong(self.reading())
                .putLong(self.sinceMillis())
                .putLong(SIGN)
                .flip();
    }

    @Override
    public GroupAssignment assign(Cluster metadata, GroupSubscription subscriptions) {
        Map<String, Subscription> admitted = new HashMap<>(subscriptions.groupSubscription());
        List<Map.Entry<String, Member>> byAge = admitted.entrySet().stream()
                .flatMap(entry -> memberOf(entry.getValue()).map(member -> Map.entry(entry.getKey(), member)).stream())
                .sorted(Comparator.comparingLong(entry -> entry.getValue().sinceMillis()))
                .toList();
        Map<List<String>, Long> readings = new HashMap<>();
        Map<String, Assignment> assignments = new HashMap<>();
        for (Map.Entry<String, Member> entry : byAge) {
            long reading = entry.getValue().reading();
            List<String> topics =
                    Objects.requireNonNull(admitted.get(entry.getKey())).topics();
            if (readings.computeIfAbsent(topics, _ -> reading) != reading) {
                admitted.remove(entry.getKey());
                assignments.put(entry.getKey(), new Assignment(List.of(), refusal()));
            }
        }
        assignments.putAll(
                assignor.assign(metadata, new GroupSubscription(admitted)).groupAssignment());
        return new GroupAssignment(assignments);
    }

    /** Returns how a member reads the topic, or nothing if it is another program or a source of an earlier release. */
    private static Optional<Member> memberOf(Subscription subscription) {
        return Optional.ofNullable(subscription.userData())
                .filter(data -> data.remaining() >= ADDED_BYTES && data.getLong(data.limit() - Long.BYTES) == SIGN)
                .map(data -> data.slice(data.limit() - ADDED_BYTES, ADDED_BYTES))
                .map(added -> new Member(added.getLong(), added.getLong()));
    }

    private static ByteBuffer refusal() {
        return ByteBuffer.allocate(Long.BYTES).putLong(0, SIGN);
    }

    @Override
    public void onAssignment(Assignment assignment, ConsumerGroupMetadata metadata) {
        if (refusal().equals(assignment.userData())) {
            throw new KafkaException("Another source of group '" + group
                    + "' reads other fields or another tag from this topic, or has other prefixes or another unit of time, so each would miss the other's records."
                    + " Give this one a --group of its own, or stop the others first");
        }
        assignor.onAssignment(assignment, metadata);
    }

    @Override
    public List<RebalanceProtocol> supportedProtocols() {
        return assignor.supportedProtocols();
    }
}
