package dev.windlass.kafka;

import java.util.concurrent.Future;
import org.apache.kafka.common.KafkaException;

/** Gets the result or the failure of a background task that has ended. */
public final class Futures {
    private Futures() {}

    public static <T> T resultOf(Future<T> ended) {
        if (ended.state() != Future.State.SUCCESS) {
            throw failureOf(ended);
        }
        return ended.resultNow();
    }

    public static RuntimeException failureOf(Future<?> failed) {
        return unchecked(failed.exceptionNow());
    }

    public static RuntimeException unchecked(Throwable cause) {
        return cause instanceof RuntimeException unchecked ? unchecked : new KafkaException(cause);
    }
}
