package dev.windlass.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The nodes that a client avoids. Each is asked for its {@code /health} on the side, so that no batch has to find out whether it
 * is back. Any reply counts. Safe for use by many threads.
 */
public final class FailedNodes {
    private static final Duration CHECKS_APART = Duration.ofSeconds(1);

    /** How a node has last behaved, from the best to the worst. */
    public enum Standing {
        ANSWERS,
        /** It refuses or breaks connections, which costs a call no time. */
        BROKEN,
        SILENT
    }

    private static final class Failed {
        Standing standing = Standing.BROKEN;
        long checkAtNanos = System.nanoTime();
        boolean isBeingChecked;
    }

    private final HttpClient http;
    private final Duration timeout;
    private final Map<URI, Failed> failed = new HashMap<>();

    public FailedNodes(HttpClient http, Duration timeout) {
        this.http = http;
        this.timeout = timeout;
    }

    /** Returns a node's standing, and checks it again in the background if that is due. An idle client thus sends nothing. */
    public synchronized Standing standingOf(URI node) {
        Failed known = failed.get(node);
        if (known == null) {
            return Standing.ANSWERS;
        }
        if (!known.isBeingChecked && System.nanoTime() - known.checkAtNanos >= 0) {
            known.isBeingChecked = true;
            Thread.startVirtualThread(() -> check(node, known));
        }
        return known.standing;
    }

    public synchronized void noteAnswer(URI node) {
        failed.remove(node);
    }

    public synchronized void noteFailure(URI node, IOException failure) {
        failed.computeIfAbsent(node, _ -> new Failed()).standing = standingAfter(failure);
    }

    /** Asks a node now, and waits for its answer. */
    boolean answers(URI node) {
        return answers(node, "/health");
    }

    /**
     * Like {@link #answers}, but by a call that needs no other node. To report its health, a node may have to wait
     * for a coordinator that has stopped.
     */
    boolean isLive(URI node) {
        return answers(node, "/live");
    }

    private boolean answers(URI node, String path) {
        try {
            ask(node, path);
            return true;
        } catch (IOException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private void ask(URI node, String path) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        Urls.of(URI.create(node.toString().replaceAll("/+$", "")), path))
                .build();
        // A body that is read to its end leaves the connection open for the next call.
        var _ = Exchanges.begin(http, request, BodyHandlers.replacing(InputStream.nullInputStream()), timeout);
    }

    private void check(URI node, Failed known) {
        try {
            ask(node, "/health");
            noteAnswer(node);
        } catch (IOException e) {
            noteStillFailing(known, standingAfter(e));
        } catch (InterruptedException _) {
            noteStillFailing(known, Standing.SILENT);
        }
    }

    private synchronized void noteStillFailing(Failed known, Standing standing) {
        known.standing = standing;
        known.isBeingChecked = false;
        known.checkAtNanos = System.nanoTime() + CHECKS_APART.toNanos();
    }

    private static Standing standingAfter(IOException failure) {
        return failure instanceof HttpTimeoutException ? Standing.SILENT : Standing.BROKEN;
    }
}
