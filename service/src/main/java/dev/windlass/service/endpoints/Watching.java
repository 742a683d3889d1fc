package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.endpoints.Routes.post;
import static dev.windlass.server.http.Access.ADMIN;
import static dev.windlass.server.http.Access.OWN_LISTS;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.endpoints.Routes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.server.http.User;
import dev.windlass.server.input.JsonValues;
import dev.windlass.server.stored.ListFullException;
import dev.windlass.service.lists.WatchedAccounts;
import dev.windlass.service.lists.Watchlists;
import dev.windlass.service.lists.Watchlists.Watchlist;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Shows and edits the watchlists. Every call is safe to repeat. */
record Watching(
        Backend backend, Components components, SharedWork<WatchEvents.EventId, List<WatchEvents.Slice>> shared) {
    Watching(Backend backend, Components components) {
        this(backend, components, new SharedWork<>());
    }

    record Overview(List<Entry> watchlists) {}

    record Entry(String name, @Nullable String owner, int size) {}

    record Content(String name, @Nullable String owner, AccountIds accounts) {
        static Content of(Watchlist list) {
            return new Content(list.name(), list.owner(), list.accounts().current());
        }
    }

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/watchlists", READ, lanes.lists(), this::all),
                get("/v1/watchlists/{name}", READ, lanes.lists(), this::one),
                post("/v1/watchlists/{name}/add", OWN_LISTS, lanes.lists(), this::add)
                        .withBody(),
                post("/v1/watchlists/{name}/remove", OWN_LISTS, lanes.lists(), this::remove)
                        .withBody(),
                post("/v1/watchlists/{name}/owner", ADMIN, lanes.lists(), this::handOver)
                        .withBody(),
                Routes.delete("/v1/watchlists/{name}", OWN_LISTS, lanes.lists(), this::delete),
                get("/v1/watchlists/{name}/events", READ, lanes.watchers(), this::events)
                        .takingWindow());
    }

    void all(Call call, Reply reply) {
        reply.json(new Overview(watchlists().index().entries().stream()
                .map(list -> new Entry(
                        list.place().name(), list.owner(), list.place().size()))
                .toList()));
    }

    void one(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        reply.json(Content.of(watchlists().read(name, call.room()::expect).orElseThrow(() -> unknown(name))));
    }

    void add(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        Set<AccountId> accounts = Accounts.setInBody(call);
        ListFullException.requireAtMost(WatchedAccounts.MAX_ACCOUNTS, accounts.size(), "A watchlist", "accounts");
        reply.json(Content.of(
                watchlistsToChange().add(call.user(), name, accounts, backend::firstUnpublished, call.room()::expect)));
    }

    void remove(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        Set<AccountId> accounts = Accounts.setInBody(call);
        reply.json(Content.of(watchlistsToChange()
                .remove(call.user(), name, accounts, backend::firstUnpublished, call.room()::expect)
                .orElseThrow(() -> unknown(name))));
    }

    /** The reply names no account, since the role admin alone does not read them. */
    void handOver(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        String owner = call.jsonField("owner", value -> User.checkName(JsonValues.text("owner", value)));
        if (!watchlistsToChange().handOver(call.user(), name, owner)) {
            throw unknown(name);
        }
        reply.json(Map.of("name", name, "owner", owner));
    }

    void delete(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        watchlistsToChange().delete(call.user(), name);
        reply.json(Map.of("name", name));
    }

    void events(Call call, Reply reply) throws IOException, InterruptedException {
        new WatchEvents(backend, components, shared, call).stream(reply);
    }

    private Watchlists watchlists() {
        return components.services().watchlists();
    }

    private Watchlists watchlistsToChange() {
        Watchlists lists = watchlists();
        backend.requireNoRestore();
        return lists;
    }

    static Problem unknown(String name) {
        return new Problem(404, "There is no watchlist named " + name);
    }
}
