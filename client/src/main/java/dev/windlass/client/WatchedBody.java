package dev.windlass.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A reply's body that arrives ahead of its reader, and fails when its node goes silent. The JDK's own stream asks for
 * one piece at a time, so that network and reader take turns, and it has no time-out for silence.
 */
final class WatchedBody extends InputStream implements HttpResponse.BodySubscriber<InputStream> {
    /**
     * How many pieces of the body may arrive before they are read. A piece is up to three of the HTTP client's
     * buffers of 16 KiB.
     */
    private static final int PIECES_AHEAD = 128;

    private sealed interface Arrival {}

    private record Piece(List<ByteBuffer> buffers) implements Arrival {}

    /** The failure is null if the body is whole. */
    private record End(@Nullable IOException failure) implements Arrival {}

    private final Silence silence;
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private List<ByteBuffer> buffers = List.of();
    private int nextBuffer;
    private int piecesTaken;
    private volatile @Nullable End end;

    WatchedBody(Silence silence) {
        this.silence = silence;
    }

    @Override
    public CompletionStage<InputStream> getBody() {
        return CompletableFuture.completedStage(this);
    }

    @Override
    public void onSubscribe(Flow.Subscription source) {
        subscription.complete(source);
        source.request(PIECES_AHEAD);
    }

    @Override
    public void onNext(List<ByteBuffer> piece) {
        arrivals.add(new Piece(piece));
    }

    @Override
    public void onError(Throwable cause) {
        arrivals.add(new End(new IOException(cause.getMessage(), cause)));
    }

    @Override
    public void onComplete() {
        arrivals.add(new End(null));
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        int count = 0;
        while (count < length) {
            End ended = end;
            if (ended != null) {
                return count > 0 ? count : endOfBody(ended);
            }
            if (nextBuffer < buffers.size()) {
                ByteBuffer buffer = buffers.get(nextBuffer);
                int some = Math.min(length - count, buffer.remaining());
                buffer.get(bytes, offset + count, some);
                count += some;
                nextBuffer += buffer.hasRemaining() ? 0 : 1;
            } else if (count > 0 && arrivals.isEmpty()) {
                break;
            } else {
                take();
            }
        }
        return count;
    }

    /** Any thread may call this, and a reader that waits then fails. */
    @Override
    public void close() {
        abandon(new IOException("the reply was closed"));
    }

    private void take() {
        try {
            long since = System.nanoTime();
            Arrival next = arrivals.poll();
            for (long left; next == null && (left = silence.deadline(since) - System.nanoTime()) > 0; ) {
                next = arrivals.poll(left, TimeUnit.NANOSECONDS);
            }
            switch (next != null ? next : arrivals.poll()) {
                case null ->
                    abandon(new HttpTimeoutException("the reply stopped for "
                            + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - since) + " ms"));
                case End last -> end = last;
                case Piece piece -> {
                    buffers = piece.buffers();
                    nextBuffer = 0;
                    if (++piecesTaken == PIECES_AHEAD / 2) {
                        piecesTaken = 0;
                        subscription.join().request(PIECES_AHEAD / 2);
                    }
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            abandon(new InterruptedIOException("interrupted while reading the reply"));
        }
    }

    private void abandon(IOException why) {
        if (end == null) {
            End failed = new End(why);
            end = failed;
            arrivals.add(failed);
            var _ = subscription.thenAccept(Flow.Subscription::cancel);
        }
    }

    private static int endOfBody(End ended) throws IOException {
        if (ended.failure() != null) {
            throw ended.failure();
        }
        return -1;
    }
}
