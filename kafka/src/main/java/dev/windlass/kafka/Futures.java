package dev.windlass.kafka;

import java.util.concurrent.Future;
import org.apache.kafka.common.KafkaException;

/** Takes what work in the background has come to. */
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
