package dev.windlass.server.endpoints;

import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.lists.Watchlists;
import dev.windlass.server.lists.Watchlists.Watched;
import dev.windlass.server.lists.Watchlists.Watchlist;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Shows and edits the watchlists. Every call is safe to repeat. */
record Watching(Backend backend) {
    record Overview(List<Entry> watchlists) {}

    record Entry(String name, int size) {}

    record Content(String name, List<String> accounts) {
        static Content of(Watchlist list) {
            return new Content(
                    list.name(), list.accounts().stream().map(Watched::account).toList());
        }
    }

    void all(Call call, Reply reply) {
        reply.json(new Overview(backend.services().watchlists().all().stream()
                .map(list -> new Entry(list.name(), list.accounts().size()))
                .toList()));
    }

    void one(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        reply.json(Content.of(backend.services().watchlists().find(name).orElseThrow(() -> unknown(name))));
    }

    void add(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        reply.json(Content.of(
                backend.services().watchlists().add(name, Accounts.setInBody(call), backend.firstUnpublished())));
    }

    void remove(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        reply.json(Content.of(backend.services()
                .watchlists()
                .remove(name, Accounts.setInBody(call))
                .orElseThrow(() -> unknown(name))));
    }

    void delete(Call call, Reply reply) {
        String name = call.argument(Watchlists::checkName);
        backend.services().watchlists().delete(name);
        reply.json(Map.of("name", name));
    }

    void events(Call call, Reply reply) throws IOException, InterruptedException {
        new WatchEvents(backend, call).stream(reply);
    }

    static Problem unknown(String name) {
        return new Problem(404, "There is no watchlist named " + name);
    }
}
