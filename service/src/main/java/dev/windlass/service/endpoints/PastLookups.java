package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.engine.EngineException;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Looks each of many accounts up as it was before a time of its own, as features for training. Those of one window are asked together. */
record PastLookups(Backend backend, Components components) {
    /** A query as an object, its id's fields, and at worst a group of its own. */
    private static final int BYTES_PER_QUERY = 250;

    /** Bounds the memory that a window's questions and answers take at once. */
    private static final int GROUP_ACCOUNTS = 4_096;

    /** Some accounts of one window. Until that has been read, they have a status and no answer. */
    private static final class Group {
        final long window;
        final AccountIds accounts = new AccountIds(1);

        @Nullable
        TaggedLabels answer;

        int status;

        Group(long window) {
            this.window = window;
        }
    }

    private record Query(Group group, int index) {}

    List<Route> routes(Lanes lanes) {
        return List.of(
                post("/v1/lookup-each", READ, lanes.reads(), this::answer).withBody());
    }

    private void answer(Call call, Reply reply) {
        components.requireJob();
        List<Query> queries = read(call);
        call.room()
                .holdOnly(queries.stream()
                        .mapToLong(query ->
                                BYTES_PER_QUERY + query.group.accounts.rows().bytesLength(query.index))
                        .sum());
        long latest = backend.engine().latestWindow().orElse(-1);
        for (Query query : queries) {
            if (query.index == 0) {
                lookUp(query.group, latest, call);
            }
        }
        reply.writeJson(json -> {
            json.writeStartObject().writeArrayPropertyStart("results");
            queries.forEach(query -> write(query, json));
            json.writeEndArray().writeEndObject();
        });
    }

    private void lookUp(Group group, long latest, Call call) {
        if (group.window < 0 || group.window > latest) {
            group.status = 404;
            return;
        }
        try {
            group.answer = Accounts.lookUp(group.accounts, components.reader(group.window), call.room());
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.NO_LONGER_KEPT) {
                throw e;
            }
            group.status = 410;
        }
    }

    private void write(Query query, JsonGenerator json) {
        Group group = query.group;
        json.writeStartObject();
        if (group.answer == null) {
            json.writeStringProperty("account", group.accounts.get(query.index).toString())
                    .writeNumberProperty("status", group.status);
        } else {
            json.writeNumberProperty("window", group.window)
                    .writeNumberProperty("as_of", backend.settings().startOf(group.window + 1));
            Accounts.writeResult(group.answer, query.index, json);
        }
        json.writeEndObject();
    }

    private List<Query> read(Call call) {
        List<Query> queries = new ArrayList<>();
        Map<Long, Group> filling = new HashMap<>();
        call.requiredJsonList(
                "queries",
                array -> PastQuery.readAll(array, Accounts.MAX_LOOKUP, query -> {
                    if (queries.size() % GROUP_ACCOUNTS == 0 && !queries.isEmpty()) {
                        call.room().take((long) BYTES_PER_QUERY * GROUP_ACCOUNTS);
                    }
                    Group group = filling.compute(
                            backend.windowBefore(query.before()),
                            (window, last) ->
                                    last == null || last.accounts.size() == GROUP_ACCOUNTS ? new Group(window) : last);
                    group.accounts.add(query.account());
                    queries.add(new Query(group, group.accounts.size() - 1));
                }));
        return queries;
    }
}
