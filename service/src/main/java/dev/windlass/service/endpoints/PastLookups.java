package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.ComponentsReader;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Looks up many accounts, each as it was at a time of its own, to give features for training a model. Queries for different windows
 * share their messages.
 */
record PastLookups(Backend backend, Components components) {
    /** The heap that one parsed query takes, with its id. */
    private static final int BYTES_PER_QUERY = 120 + AccountId.MAX_BYTES;

    /** How many queries are read at once. That bounds their memory, and the time for which a partition's next pass waits for them. */
    private static final int SLICE_QUERIES = 4_096;

    private static final class Query {
        final AccountId account;
        final long window;

        /** The result, which stays null if the query's window cannot be read. */
        @Nullable
        TaggedLabels answer;

        int placeInAnswer;

        Query(AccountId account, long window) {
            this.account = account;
            this.window = window;
        }
    }

    List<Route> routes(Lanes lanes) {
        return List.of(
                post("/v1/lookup-each", READ, lanes.reads(), this::answer).withBody());
    }

    private void answer(Call call, Reply reply) {
        components.requireJob();
        List<Query> queries = read(call);
        call.room().holdOnly((long) BYTES_PER_QUERY * queries.size());
        PastWindows windows = PastWindows.of(backend);
        List<Query> byWindow = queries.stream()
                .filter(query -> windows.has(query.window))
                .sorted(Comparator.comparingLong(query -> query.window))
                .toList();
        for (int from = 0; from < byWindow.size(); from += SLICE_QUERIES) {
            PastWindows.readTogether(
                    byWindow.subList(from, Math.min(byWindow.size(), from + SLICE_QUERIES)),
                    query -> query.window,
                    (slice, newest) -> lookUp(slice, newest, call));
        }
        reply.writeJson(json -> {
            json.writeStartObject().writeArrayPropertyStart("results");
            queries.forEach(query -> write(query, windows, json));
            json.writeEndArray().writeEndObject();
        });
    }

    private void lookUp(List<Query> slice, long newest, Call call) {
        AccountIds accounts = new AccountIds(slice.size());
        slice.forEach(query -> accounts.add(query.account));
        call.room().take(Accounts.bytesOf(accounts));
        ComponentsReader reader = components.reader(newest);
        TaggedLabels answer = slice.getFirst().window == newest
                ? Accounts.lookUp(accounts, reader, call.room())
                : Accounts.lookUpEach(
                        accounts,
                        slice.stream().mapToLong(query -> query.window).toArray(),
                        reader,
                        call.room());
        for (int place = 0; place < slice.size(); place++) {
            slice.get(place).answer = answer;
            slice.get(place).placeInAnswer = place;
        }
    }

    private void write(Query query, PastWindows windows, JsonGenerator json) {
        if (query.answer == null) {
            json.writeStartObject()
                    .writeStringProperty("account", query.account.toString())
                    .writeNumberProperty("status", windows.statusOf(query.window))
                    .writeEndObject();
        } else {
            long asOf = backend.settings().startOf(query.window + 1);
            Accounts.writeOne(query.window, asOf, query.answer, query.placeInAnswer, json);
        }
    }

    private List<Query> read(Call call) {
        List<Query> queries = new ArrayList<>();
        call.requiredJsonList(
                "queries",
                array -> PastQuery.readAll(array, Accounts.MAX_LOOKUP, query -> {
                    if (queries.size() % SLICE_QUERIES == 0 && !queries.isEmpty()) {
                        call.room().take((long) BYTES_PER_QUERY * SLICE_QUERIES);
                    }
                    queries.add(new Query(query.account(), backend.windowBefore(query.before())));
                }));
        return queries;
    }
}
