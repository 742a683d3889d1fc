package dev.windlass.server.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.ClusterStatus;
import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Json;
import dev.windlass.server.http.Reply;
import dev.windlass.server.text.Numbers;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** Sends one server-sent event for each published window, in order. The event's id is the window. */
record Events(Backend backend, Windows windows) {
    /** A silent stream gets a comment this often, which is also how a reader that has left is noticed. */
    private static final Duration KEEP_ALIVE = Duration.ofSeconds(5);

    /** A stream outlasts a failover. After that it breaks, so that its reader tries another node. */
    private static final Duration MAX_OUTAGE = Duration.ofSeconds(15);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    record Gap(long from, long to) {}

    void stream(Call call, Reply reply) throws IOException, InterruptedException {
        Optional<Long> asked = call.header("Last-Event-ID", Numbers::parse)
                .map(last -> last == Long.MAX_VALUE ? last : last + 1)
                .or(() -> call.parameter("window", Numbers::parse));
        asked.ifPresent(this::refuseIfGone);
        // The start is fixed before the reader sees the headers, so that it misses nothing that it causes afterwards.
        long first = asked.orElseGet(this::firstUnpublished);
        OutputStream out = reply.stream("text/event-stream");
        out.flush();
        follow(first, out);
    }

    private void refuseIfGone(long window) {
        try {
            backend.engine().summary(window, Duration.ZERO);
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.NOT_PUBLISHED) {
                throw e;
            }
        }
    }

    private long firstUnpublished() {
        ClusterStatus status = backend.status();
        OptionalLong latest = backend.engine().latestWindow();
        if (latest.isPresent()) {
            return latest.getAsLong() + 1;
        }
        if (status.clock() == ClockMode.MANUAL) {
            return 0;
        }
        Long firstOpen = status.firstOpenWindow();
        if (firstOpen == null) {
            throw EngineException.unavailable("This node does not know yet which window comes first");
        }
        return firstOpen;
    }

    private void follow(long first, OutputStream out) throws IOException, InterruptedException {
        long next = first;
        long answeredNanos = System.nanoTime();
        while (true) {
            try {
                next = sendNext(next, out);
                answeredNanos = System.nanoTime();
            } catch (EngineException e) {
                if (System.nanoTime() - answeredNanos > MAX_OUTAGE.toNanos()) {
                    throw e;
                }
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    /** Sends what there is to say about a window, and returns the window to go on with. */
    private long sendNext(long window, OutputStream out) throws IOException {
        try {
            send("id: " + window + "\ndata: " + Json.toText(windows.describe(window, KEEP_ALIVE)), out);
            return window + 1;
        } catch (EngineException e) {
            return switch (e.reason()) {
                case NOT_PUBLISHED -> {
                    send(": waiting for window " + window, out);
                    yield window;
                }
                case NO_LONGER_KEPT -> sendGap(window, out);
                default -> throw e;
            };
        }
    }

    /** The reader has fallen behind, or the watermark has jumped, by more windows than are kept. */
    private long sendGap(long from, OutputStream out) throws IOException {
        long to = Math.max(from, backend.latestWindow() - backend.settings().keptWindows());
        send("event: gap\nid: " + to + "\ndata: " + Json.toText(new Gap(from, to)), out);
        return to + 1;
    }

    private static void send(String event, OutputStream out) throws IOException {
        out.write((event + "\n\n").getBytes(UTF_8));
        out.flush();
    }
}
