package dev.windlass.kafka;

import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.KafkaException;

/** Starts work in the background, and takes what it has come to. */
final class Futures {
    private Futures() {}

    static <T> Future<T> start(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.startVirtualThread(task);
        return task;
    }

    static <T> T resultOf(Future<T> ended) {
        if (ended.state() != Future.State.SUCCESS) {
            throw failureOf(ended);
        }
        return ended.resultNow();
    }

    static RuntimeException failureOf(Future<?> failed) {
        return unchecked(failed.exceptionNow());
    }

    static RuntimeException unchecked(Throwable cause) {
        return cause instanceof RuntimeException unchecked ? unchecked : new KafkaException(cause);
    }
}
