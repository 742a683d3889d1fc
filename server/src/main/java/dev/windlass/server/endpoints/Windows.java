package dev.windlass.server.endpoints;

import dev.windlass.components.read.ComponentsReader;
import dev.windlass.engine.WindowSummary;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.server.text.Durations;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** Describes published windows, and waits for them. */
record Windows(Backend backend) {
    private static final Duration MAX_WAIT = Duration.ofHours(1);
    private static final Duration FIRST_WINDOW_POLL = Duration.ofMillis(50);

    record Description(
            long window,
            long start,
            long end,
            long links,
            long accounts,
            long components,
            int supersteps,
            long dueAt,
            long closedAt,
            long publishedAt,
            long retryWaitMs) {}

    void latest(Call call, Reply reply) throws InterruptedException {
        Duration wait = waitOf(call);
        Optional<Long> named = backend.windowInQuery(call);
        long window = named.isPresent() ? named.get() : awaitAny(wait).orElseGet(backend::latestWindow);
        reply.json(describe(window, wait));
    }

    void numbered(Call call, Reply reply) {
        reply.json(describe(backend.windowInPath(call), waitOf(call)));
    }

    Description describe(long window, Duration wait) {
        WindowSummary summary = backend.engine().summary(window, wait);
        Optional<ComponentsReader> reader = backend.job().components().map(_ -> backend.reader(window));
        return new Description(
                window,
                summary.start(),
                summary.end(),
                summary.records(),
                reader.map(ComponentsReader::accounts).orElse(0L),
                reader.map(ComponentsReader::components).orElse(0L),
                summary.supersteps(),
                summary.dueAt(),
                summary.closedAt(),
                summary.publishedAt(),
                summary.retryWaitMillis());
    }

    /** Returns the latest window, once there is one. It polls, because the first window's number is not known. */
    OptionalLong awaitAny(Duration wait) throws InterruptedException {
        long startNanos = System.nanoTime();
        OptionalLong latest = backend.engine().latestWindow();
        while (latest.isEmpty() && System.nanoTime() - startNanos < wait.toNanos()) {
            Thread.sleep(FIRST_WINDOW_POLL);
            latest = backend.engine().latestWindow();
        }
        return latest;
    }

    private static Duration waitOf(Call call) {
        return call.parameter("wait", Windows::parseWait).orElse(Duration.ZERO);
    }

    private static Duration parseWait(String text) {
        Duration wait = Durations.parse(text);
        if (wait.compareTo(MAX_WAIT) > 0) {
            throw new IllegalArgumentException("the limit is " + Durations.format(MAX_WAIT));
        }
        return wait;
    }
}
