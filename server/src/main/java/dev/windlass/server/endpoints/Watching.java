package dev.windlass.server.endpoints;

import dev.windlass.components.link.AccountId;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.User;
import dev.windlass.server.links.JsonValues;
import dev.windlass.server.lists.Watchlists;
import dev.windlass.server.lists.Watchlists.All;
import dev.windlass.server.lists.Watchlists.Watched;
import dev.windlass.server.lists.Watchlists.Watchlist;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Shows and edits the watchlists. Every call is safe to repeat. */
record Watching(Backend backend) {
    /** All lists are one stored value of up to 900,000 bytes, which a change encodes, sends, and reads back as objects. */
    static final int BYTES_PER_CHANGE = 8 << 20;

    record Overview(List<Entry> watchlists) {}

    record Entry(String name, @Nullable String owner, int size) {}

    record Content(String name, @Nullable String owner, List<String> accounts) {
        static Content of(String name, All all) {
            Watchlist list = all.find(name).orElseThrow(() -> unknown(name));
            return new Content(
                    name,
                    all.ownerOf(name).orElse(null),
                    list.accounts().stream().map(Watched::account).toList());
        }
    }

    void all(Call call, Reply reply) {
        All all = watchlists().read();
        reply.json(new Overview(all.lists().stream()
                .map(list -> new Entry(
                        list.name(),
                        all.ownerOf(list.name()).orElse(null),
                        list.accounts().size()))
                .toList()));
    }

    void one(Call call, Reply reply) {
        reply.json(Content.of(call.argument(Watchlists::checkName), watchlists().read()));
    }

    void add(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        Set<AccountId> accounts = accountsToChange(call);
        reply.json(Content.of(name, watchlists().add(call.user(), name, accounts, backend.firstUnpublished())));
    }

    void remove(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        Set<AccountId> accounts = accountsToChange(call);
        reply.json(Content.of(name, watchlists().remove(call.user(), name, accounts, backend.firstUnpublished())));
    }

    /** The reply names no account, since the role admin alone does not read them. */
    void handOver(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        String owner = call.jsonField("owner", value -> User.checkName(JsonValues.text("owner", value)));
        call.room().take(BYTES_PER_CHANGE);
        if (watchlists().handOver(call.user(), name, owner).find(name).isEmpty()) {
            throw unknown(name);
        }
        reply.json(Map.of("name", name, "owner", owner));
    }

    void delete(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        call.room().take(BYTES_PER_CHANGE);
        watchlists().delete(call.user(), name);
        reply.json(Map.of("name", name));
    }

    void events(Call call, Reply reply) throws IOException, InterruptedException {
        new WatchEvents(backend, call).stream(reply);
    }

    static Set<AccountId> accountsToChange(Call call) {
        Set<AccountId> accounts = Accounts.setInBody(call);
        call.room().take(BYTES_PER_CHANGE);
        return accounts;
    }

    private Watchlists watchlists() {
        return backend.services().watchlists();
    }

    static Problem unknown(String name) {
        return new Problem(404, "There is no watchlist named " + name);
    }
}
