package dev.windlass.server.endpoints;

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
import org.jspecify.annotations.Nullable;

/** Shows and edits the watchlists. Every call is safe to repeat. */
record Watching(Backend backend) {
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
        reply.json(Content.of(
                name, watchlists().add(call.user(), name, Accounts.setInBody(call), backend.firstUnpublished())));
    }

    void remove(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        reply.json(Content.of(name, watchlists().remove(call.user(), name, Accounts.setInBody(call))));
    }

    /** The reply names no account, since the role admin alone does not read them. */
    void handOver(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        String owner = call.jsonField("owner", value -> User.checkName(JsonValues.text("owner", value)));
        if (watchlists().handOver(call.user(), name, owner).find(name).isEmpty()) {
            throw unknown(name);
        }
        reply.json(Map.of("name", name, "owner", owner));
    }

    void delete(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        watchlists().delete(call.user(), name);
        reply.json(Map.of("name", name));
    }

    void events(Call call, Reply reply) throws IOException, InterruptedException {
        new WatchEvents(backend, call).stream(reply);
    }

    private Watchlists watchlists() {
        return backend.services().watchlists();
    }

    static Problem unknown(String name) {
        return new Problem(404, "There is no watchlist named " + name);
    }
}
