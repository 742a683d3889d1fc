package dev.windlass.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Flow;

/**
 * A request's body that notes when the connection last took a piece of it, so that a slow network is not taken for
 * a silent node.
 */
final class WatchedUpload implements BodyPublisher {
    private static final Duration LONGEST_DRAIN = Duration.ofSeconds(30);

    private final BodyPublisher body;
    private final long startNanos = System.nanoTime();
    private volatile long movedAtNanos = startNanos;

    WatchedUpload(byte[] bytes) {
        this.body = BodyPublishers.ofByteArray(bytes);
    }

    /**
     * Returns when the network may have carried all that the connection has taken. What waits in the socket cannot
     * be seen, and on a slow network takes up to as long again as the pieces before it.
     */
    long busyUntilNanos() {
        long moved = movedAtNanos;
        return moved + Math.min(moved - startNanos, LONGEST_DRAIN.toNanos());
    }

    @Override
    public long contentLength() {
        return body.contentLength();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> connection) {
        body.subscribe(new Flow.Subscriber<ByteBuffer>() {
            @Override
            public void onSubscribe(Flow.Subscription subscription) {
                connection.onSubscribe(subscription);
            }

            @Override
            public void onNext(ByteBuffer piece) {
                movedAtNanos = System.nanoTime();
                connection.onNext(piece);
            }

            @Override
            public void onError(Throwable failure) {
                connection.onError(failure);
            }

            @Override
            public void onComplete() {
                connection.onComplete();
            }
        });
    }
}
