package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.loop.Shelf;
import dev.windlass.engine.read.InputReader;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Exporting;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.service.links.LinkCounter;
import dev.windlass.text.Numbers;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;

/** Finds the accounts that glue everything together. */
final class Hubs {
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 1_000;
    private static final int REMEMBERED_WINDOWS = 16;

    record Busiest(long window, long links, List<LinkCounter.Count> accounts) {}

    private final Backend backend;
    private final Components components;

    /** A published window never changes, so a caller that gave up and asks again finds its answer here. */
    private final LinkedHashMap<Long, List<LinkCounter.Count>> counted = new LinkedHashMap<>();

    Hubs(Backend backend, Components components) {
        this.backend = backend;
        this.components = components;
    }

    List<Route> routes(Lanes lanes) {
        return List.of(get("/v1/windows/{window}/busiest", READ, lanes.counts(), this::busiest)
                .takingWindow("limit"));
    }

    void busiest(Call call, Reply reply) {
        components.requireJob();
        int limit = call.parameter("limit", Numbers.between(1, MAX_LIMIT)).orElse(DEFAULT_LIMIT);
        long window = backend.windowInPath(call);
        long links = components.links(backend.engine().summary(window, Duration.ZERO));
        if (window < backend.engine().kept().firstInput()) {
            throw Exports.linksExpired(backend, call, window);
        }
        reply.json(new Busiest(
                window,
                links,
                busiestOf(call, window, links).stream().limit(limit).toList()));
    }

    /** A node counts one window at a time, which bounds the memory, scratch space and cores that counting takes. */
    private synchronized List<LinkCounter.Count> busiestOf(Call call, long window, long links) {
        List<LinkCounter.Count> busiest = counted.computeIfAbsent(window, _ -> count(call, window, links));
        if (counted.size() > REMEMBERED_WINDOWS) {
            counted.pollFirstEntry();
        }
        return busiest;
    }

    private List<LinkCounter.Count> count(Call call, long window, long links) {
        try (Engine.Seat _ = Exporting.begin(
                        backend, call, LinkCounter.heapBytes(links) + InputReader.heapBytes(backend.settings()));
                Shelf shelf = new Shelf(components.services().scratch())) {
            LinkCounter counter = new LinkCounter(links, shelf);
            components.readLinks(window, counter::add);
            return counter.busiest(MAX_LIMIT);
        } catch (UncheckedIOException e) {
            throw EngineException.unavailable("This node cannot count in its scratch space: " + e.getMessage());
        }
    }
}
