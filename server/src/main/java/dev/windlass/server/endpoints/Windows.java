package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.ANY_ROLE;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.WindowSummary;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Lane;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.text.Durations;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Describes published windows, and waits for them. */
record Windows(Backend backend, Lane waits) {
    private static final Duration MAX_WAIT = Duration.ofHours(1);
    private static final Duration WAIT_SLICE = EventStream.KEEP_ALIVE;
    private static final Duration FIRST_WINDOW_POLL = Duration.ofMillis(50);

    @JsonPropertyOrder({"window", "start", "end", "links", "ofJob"})
    record Description(
            long window,
            long start,
            long end,
            long links,
            int supersteps,
            long dueAt,
            long closedAt,
            long publishedAt,
            long retryWaitMs,
            @JsonAnyGetter Map<String, Long> ofJob) {}

    private interface Search {
        Description find(Duration wait) throws InterruptedException;
    }

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/windows/latest", ANY_ROLE, lanes.descriptions(), this::latest)
                        .takingWindow("wait"),
                get("/v1/windows/{window}", ANY_ROLE, lanes.descriptions(), this::numbered)
                        .takingWindow("wait"));
    }

    void latest(Call call, Reply reply) throws InterruptedException {
        Optional<Long> named = backend.windowNamedIn(call);
        answer(
                call,
                reply,
                wait -> describe(
                        named.isPresent() ? named.get() : awaitAny(wait).orElseGet(backend::latestWindow), wait));
    }

    void numbered(Call call, Reply reply) throws InterruptedException {
        long window = backend.windowInPath(call);
        answer(call, reply, wait -> describe(window, wait));
    }

    /**
     * Answers at once if the window is there. Only a call that has to wait moves to the lane, or quota, of waiting
     * calls, which streams and waits can fill for hours.
     */
    private void answer(Call call, Reply reply, Search search) throws InterruptedException {
        Duration wait = waitOf(call);
        long startNanos = System.nanoTime();
        try {
            reply.json(search.find(Duration.ZERO));
        } catch (EngineException e) {
            if (e.reason() == EngineException.Reason.NO_LONGER_KEPT) {
                throw call.problemOf(e)
                        .with("first_kept", backend.engine().kept().firstWindow());
            }
            Duration left = wait.minusNanos(System.nanoTime() - startNanos);
            if (!mayPass(e) || !left.isPositive()) {
                throw e;
            }
            call.room().finishIn(waits, () -> reply.json(findWhileWanted(call, search, left)));
        }
    }

    /** Waits for a window in short slices, so that the call ends soon after its client has left. */
    private static Description findWhileWanted(Call call, Search search, Duration wait) throws InterruptedException {
        for (Duration left = wait; ; ) {
            long startNanos = System.nanoTime();
            try {
                return search.find(Collections.min(List.of(left, WAIT_SLICE)));
            } catch (EngineException e) {
                Duration taken = Duration.ofNanos(System.nanoTime() - startNanos);
                left = left.minus(taken);
                // A search that fails without waiting, as on a node that is starting, would not wait the next time
                // either.
                boolean hasWaited = taken.compareTo(WAIT_SLICE.dividedBy(2)) > 0;
                if (!mayPass(e) || !hasWaited || !left.isPositive() || call.hasClientLeft()) {
                    throw e;
                }
            }
        }
    }

    private static boolean mayPass(EngineException failure) {
        return failure.reason() == EngineException.Reason.NOT_PUBLISHED
                || failure.reason() == EngineException.Reason.UNAVAILABLE;
    }

    Description describe(long window, Duration wait) {
        WindowSummary summary = backend.engine().summary(window, wait);
        Map<String, Long> ofJob = new TreeMap<>();
        backend.services().forEach(service -> ofJob.putAll(service.describe(window)));
        return new Description(
                window,
                summary.start(),
                summary.end(),
                backend.links(summary),
                summary.supersteps(),
                summary.dueAt(),
                summary.closedAt(),
                summary.publishedAt(),
                summary.retryWaitMillis(),
                ofJob);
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
