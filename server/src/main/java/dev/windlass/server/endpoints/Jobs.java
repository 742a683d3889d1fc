package dev.windlass.server.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;
import static dev.windlass.server.http.Access.ANY_ROLE;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.api.PublishedWindow;
import dev.windlass.engine.calls.Engine;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.jobs.StoreColumns;
import dev.windlass.text.InputColumns;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Describes and controls the cluster's job, and reads its stores. */
record Jobs(Backend backend) {
    record Description(String job, List<String> input, Map<String, List<String>> stores) {}

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/job", ANY_ROLE, lanes.controls(), this::describe),
                post("/v1/job/cancel", ADMIN, lanes.controls(), this::cancel),
                post("/v1/job/resume", ADMIN, lanes.controls(), this::resume),
                get("/v1/stores/{store}", READ, lanes.exports(), this::export).takingWindow(),
                get("/v1/stores/{store}/entry", READ, lanes.reads(), this::entry)
                        .taking(this::entryParameters));
    }

    void describe(Call call, Reply reply) {
        Map<String, List<String>> stores = new LinkedHashMap<>();
        StoreColumns.allOf(backend.plan())
                .forEach(each -> stores.put(each.store().name(), each.names()));
        List<String> input = backend.job().builtIn().isPresent()
                ? List.of("src", "dst", "time", "kind")
                : new InputColumns(backend.plan()).names();
        reply.json(new Description(backend.job().name(), input, stores));
    }

    void cancel(Call call, Reply reply) {
        setCancelled(true, reply);
    }

    void resume(Call call, Reply reply) {
        setCancelled(false, reply);
    }

    void export(Call call, Reply reply) throws IOException {
        StoreColumns<?, ?> store = storeOf(call);
        long window = backend.windowFor(call);
        PublishedWindow published = backend.engine().open(window);
        try (Engine.Seat _ = Exporting.begin(backend, call, Exporting.PAGE_BYTES)) {
            store.writeCsv(published, Exporting.csvOf(window, reply));
        }
    }

    void entry(Call call, Reply reply) {
        reply.json(entry(storeOf(call), call));
    }

    /**
     * Returns the query parameters that a read of one entry takes. They include the key's columns, which differ
     * from store to store.
     */
    List<String> entryParameters(Call call) {
        return Stream.concat(keyColumnsOf(storeOf(call)).stream(), Route.WINDOW_PARAMETERS.stream())
                .toList();
    }

    private static List<String> keyColumnsOf(StoreColumns<?, ?> store) {
        return store.names().subList(0, store.store().keys().width());
    }

    private <K, V> Map<String, Object> entry(StoreColumns<K, V> store, Call call) {
        K key = Problem.onBadInput(() -> store.parseKey(name -> call.requiredParameter(name, text -> text)));
        // If a key's column has the same name as a parameter that picks the window, the parameter means the column.
        List<String> free = Route.WINDOW_PARAMETERS.stream()
                .filter(name -> !keyColumnsOf(store).contains(name))
                .toList();
        long window = backend.windowNamedIn(call, free).orElseGet(backend::latestWindow);
        List<Object> found = store.entry(backend.engine().open(window), key)
                .orElseThrow(() -> new Problem(404, "The key has no value in window " + window).with("window", window));
        Map<String, Object> entry = new LinkedHashMap<>(Map.of("window", window));
        Iterator<Object> values = found.iterator();
        store.names().forEach(name -> entry.put(name, values.next()));
        return entry;
    }

    private StoreColumns<?, ?> storeOf(Call call) {
        try {
            return StoreColumns.named(backend.plan(), call.argument(name -> name));
        } catch (IllegalArgumentException e) {
            throw new Problem(404, String.valueOf(e.getMessage()));
        }
    }

    private void setCancelled(boolean cancelled, Reply reply) {
        backend.engine().setCancelled(cancelled);
        reply.json(Map.of("cancelled", cancelled));
    }
}
