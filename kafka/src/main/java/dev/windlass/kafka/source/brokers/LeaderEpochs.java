package dev.windlass.kafka.source.brokers;

import dev.windlass.kafka.Clients;
import dev.windlass.kafka.source.log.Position;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.common.TopicPartition;

/**
 * Polls partitions' leaders for their epochs, without blocking. In a partition with no new records, that is the
 * only sign of a change of leader.
 */
public final class LeaderEpochs {
    private static final Duration INTERVAL = Duration.ofMillis(200);

    private final SourceTopic topics;
    private final Map<TopicPartition, Future<Position>> asked = new HashMap<>();
    private final Set<TopicPartition> silent = new HashSet<>();
    private long askAtNanos = System.nanoTime();

    public LeaderEpochs(SourceTopic topics) {
        this.topics = topics;
    }

    /** Returns the epoch of each leader that has answered since the last call. */
    public Map<TopicPartition, Integer> poll(Set<TopicPartition> partitions) {
        Map<TopicPartition, Integer> epochs = new HashMap<>();
        asked.keySet().retainAll(partitions);
        silent.retainAll(partitions);
        for (TopicPartition partition : partitions) {
            Future<Position> end = asked.get(partition);
            if (end != null && end.isDone()) {
                asked.remove(partition);
                if (end.state() == Future.State.SUCCESS) {
                    epochs.put(partition, end.resultNow().epoch());
                    silent.remove(partition);
                } else {
                    silent.add(partition);
                }
            }
        }
        Set<TopicPartition> due = new HashSet<>(partitions);
        due.removeAll(asked.keySet());
        if (!due.isEmpty() && System.nanoTime() - askAtNanos >= 0) {
            asked.putAll(topics.ends(due, Clients.ANSWER_PATIENCE));
            askAtNanos = System.nanoTime() + INTERVAL.toNanos();
        }
        return epochs;
    }

    /** Returns the partitions whose leaders did not answer the last request for their epoch. */
    public Set<TopicPartition> silent() {
        return silent;
    }
}
