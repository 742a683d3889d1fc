package dev.windlass.kafka.source.brokers;

import static dev.windlass.kafka.source.brokers.SourceTopic.END_OFFSET_PATIENCE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Notices failures that hold up a topic's transactional producers although its own partitions are healthy. Any broker may coordinate
 * their transactions, and a source cannot tell which. So once the topic has had a transaction, the failure of any broker counts. Kafka
 * itself takes seconds to notice a crash, so each broker is asked directly, by a call that needs no permission.
 */
final class TransactionCoordinators {
    private static final String LOG_OF_TRANSACTIONS = "__transaction_state";
    private static final int PATIENCE_MILLIS = (int) END_OFFSET_PATIENCE.toMillis();

    /** How often the topic's producers are listed, until one has used a transaction. */
    private static final Duration LISTING_INTERVAL = Duration.ofSeconds(2);

    /** A broker that Kafka still lists after being silent for this long has not failed. Only this source cannot reach it. */
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(1);

    /** The answers that are awaited in one look at the partitions. */
    interface Check {
        boolean findsFailure() throws InterruptedException;
    }

    private final SourceTopic topics;
    private final Map<Integer, Long> answeredAtNanos = new ConcurrentHashMap<>();
    private volatile boolean hasTransactions;
    private long listingDueNanos = System.nanoTime();
    private Set<Integer> brokers = Set.of();

    /** Whether the log of transactions is known to take writes. It is looked at only after the brokers have changed. */
    private boolean isLogWritable;

    TransactionCoordinators(SourceTopic topics) {
        this.topics = topics;
    }

    /** Sends its questions at once, so that waiting for a silent broker overlaps with the look's other calls. */
    Check check(Set<TopicPartition> partitions) {
        if (!hasTransactions) {
            listProducersIfDue(partitions);
            return () -> false;
        }
        List<Future<?>> awaited = new ArrayList<>();
        for (int broker : brokers) {
            // One that has never answered may have crashed just before this source started.
            long answeredAt = answeredAtNanos.computeIfAbsent(broker, _ -> System.nanoTime());
            Future<?> answer = ask(broker);
            if (System.nanoTime() - answeredAt < LONGEST_SILENCE.toNanos()) {
                awaited.add(answer);
            }
        }
        Future<Collection<Node>> listed = topics.admin()
                .describeCluster(new DescribeClusterOptions().timeoutMs(PATIENCE_MILLIS))
                .nodes();
        return () -> {
            boolean hasFailed = hasLostBroker(listed);
            for (Future<?> answer : awaited) {
                hasFailed |= !isAnswered(answer);
            }
            isLogWritable = !hasFailed && (isLogWritable || takesTransactions());
            return !isLogWritable;
        };
    }

    private void listProducersIfDue(Set<TopicPartition> partitions) {
        if (partitions.isEmpty() || System.nanoTime() - listingDueNanos < 0) {
            return;
        }
        listingDueNanos = System.nanoTime() + LISTING_INTERVAL.toNanos();
        var listing =
                topics.admin().describeProducers(partitions, new DescribeProducersOptions().timeoutMs(PATIENCE_MILLIS));
        for (TopicPartition partition : partitions) {
            var _ = listing.partitionResult(partition).whenComplete((state, failure) -> {
                // Brokers that refuse to tell may have transactions too.
                if (failure == null
                        ? state.activeProducers().stream().anyMatch(TransactionCoordinators::isTransactional)
                        : !(failure instanceof RetriableException)) {
                    hasTransactions = true;
                }
            });
        }
    }

    private static boolean isTransactional(ProducerState producer) {
        return producer.coordinatorEpoch().isPresent()
                || producer.currentTransactionStartOffset().isPresent();
    }

    private Future<?> ask(int broker) {
        KafkaFuture<?> answer = topics.admin()
                .describeFeatures(new DescribeFeaturesOptions().nodeId(broker).timeoutMs(PATIENCE_MILLIS))
                .featureMetadata();
        var _ = answer.whenComplete((_, failure) -> {
            if (!(failure instanceof RetriableException)) {
                answeredAtNanos.put(broker, System.nanoTime());
            }
        });
        return answer;
    }

    /** Tells whether a broker has left Kafka's list since the last look, as it does when it is stopped. */
    private boolean hasLostBroker(Future<Collection<Node>> listed) throws InterruptedException {
        Set<Integer> now = new HashSet<>();
        try {
            listed.get().forEach(node -> now.add(node.id()));
        } catch (ExecutionException e) {
            return e.getCause() instanceof RetriableException;
        }
        boolean hasLost = !now.containsAll(brokers);
        brokers = now;
        return hasLost;
    }

    private static boolean isAnswered(Future<?> answer) throws InterruptedException {
        try {
            answer.get();
            return true;
        } catch (ExecutionException e) {
            return !(e.getCause() instanceof RetriableException);
        }
    }

    /** Tells whether all of the log of transactions has enough replicas in sync. A source without the right to see it assumes so. */
    private boolean takesTransactions() throws InterruptedException {
        List<TopicPartitionInfo> degraded;
        try {
            degraded = topics.describe(LOG_OF_TRANSACTIONS, END_OFFSET_PATIENCE).stream()
                    .map(TopicDescription::partitions)
                    .flatMap(List::stream)
                    .filter(info -> info.leader() == null
                            || info.isr().size() < info.replicas().size())
                    .toList();
        } catch (ExecutionException e) {
            return !(e.getCause() instanceof RetriableException);
        }
        if (degraded.isEmpty()) {
            return true;
        }
        int least = topics.minInSyncOf(LOG_OF_TRANSACTIONS, END_OFFSET_PATIENCE).orElse(SourceTopic.USUAL_MIN_IN_SYNC);
        return degraded.stream()
                .allMatch(info -> info.leader() != null && info.isr().size() >= least);
    }
}
