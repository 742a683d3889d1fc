package dev.windlass.server.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Json;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.text.Numbers;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A stream of server-sent events whose ids are windows, in order. */
public final class EventStream {
    /** A silent stream gets a few bytes this often, which is also how a reader that has left is noticed. */
    public static final Duration KEEP_ALIVE = Duration.ofSeconds(5);

    /** A stream outlasts a failover. After that it breaks, so that its reader tries another node. */
    private static final Duration MAX_OUTAGE = Duration.ofSeconds(15);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    public record Gap(long from, long to) {}

    public interface Step {
        /** Sends what there is to say from a window on, and returns the window to go on with. It may be repeated. */
        long sendFrom(long window) throws IOException;
    }

    private final OutputStream out;

    public EventStream(Reply reply) {
        out = reply.stream("text/event-stream");
    }

    /** Returns the first window that a reader asks for. A browser that reconnects adds the header to its first URL. */
    public static Optional<Long> askedStart(Backend backend, Call call) {
        Optional<Long> named = backend.windowInQuery(call);
        if (named.orElse(0L) < 0) {
            throw Problem.badRequest("The parameter 'window' or 'at' is not valid: it must be 0 or more");
        }
        return call.header("Last-Event-ID", text -> atLeast(-1, text))
                .map(last -> last == Long.MAX_VALUE ? last : last + 1)
                .or(() -> named);
    }

    /** A window before 0 is never published, and never worth waiting for. */
    private static long atLeast(long min, String text) {
        long window = Numbers.parse(text);
        if (window < min) {
            throw new IllegalArgumentException("it must be " + min + " or more");
        }
        return window;
    }

    /** Sends the headers, and takes steps until one fails for good. */
    public void follow(long first, Step step) throws IOException, InterruptedException {
        out.flush();
        long next = first;
        long answeredNanos = System.nanoTime();
        while (true) {
            try {
                next = step.sendFrom(next);
                answeredNanos = System.nanoTime();
            } catch (EngineException e) {
                if (System.nanoTime() - answeredNanos > MAX_OUTAGE.toNanos()) {
                    throw e;
                }
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    public void event(long window, Object data) throws IOException {
        send("id: " + window + "\ndata: " + Json.toText(data));
    }

    /** Sends an object of the window and one list, which is never in memory as a whole. */
    public void event(long window, String listName, Iterator<?> items) throws IOException {
        write("id: " + window + "\ndata: {\"window\":" + window + ",\"" + listName + "\":[");
        while (items.hasNext()) {
            write(Json.toText(items.next()) + (items.hasNext() ? "," : ""));
        }
        send("]}");
    }

    public void gap(long from, long to) throws IOException {
        send("event: gap\nid: " + to + "\ndata: " + Json.toText(new Gap(from, to)));
    }

    /** Moves on the reader's {@code Last-Event-ID}. Without data, a browser raises no event. */
    public void progress(long window) throws IOException {
        send("id: " + window);
    }

    /** Waits for as long as it takes, or until the reader has left. */
    public void keepAliveUntil(CompletableFuture<Void> done, Call call) {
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

    private void send(String block) throws IOException {
        write(block + "\n\n");
        out.flush();
    }

    private void write(String text) throws IOException {
        out.write(text.getBytes(UTF_8));
    }
}
