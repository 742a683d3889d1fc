package dev.windlass.kafka.source;

import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Runs an action on a source's fetching thread for each offset that it has committed. Its producer gets the same settings. */
public final class CommitHook implements ConsumerInterceptor<Object, Object>, ProducerInterceptor<Object, Object> {
    private static final String ACTION = "commit.hook";

    private LongConsumer action = _ -> {};

    static Map<String, Object> settings(LongConsumer action) {
        return Map.of("interceptor.classes", CommitHook.class.getName(), ACTION, action);
    }

    @Override
    public void configure(Map<String, ?> settings) {
        action = (LongConsumer) Objects.requireNonNull(settings.get(ACTION));
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        offsets.values().forEach(commit -> action.accept(commit.offset()));
    }

    @Override
    public ConsumerRecords<Object, Object> onConsume(ConsumerRecords<Object, Object> records) {
        return records;
    }

    @Override
    public ProducerRecord<Object, Object> onSend(ProducerRecord<Object, Object> record) {
        return record;
    }

    @Override
    public void close() {}
}
