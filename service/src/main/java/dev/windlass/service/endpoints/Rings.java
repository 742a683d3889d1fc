package dev.windlass.service.endpoints;

import static dev.windlass.server.endpoints.Routes.get;
import static dev.windlass.server.http.Access.READ;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader;
import dev.windlass.engine.EngineException;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.Lanes;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Problem;
import dev.windlass.server.http.Reply;
import dev.windlass.server.http.Route;
import dev.windlass.text.Numbers;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The reads with which an analyst investigates a component. */
record Rings(Backend backend, Components components) {
    private static final int DEFAULT_MEMBERS = 1_000;
    private static final int DEFAULT_LIMIT = 100;

    /** A page is read and sent this many members at a time, so that the largest fits the smallest node. */
    private static final int SLICE_MEMBERS = 10_000;

    private static final int BYTES_PER_LINK = 500;

    private static final String BY_TAG = "tag:";

    private interface Ranking {
        List<RingReader.Ring> top(RingReader reader, int limit, long maxSize);
    }

    private interface Slices {
        /** Reads one slice, of no more than {@code count} members. */
        RingReader.Members read(int count, @Nullable String position);
    }

    record Top(long window, List<RingReader.Ring> components) {}

    record Tags(long window, List<String> tags) {}

    record Path(
            long window,
            boolean connected,
            @Nullable List<Link> links,
            boolean earliest,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<AccountId> unseen) {}

    record History(
            long window,
            AccountId label,
            long size,
            @Nullable Long formedWindow,
            List<RingReader.Merge> merges,
            boolean more,
            boolean earliest) {}

    List<Route> routes(Lanes lanes) {
        return List.of(
                get("/v1/components", READ, lanes.reads(), this::top).takingWindow("by", "limit", "max_size"),
                get("/v1/components/{account}/members", READ, lanes.reads(), this::members)
                        .takingWindow("limit", "cursor", "tag"),
                get("/v1/components/{account}/history", READ, lanes.reads(), this::history)
                        .takingWindow("limit"),
                get("/v1/components/members", READ, lanes.reads(), this::membersByQuery)
                        .takingWindow("account", "limit", "cursor", "tag"),
                get("/v1/components/history", READ, lanes.reads(), this::historyByQuery)
                        .takingWindow("account", "limit"),
                get("/v1/tags", READ, lanes.reads(), this::tags).takingWindow(),
                get("/v1/path", READ, lanes.reads(), this::path)
                        .takingWindow("from", "to", "shortest", Searches.KIND, "max_degree"));
    }

    void members(Call call, Reply reply) {
        members(call.argument(AccountId::parse), call, reply);
    }

    /** Serves the form that names the account in the query, since not every id can be part of a URL's path. */
    void membersByQuery(Call call, Reply reply) {
        members(call.requiredParameter("account", AccountId::parse), call, reply);
    }

    private void members(AccountId account, Call call, Reply reply) {
        int limit = limit(call, DEFAULT_MEMBERS, RingReader.MAX_MEMBERS);
        PageCursor cursor = PageCursor.of(call, backend);
        long window = cursor.window();
        Optional<String> tag = call.parameter("tag", TagRows::checkName);
        RingReader reader = components.ringReader(window);
        Slices slices = (count, position) -> {
            // The answers that bring the members are charged separately, as they arrive.
            int wanted = Math.min(count, SLICE_MEMBERS);
            call.room().holdOnly((long) wanted * AccountId.MAX_BYTES);
            return Problem.onBadInput(() -> tag.isPresent()
                            ? reader.membersWithTag(account, tag.get(), wanted, position)
                            : reader.members(account, wanted, position))
                    .orElseThrow(() -> Accounts.unseen(account, window));
        };
        RingReader.Members first = slices.read(limit, cursor.position());
        reply.writeJson(json -> {
            json.writeStartObject()
                    .writeNumberProperty("window", window)
                    .writePOJOProperty("label", first.label())
                    .writeNumberProperty("size", first.size())
                    .writePOJOProperty("tags", first.tags())
                    .writeArrayPropertyStart("members");
            String next = writeMembers(json, first, limit, slices);
            json.writeEndArray()
                    .writeStringProperty("next", cursor.followedBy(next))
                    .writeEndObject();
        });
    }

    /** Writes up to {@code limit} members, and returns the position of the next. */
    private static @Nullable String writeMembers(
            JsonGenerator json, RingReader.Members first, int limit, Slices slices) {
        RingReader.Members slice = first;
        for (int left = limit; ; ) {
            for (int i = 0; i < slice.members().size(); i++) {
                json.writePOJO(slice.members().get(i));
            }
            left -= slice.members().size();
            // A slice that is not full has searched for as long as one call should, so the page ends.
            if (left == 0 || slice.next() == null || slice.members().size() < SLICE_MEMBERS) {
                return slice.next();
            }
            try {
                slice = slices.read(left, slice.next());
            } catch (EngineException | Problem _) {
                // The reply has begun, so the page just ends here. The request for the next page will get the error.
                return slice.next();
            }
        }
    }

    void top(Call call, Reply reply) {
        Ranking ranking = call.parameter("by", Rings::parseRanking).orElseGet(() -> parseRanking("size"));
        int limit = limit(call, DEFAULT_LIMIT, RingReader.MAX_RINGS);
        long maxSize = call.parameter("max_size", Numbers::parse).orElse(Long.MAX_VALUE);
        long window = backend.windowFor(call);

        RingReader reader = components.ringReader(window);
        List<RingReader.Ring> rings = Problem.onBadInput(() -> ranking.top(reader, limit, maxSize));
        call.room().holdOnly((long) rings.size() * Accounts.BYTES_PER_RESULT);
        reply.json(new Top(window, rings));
    }

    void tags(Call call, Reply reply) {
        long window = backend.windowFor(call);
        reply.json(new Tags(window, components.ringReader(window).tagNames()));
    }

    void path(Call call, Reply reply) {
        AccountId from = call.requiredParameter("from", AccountId::parse);
        AccountId to = call.requiredParameter("to", AccountId::parse);
        if (call.parameter("shortest", Rings::parseBoolean).orElse(false)) {
            new Searches(backend, components).shortestPath(from, to, call, reply);
            return;
        }
        if (!call.parameters("kind").isEmpty() || !call.parameters("max_degree").isEmpty()) {
            throw Problem.badRequest("The parameters 'kind' and 'max_degree' need shortest=true");
        }
        long window = backend.windowFor(call);
        RingReader.Path path;
        try {
            path = components.ringReader(window).path(from, to);
        } catch (RingReader.PathOutOfReachException e) {
            throw new Problem(503, String.valueOf(e.getMessage()));
        }
        call.room().take(path.links() == null ? 0 : (long) path.links().size() * BYTES_PER_LINK);
        reply.json(new Path(window, path.connected(), path.links(), path.earliest(), path.unseen()));
    }

    void history(Call call, Reply reply) {
        history(call.argument(AccountId::parse), call, reply);
    }

    void historyByQuery(Call call, Reply reply) {
        history(call.requiredParameter("account", AccountId::parse), call, reply);
    }

    private void history(AccountId account, Call call, Reply reply) {
        int limit = limit(call, DEFAULT_LIMIT, RingReader.MAX_MERGES);
        long window = backend.windowFor(call);
        call.room().expect((long) limit * (BYTES_PER_LINK + Accounts.BYTES_PER_RESULT));
        RingReader.History ring = components
                .ringReader(window)
                .history(account, limit)
                .map(found -> found.earliest() ? found : byTimesOfLinks(found))
                .orElseThrow(() -> Accounts.unseen(account, window));
        reply.json(new History(
                window, ring.label(), ring.size(), ring.formedWindow(), ring.merges(), ring.more(), ring.earliest()));
    }

    /** Links that were chosen anew joined in the window of a retraction. An analyst wants the windows in which they came. */
    private RingReader.History byTimesOfLinks(RingReader.History ring) {
        List<RingReader.Merge> merges = ring.merges().stream()
                .map(merge -> new RingReader.Merge(
                        backend.settings().windowOf(merge.link().time()), merge.label(), merge.size(), merge.link()))
                .sorted(Comparator.comparingLong(merge -> -merge.link().time()))
                .toList();
        Long formed = ring.formedWindow();
        // If a merge is older than the window in which the ring was said to be formed, that window is wrong, and the
        // true one is unknown.
        if (formed != null && !merges.isEmpty() && merges.getLast().window() < formed) {
            formed = null;
        }
        return new RingReader.History(ring.label(), ring.size(), formed, merges, ring.more(), /* earliest= */ false);
    }

    private static int limit(Call call, int fallback, int max) {
        return call.parameter("limit", Numbers.between(1, max)).orElse(fallback);
    }

    static boolean parseBoolean(String text) {
        if (!text.equals("true") && !text.equals("false")) {
            throw new IllegalArgumentException("it must be true or false");
        }
        return text.equals("true");
    }

    private static Ranking parseRanking(String text) {
        if (text.startsWith(BY_TAG)) {
            String tag = TagRows.checkName(text.substring(BY_TAG.length()));
            return (reader, limit, maxSize) -> reader.topByTag(tag, limit, maxSize);
        }
        RingReader.Order order = switch (text) {
            case "size" -> RingReader.Order.SIZE;
            case "growth" -> RingReader.Order.GROWTH;
            default -> throw new IllegalArgumentException("it must be size or growth, or tag:NAME");
        };
        return (reader, limit, maxSize) -> reader.top(order, limit, maxSize);
    }
}
