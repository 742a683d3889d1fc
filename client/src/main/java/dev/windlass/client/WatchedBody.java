package dev.windlass.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A reply's body that fails when its node goes silent. The HTTP client's own time-out ends at the headers. */
final class WatchedBody extends InputStream {
    private final InputStream body;
    private final Duration timeout;

    WatchedBody(InputStream body, Duration timeout) {
        this.body = body;
        this.timeout = timeout;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        CompletableFuture<Boolean> timedOut =
                new CompletableFuture<Boolean>().completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS);
        var _ = timedOut.thenAccept(this::closeIf);
        int count;
        try {
            count = body.read(bytes, offset, length);
        } catch (IOException e) {
            throw timedOut.complete(false) ? e : silence();
        }
        if (!timedOut.complete(false)) {
            throw silence();
        }
        return count;
    }

    private IOException silence() {
        return new HttpTimeoutException("the reply stopped for " + timeout.toMillis() + " ms");
    }

    private void closeIf(boolean timedOut) {
        try {
            if (timedOut) {
                body.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        body.close();
    }
}
