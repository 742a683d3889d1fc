package dev.windlass.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;

/** A request's body that notes when the connection last took a piece of it, so that a slow line is not taken for a silent node. */
final class WatchedUpload implements BodyPublisher {
    private final BodyPublisher body;
    private volatile long movedAtNanos = System.nanoTime();

    WatchedUpload(byte[] bytes) {
        this.body = BodyPublishers.ofByteArray(bytes);
    }

    long movedAtNanos() {
        return movedAtNanos;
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
