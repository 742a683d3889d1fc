package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.READ;

import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.read.LinkReader;
import dev.windlass.engine.EngineException;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.text.Numbers;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Lists an account's own distinct links. */
record AccountLinks(Backend backend, Components components) {
    private static final int DEFAULT_LIMIT = 1_000;

    /** A page is read and sent this many links at a time, so that the largest fits the smallest node. */
    private static final int SLICE_LINKS = 2_000;

    private static final int BYTES_PER_LINK = 700;

    /** Reads one slice, given how many links are still wanted and the reader's cursor. */
    private interface Slices extends BiFunction<Integer, @Nullable String, LinkReader.Page> {}

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/accounts/{account}/links", READ, lanes.reads(), this::byPath)
                        .takingWindow("kind", "limit", "cursor"),
                get("/v1/account-links/count", READ, lanes.counts(), this::count)
                        .takingWindow("account", "cursor"),
                get("/v1/account-links", READ, lanes.reads(), this::byQuery)
                        .takingWindow("account", "kind", "limit", "cursor"));
    }

    private void byPath(Call call, Reply reply) {
        list(call.argument(AccountId::parse), call, reply);
    }

    /** Serves the form that names the account in the query, since not every id can be part of a URL's path. */
    private void byQuery(Call call, Reply reply) {
        list(call.requiredParameter("account", AccountId::parse), call, reply);
    }

    private void count(Call call, Reply reply) {
        components.requireLinkStore();
        AccountId account = call.requiredParameter("account", AccountId::parse);
        PageCursor cursor = PageCursor.of(call, backend);
        LinkReader reader = Contraction.linkReader(backend.engine().open(cursor.window()));
        call.room().holdOnly((long) SLICE_LINKS * BYTES_PER_LINK);
        LinkReader.Count count = Problem.onBadInput(() -> reader.count(account, cursor.position()))
                .orElseThrow(() -> unseen(reader, account, cursor.window()));
        reply.writeJson(json -> json.writeStartObject()
                .writeNumberProperty("window", cursor.window())
                .writeNumberProperty("links", count.links())
                .writeStringProperty("next", cursor.followedBy(count.next()))
                .writeEndObject());
    }

    private void list(AccountId account, Call call, Reply reply) {
        components.requireLinkStore();
        int limit = call.parameter("limit", Numbers.between(1, LinkReader.MAX_LINKS))
                .orElse(DEFAULT_LIMIT);
        String kind = call.parameter("kind", text -> text).orElse(null);
        PageCursor cursor = PageCursor.of(call, backend);
        boolean readsLatest =
                cursor.position() == null && backend.windowInQuery(call).isEmpty();
        LinkReader reader = Contraction.linkReader(backend.engine().open(cursor.window()));
        Slices slices = (wanted, position) -> {
            int count = Math.min(wanted, SLICE_LINKS);
            call.room().holdOnly((long) count * BYTES_PER_LINK);
            return Problem.onBadInput(() -> reader.links(account, kind, count, position))
                    .orElseThrow(() -> unseen(reader, account, cursor.window()));
        };
        LinkReader.Page first = slices.apply(limit, cursor.position());
        if (readsLatest && lacksLastTimes(first) && backend.latestWindow() > cursor.window()) {
            throw EngineException.unavailable("This read was held up until later windows had replaced its last times");
        }
        reply.writeJson(json -> {
            json.writeStartObject()
                    .writeNumberProperty("window", cursor.window())
                    .writePOJOProperty("account", account)
                    .writeArrayPropertyStart("links");
            String next = writeLinks(json, account.toString(), first, limit, slices);
            json.writeEndArray()
                    .writeStringProperty("next", cursor.followedBy(next))
                    .writeBooleanProperty("complete", first.complete())
                    .writeEndObject();
        });
    }

    private static Problem unseen(LinkReader reader, AccountId account, long window) {
        Problem unseen = Accounts.unseen(account, window);
        return reader.isRetracted(account) ? unseen.with("retracted", true) : unseen;
    }

    private static boolean lacksLastTimes(LinkReader.Page page) {
        return page.links().stream().anyMatch(link -> link.lastTime() == null);
    }

    /** Writes up to {@code limit} links, and returns the position of the next. */
    private static @Nullable String writeLinks(
            JsonGenerator json, String account, LinkReader.Page first, int limit, Slices slices) {
        LinkReader.Page slice = first;
        for (int left = limit; ; ) {
            for (LinkReader.DistinctLink link : slice.links()) {
                json.writeStartObject()
                        .writeStringProperty("src", account)
                        .writeStringProperty("dst", link.neighbour().toString())
                        .writeStringProperty("kind", link.kind())
                        .writeNumberProperty("time", link.time())
                        .writePOJOProperty("last_time", link.lastTime());
                if (!link.binds()) {
                    json.writeBooleanProperty("binds", false);
                }
                json.writeEndObject();
            }
            left -= slice.links().size();
            if (left == 0 || slice.next() == null) {
                return slice.next();
            }
            try {
                slice = slices.apply(left, slice.next());
            } catch (EngineException | Problem _) {
                // The reply has begun, so the page just ends here. The request for the next page will get the error.
                return slice.next();
            }
        }
    }
}
