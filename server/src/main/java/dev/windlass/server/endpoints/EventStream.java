package dev.windlass.server.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Json;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A stream of server-sent events whose ids are windows, in order. */
public final class EventStream {
    /** A silent stream gets a few bytes this often, which is also how a reader that has left is noticed. */
    public static final Duration KEEP_ALIVE = Duration.ofSeconds(5);

    static final String MEDIA_TYPE = "text/event-stream";

    /**
     * How long a stream waits through an outage, which is enough for a failover. After that it ends, so that its reader tries
     * another node.
     */
    private static final Duration MAX_OUTAGE = Duration.ofSeconds(15);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    public record Gap(long from, long to) {}

    public interface Step {
        /** Sends the events from a window on, and returns the window to go on with. It may be repeated. */
        long sendFrom(long window) throws IOException;
    }

    private final Backend backend;
    private final ReaderPlace place;
    private final OutputStream out;

    public EventStream(Backend backend, Call call, Reply reply) {
        this.backend = backend;
        place = new ReaderPlace(backend, call);
        // Name the charset. The standard says UTF-8 anyway, but common clients read a text without one as Latin-1.
        out = reply.stream(MEDIA_TYPE + "; charset=utf-8");
    }

    /**
     * Returns the first window that a reader asks for. A browser that reconnects sends {@code Last-Event-ID} along
     * with its original URL.
     */
    public static Optional<Long> askedStart(Backend backend, Call call) {
        Optional<Long> named = backend.windowInQuery(call);
        if (named.orElse(0L) < 0) {
            throw Problem.badRequest(
                    "The parameter 'window', 'at' or 'before' is not valid: its window must be 0 or more");
        }
        return ReaderPlace.lastSeen(call)
                .map(last -> last == Long.MAX_VALUE ? last : last + 1)
                .or(() -> named);
    }

    /** Sends the headers, and takes steps until one fails for good. */
    public void follow(long first, Step step) throws IOException, InterruptedException {
        out.flush();
        long next = first;
        long answeredNanos = System.nanoTime();
        while (true) {
            try {
                next = place.isProven() ? step.sendFrom(next) : resume(next);
                answeredNanos = System.nanoTime();
            } catch (EngineException e) {
                if (System.nanoTime() - answeredNanos > MAX_OUTAGE.toNanos()) {
                    throw e;
                }
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    /**
     * Sends a gap event to a reader whose last window came from another cluster, and returns the window to go on
     * with.
     */
    private long resume(long next) throws IOException {
        OptionalLong latest = backend.engine().latestWindow();
        if (latest.isEmpty()) {
            comment("waiting for the first window");
            awaitWindow(0);
            return next;
        }
        Optional<Gap> remade = place.prove();
        if (remade.isEmpty()) {
            return next;
        }
        // End the gap at the latest published window. The reader will look its accounts up now, so it needs the events
        // of every later window.
        long last = Math.min(remade.get().to(), latest.getAsLong());
        gap(remade.get(), last);
        return last + 1;
    }

    /** Returns the window of the backup that this cluster was restored from. Ask only once a window is published. */
    public OptionalLong restoredWindow() {
        return place.restoredWindow();
    }

    /** Waits until a window is published, or it is time to send something. */
    public void awaitWindow(long window) {
        try {
            backend.engine().summary(window, KEEP_ALIVE);
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.NOT_PUBLISHED
                    && e.reason() != EngineException.Reason.NO_LONGER_KEPT) {
                throw e;
            }
        }
    }

    public void event(long window, Object data) throws IOException {
        endBlock(window, "id: " + window + "\ndata: " + Json.toText(data));
    }

    /** Sends an object of the window and one list, which is never in memory as a whole. */
    public void event(long window, String listName, Iterator<?> items) throws IOException {
        write("id: " + window + "\ndata: {\"window\":" + window + ",\"" + listName + "\":[");
        while (items.hasNext()) {
            write(Json.toText(items.next()) + (items.hasNext() ? "," : ""));
        }
        endBlock(window, "]}");
    }

    public void gap(long from, long to) throws IOException {
        gap(new Gap(from, to), to);
    }

    private void gap(Gap gap, long id) throws IOException {
        endBlock(id, "event: gap\nid: " + id + "\ndata: " + Json.toText(gap));
    }

    /** Advances the reader's {@code Last-Event-ID} to a window. It sends no data, so a browser raises no event. */
    public void progress(long window) throws IOException {
        if (!place.holdsUncheckedStamp()) {
            endBlock(window, "id: " + window);
        }
    }

    /** Keeps the stream alive until {@code done} completes, or the reader has left. */
    public void keepAliveUntil(CompletableFuture<?> done, Call call) {
        while (!done.thenApply(_ -> true)
                .completeOnTimeout(false, KEEP_ALIVE.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            try (var _ = new WriteDeadline(call)) {
                comment("waiting for memory");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    public void comment(String text) throws IOException {
        send(": " + text);
    }

    private void endBlock(long window, String rest) throws IOException {
        send(rest + place.stamp(window).map(stamp -> "\n\nid: " + stamp).orElse(""));
    }

    private void send(String block) throws IOException {
        write(block + "\n\n");
        out.flush();
    }

    private void write(String text) throws IOException {
        out.write(text.getBytes(UTF_8));
    }
}
