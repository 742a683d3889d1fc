package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.ANY_ROLE;

import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Sends one server-sent event for each published window, in order. The event's id is the window. */
record Events(Backend backend, Windows windows) {
    List<Route> routes(Lanes lanes) {
        return List.of(get("/v1/events", ANY_ROLE, lanes.waits(), this::stream).takingWindow());
    }

    void stream(Call call, Reply reply) throws IOException, InterruptedException {
        Optional<Long> asked = EventStream.askedStart(backend, call);
        asked.ifPresent(this::refuseIfGone);
        // The start is fixed before the reader sees the headers, so that it misses nothing that it causes afterwards.
        long first = asked.orElseGet(backend::firstUnpublished);
        EventStream events = new EventStream(backend, call, reply);
        events.follow(first, window -> sendNext(window, events));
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

    /** Sends the event for a window, and returns the window to go on with. */
    private long sendNext(long window, EventStream events) throws IOException {
        try {
            events.event(window, windows.describe(window, EventStream.KEEP_ALIVE));
            return window + 1;
        } catch (EngineException e) {
            return switch (e.reason()) {
                case NOT_PUBLISHED -> {
                    events.comment("waiting for window " + window);
                    yield window;
                }
                case NO_LONGER_KEPT -> sendGap(window, events);
                default -> throw e;
            };
        }
    }

    /**
     * Tells the reader of windows that are no longer kept: it has fallen behind, or the watermark has jumped, by
     * more windows than are kept.
     */
    private long sendGap(long from, EventStream events) throws IOException {
        long to = Math.max(from, backend.engine().kept().firstWindow() - 1);
        events.gap(from, to);
        return to + 1;
    }
}
