package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.READ;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.near.Follow;
import dev.windlass.components.contraction.near.MissingLinksException;
import dev.windlass.components.contraction.near.NearSearch;
import dev.windlass.components.contraction.near.ShortestPath;
import dev.windlass.components.contraction.near.Surroundings;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;

/** The endpoints that search the link store: what is near an account, the same for many accounts at past times, and shortest paths. */
record Searches(Backend backend, Components components) {
    static final String KIND = Route.repeatable("kind");

    private static final int MAX_QUERIES = 10_000;

    /** The most that a call's number of queries, times their limit on accounts, may be. */
    private static final long MAX_REACHED = 10_000_000;

    /** The heap that one parsed query takes, with its entry in a map. */
    private static final int BYTES_PER_QUERY = 200 + AccountId.MAX_BYTES;

    private static final int BYTES_PER_LINK = 500;

    /** The reply for a shortest path. Its links need not be those that first joined the ring, so {@code earliest} is false. */
    record Path(
            long window,
            @Nullable Boolean connected,
            @Nullable List<MarkedLink> links,
            boolean earliest,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<AccountId> unseen) {}

    /**
     * A link in a reply. {@code binds} is false for a link that makes no ring, and is otherwise left out, as in the list of an
     * account's links.
     */
    record MarkedLink(
            AccountId src,
            AccountId dst,
            long time,
            String kind,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Boolean binds) {
        static MarkedLink of(Link link, boolean binds) {
            return new MarkedLink(link.src(), link.dst(), link.time(), link.kind(), binds ? null : false);
        }
    }

    private record Found(long window, Surroundings near) {}

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/accounts/{account}/near", READ, lanes.reads(), this::byPath)
                        .takingWindow("hops", KIND, "max_degree", "limit"),
                get("/v1/near", READ, lanes.reads(), this::byQuery)
                        .takingWindow("account", "hops", KIND, "max_degree", "limit"),
                post("/v1/near-each", READ, lanes.reads(), this::nearEach).withBody());
    }

    void shortestPath(AccountId from, AccountId to, Call call, Reply reply) {
        components.requireLinkStore();
        Follow follow = SearchSettings.inQuery(call).follow();
        long window = backend.windowFor(call);
        ShortestPath.Path path = search(
                backend.engine().open(window),
                opened -> ShortestPath.between(opened, from, to, follow, ShortestPath.Reach.DEFAULT));
        call.room().take(path.links() == null ? 0 : (long) path.links().size() * BYTES_PER_LINK);
        List<MarkedLink> links = path.links() == null
                ? null
                : path.links().stream()
                        .map(link -> MarkedLink.of(link, !path.unbound().contains(link)))
                        .toList();
        reply.json(new Path(window, path.connected(), links, /* earliest= */ false, path.unseen()));
    }

    private void byPath(Call call, Reply reply) {
        near(call.argument(AccountId::parse), call, reply);
    }

    /** Searches from the account in the parameter {@code account}. That form exists because some ids cannot be written in a URL's path. */
    private void byQuery(Call call, Reply reply) {
        near(call.requiredParameter("account", AccountId::parse), call, reply);
    }

    private void near(AccountId account, Call call, Reply reply) {
        components.requireLinkStore();
        NearSearch.Bounds bounds = SearchSettings.inQuery(call);
        Found found = backend.read(
                call,
                read -> new Found(read.window(), search(read, opened -> NearSearch.list(opened, account, bounds))));
        long window = found.window;
        Surroundings near = found.near;
        if (near.reached() == 0) {
            throw Accounts.unseen(account, window);
        }
        reply.writeJson(json -> {
            json.writeStartObject()
                    .writeNumberProperty("window", window)
                    .writeStringProperty("account", account.toString());
            writeCounts(near, bounds, json);
            json.writeArrayPropertyStart("accounts");
            near.accounts().forEach(each -> write(each, json));
            json.writeEndArray().writeEndObject();
        });
    }

    private void nearEach(Call call, Reply reply) {
        components.requireLinkStore();
        List<NearSearch.Start> starts = new ArrayList<>();
        NearSearch.Bounds bounds = readBody(call, starts);
        call.room().holdOnly((long) starts.size() * BYTES_PER_QUERY);
        PastWindows windows = PastWindows.of(backend);
        Map<NearSearch.Start, Surroundings> found = new HashMap<>();
        PastWindows.readTogether(
                starts.stream()
                        .filter(start -> windows.has(start.window()))
                        .distinct()
                        .toList(),
                NearSearch.Start::window,
                (some, newest) -> {
                    List<Surroundings> results =
                            search(backend.engine().open(newest), opened -> NearSearch.count(opened, some, bounds));
                    for (int i = 0; i < some.size(); i++) {
                        found.put(some.get(i), results.get(i));
                    }
                });
        reply.writeJson(json -> {
            json.writeStartObject().writeArrayPropertyStart("results");
            for (NearSearch.Start start : starts) {
                json.writeStartObject()
                        .writeStringProperty("account", start.account().toString());
                Surroundings near = found.get(start);
                if (near == null) {
                    json.writeNumberProperty("status", windows.statusOf(start.window()));
                } else {
                    json.writeNumberProperty("window", start.window())
                            .writeNumberProperty("as_of", backend.settings().startOf(start.window() + 1))
                            .writeNumberProperty("reached", near.reached());
                    writeCounts(near, bounds, json);
                }
                json.writeEndObject();
            }
            json.writeEndArray().writeEndObject();
        });
    }

    private NearSearch.Bounds readBody(Call call, List<NearSearch.Start> starts) {
        AtomicBoolean hasQueries = new AtomicBoolean();
        Map<String, Consumer<JsonParser>> readers = new HashMap<>();
        readers.put("queries", array -> {
            hasQueries.set(true);
            PastQuery.readAll(array, MAX_QUERIES, query -> {
                call.room().take(BYTES_PER_QUERY);
                starts.add(new NearSearch.Start(query.account(), backend.windowBefore(query.before())));
            });
        });
        SearchSettings settings = new SearchSettings();
        settings.addReaders(readers);
        call.jsonFieldsWithLongList(readers);
        if (!hasQueries.get()) {
            throw Problem.badRequest("The body needs the field queries");
        }
        NearSearch.Bounds bounds = settings.bounds();
        if ((long) starts.size() * bounds.limit() > MAX_REACHED) {
            throw new Problem(
                    413,
                    "With a limit of %d, one call takes at most %d queries"
                            .formatted(bounds.limit(), MAX_REACHED / bounds.limit()));
        }
        return bounds;
    }

    private <T> T search(PublishedWindow window, Function<PublishedWindow, T> search) {
        return requiringAllLinks(() -> components.searches.run(window, search));
    }

    static <T> T requiringAllLinks(Supplier<T> search) {
        try {
            return search.get();
        } catch (MissingLinksException e) {
            throw new Problem(409, Objects.requireNonNull(e.getMessage()));
        }
    }

    private static void writeCounts(Surroundings near, NearSearch.Bounds bounds, JsonGenerator json) {
        json.writeBooleanProperty("complete", near.complete()).writeObjectPropertyStart("tags");
        near.tags()
                .forEach((tag, counts) ->
                        json.writeName(tag).writeArray(Arrays.copyOf(counts, bounds.hops() + 1), 0, bounds.hops() + 1));
        json.writeEndObject();
    }

    private static void write(Surroundings.Account account, JsonGenerator json) {
        json.writeStartObject()
                .writeStringProperty("account", account.id().toString())
                .writeNumberProperty("hops", account.hops());
        if (account.busy()) {
            json.writeBooleanProperty("busy", true);
        }
        if (!account.tags().isEmpty()) {
            json.writeArrayPropertyStart("tags");
            account.tags().forEach(json::writeString);
            json.writeEndArray();
        }
        Link via = account.via();
        if (via != null) {
            json.writeObjectPropertyStart("via")
                    .writeStringProperty("src", via.src().toString())
                    .writeStringProperty("dst", via.dst().toString())
                    .writeStringProperty("kind", via.kind())
                    .writeNumberProperty("time", via.time());
            if (!account.viaBinds()) {
                json.writeBooleanProperty("binds", false);
            }
            json.writeEndObject();
        }
        json.writeEndObject();
    }
}
