package dev.windlass.server.endpoints;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.User;
import dev.windlass.server.links.JsonValues;
import dev.windlass.server.lists.ListFullException;
import dev.windlass.server.lists.WatchedAccounts;
import dev.windlass.server.lists.Watchlists;
import dev.windlass.server.lists.Watchlists.Watchlist;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Shows and edits the watchlists. Every call is safe to repeat. */
record Watching(Backend backend) {
    record Overview(List<Entry> watchlists) {}

    record Entry(String name, @Nullable String owner, int size) {}

    record Content(String name, @Nullable String owner, AccountIds accounts) {
        static Content of(Watchlist list) {
            return new Content(list.name(), list.owner(), list.accounts().current());
        }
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
        reply.json(Content.of(watchlistsToChange()
                .add(call.user(), name, accounts, backend.firstUnpublished(), call.room()::expect)));
    }

    void remove(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        Set<AccountId> accounts = Accounts.setInBody(call);
        reply.json(Content.of(watchlistsToChange()
                .remove(call.user(), name, accounts, backend.firstUnpublished(), call.room()::expect)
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
        new WatchEvents(backend, call).stream(reply);
    }

    private Watchlists watchlists() {
        return backend.services().watchlists();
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
