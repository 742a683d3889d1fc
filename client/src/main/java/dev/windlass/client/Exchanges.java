package dev.windlass.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/** Sends requests whose replies may stream for any length of time. */
public final class Exchanges {
    private Exchanges() {}

    /**
     * Returns a reply once its headers are there, or throws {@link HttpTimeoutException}. The request should have no
     * time-out of its own: from JDK 26 on, that also cuts a body which is still arriving.
     */
    public static HttpResponse<InputStream> begin(
            HttpClient http, HttpRequest request, BodyHandler<InputStream> body, Duration timeout)
            throws IOException, InterruptedException {
        long deadline = System.nanoTime() + timeout.toNanos();
        return begin(http, request, body, () -> deadline);
    }

    /** Like the method above, with a deadline by {@link System#nanoTime} that may be extended during the wait. */
    static HttpResponse<InputStream> begin(
            HttpClient http, HttpRequest request, BodyHandler<InputStream> body, LongSupplier deadline)
            throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<InputStream>> reply = new CompletableFuture<>();
        // Send on a thread of our own. sendAsync would hand over the reply in the common pool, where it waits behind
        // the program's own work.
        Thread sender = Thread.startVirtualThread(() -> {
            try {
                HttpResponse<InputStream> response = http.send(request, body);
                if (!reply.complete(response)) {
                    response.body().close();
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                reply.completeExceptionally(e);
            }
        });
        try {
            return await(reply, deadline);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException mistake) {
                throw mistake;
            }
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        } catch (TimeoutException _) {
            abandon(reply, sender);
            throw new HttpTimeoutException("request timed out");
        } catch (InterruptedException e) {
            abandon(reply, sender);
            throw e;
        }
    }

    private static <T> T await(CompletableFuture<T> reply, LongSupplier deadline)
            throws ExecutionException, InterruptedException, TimeoutException {
        while (true) {
            try {
                return reply.get(deadline.getAsLong() - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (deadline.getAsLong() - System.nanoTime() <= 0) {
                    throw e;
                }
            }
        }
    }

    /** Frees the connection, whether the reply is still awaited or has come in this very moment. */
    private static void abandon(CompletableFuture<HttpResponse<InputStream>> reply, Thread sender) throws IOException {
        reply.cancel(false);
        sender.interrupt();
        if (!reply.isCompletedExceptionally()) {
            reply.resultNow().body().close();
        }
    }
}
