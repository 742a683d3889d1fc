package dev.windlass.kafka;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** An intended batch with all its records, and the latest attempt to deliver it. */
final class Parcel {
    private final Bookmark.Intent intent;
    private final List<ConsumerRecord<byte[], byte[]>> records;
    private @Nullable Future<Delivery.Outcome> attempt;
    private @Nullable RuntimeException failure;

    Parcel(Bookmark.Intent intent, List<ConsumerRecord<byte[], byte[]>> records) {
        this.intent = intent;
        this.records = records;
    }

    List<ConsumerRecord<byte[], byte[]>> records() {
        return records;
    }

    /** Starts an attempt, unless one is under way or has succeeded. The intent must be committed. */
    void send(Delivery delivery, ExecutorService senders) {
        if (attempt == null) {
            attempt = senders.submit(() -> delivery.deliver(intent, records));
        }
    }

    /** Returns the outcome if there is one by now. An attempt that is found to have failed can be made again. */
    Optional<Delivery.Outcome> outcome() {
        Future<Delivery.Outcome> ended = attempt;
        if (ended == null || !ended.isDone()) {
            return Optional.empty();
        }
        if (ended.state() == Future.State.SUCCESS) {
            failure = null;
            return Optional.of(ended.resultNow());
        }
        attempt = null;
        failure = failureOf(ended);
        return Optional.empty();
    }

    static RuntimeException failureOf(Future<?> failed) {
        Throwable cause = failed.exceptionNow();
        return cause instanceof RuntimeException unchecked ? unchecked : new KafkaException(cause);
    }

    /** Returns why the last attempt that ended has failed, as of the last look at the outcome. */
    Optional<RuntimeException> failure() {
        return Optional.ofNullable(failure);
    }
}
