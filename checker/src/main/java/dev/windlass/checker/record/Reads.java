package dev.windlass.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Digest;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.record.Nodes.Request;
import dev.windlass.checker.traffic.Accounts;
import dev.windlass.checker.traffic.Traffic;
import dev.windlass.client.LatestAccounts;
import dev.windlass.client.WindowReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Makes each kind of read, about accounts of its own choice, and records the answer. One client uses one instance. */
final class Reads {
    private static final int MAX_PAGES = 4;

    private record Answer(@Nullable Long window, Result result) {}

    /** A request, the accounts that it may answer with a 404, and how to understand a 200. */
    private record Question(Request request, int[] accounts, Nodes.Parser<Answer> parser) {}

    private final Nodes nodes;
    private final long windowMs;
    private final Consumer<Event> history;
    private final IntSupplier population;
    private final SplittableRandom random;

    Reads(Nodes nodes, long windowMs, Consumer<Event> history, IntSupplier population, SplittableRandom random) {
        this.nodes = nodes;
        this.windowMs = windowMs;
        this.history = history;
        this.population = population;
        this.random = random;
    }

    /** Reads {@code window}, or the latest if null, and returns whether the node showed it. */
    boolean read(int node, ReadKind kind, @Nullable Long window) throws InterruptedException {
        if (kind == ReadKind.LOOKUP && window == null && random.nextBoolean()) {
            return lookUpPipelined(node);
        }
        String at = window == null ? "" : parameterFor(window);
        String windowPath = "/v1/windows/" + (window == null ? "latest" : window);
        Question question = switch (kind) {
            case WINDOW -> json(Request.get(windowPath + (window == null ? "" : "?wait=1s")), Replies::summary);
            case ACCOUNT -> account(at);
            case LOOKUP -> window != null && random.nextBoolean() ? lookupEach(window) : lookup(at);
            case LABELS -> labels(at);
            case LINKS ->
                export(windowPath + "/links", reply -> new Answer(window, new Result.Export(Replies.links(reply))));
            case FULL_ACCOUNTS ->
                export(
                        "/v1/full-accounts?" + at,
                        reply -> new Answer(
                                Long.valueOf(reply.header("Windlass-Window")),
                                new Result.Export(Replies.fullAccounts(reply))));
            case MERGES -> export(windowPath + "/merges", reply -> new Answer(window, changes(windowPath, reply)));
            case MEMBERS -> members(at);
            case OWN_LINKS -> ownLinks(at);
            case TOP -> top(at);
            case PATH -> path(at);
            case SEARCH -> random.nextInt(5) == 0 ? preview(at) : search(at, window);
            case HISTORY -> ringHistory(at);
            case TAGS -> tagged(at);
            case BUSIEST -> busiest(windowPath);
            case EVENTS, WATCH -> throw new IllegalArgumentException("events are followed, not read");
        };
        var read = nodes.ask(node, question.request(), reply -> {
            Answer answer = answer(question, reply);
            return new Event.Read(kind, reply.call(), window, answer.window(), answer.result());
        });
        read.ifPresent(history);
        return read.map(Event.Read::named).isPresent();
    }

    /** Makes and records a lookup by the Redis protocol. A reply in which no account exists names no window, and so cannot be judged. */
    private boolean lookUpPipelined(int node) throws InterruptedException {
        int[] asked = someAccounts();
        long startUs = Clock.nowUs();
        LatestAccounts found = nodes.lookUpPipelined(
                        node, Arrays.stream(asked).mapToObj(Accounts::id).toList())
                .orElse(null);
        if (found == null || found.window() == null) {
            return false;
        }
        Call call = new Call(node, startUs, Clock.nowUs());
        try {
            List<JsonNode> rows =
                    found.accounts().stream().map(Reads::asInReply).toList();
            history.accept(new Event.Read(ReadKind.LOOKUP, call, null, found.window(), Replies.labelled(asked, rows)));
        } catch (Reply.MalformedException | NumberFormatException e) {
            history.accept(new Event.Malformed(call, "MGET", String.valueOf(e.getMessage())));
        }
        return true;
    }

    private static JsonNode asInReply(WindowReader.Account account) {
        ObjectNode row = JsonMapper.shared().valueToTree(account);
        return account.full() ? row : row.without("full");
    }

    /** Follows the events after window {@code last}, moving it along, until the stream breaks. */
    void followEvents(int node, AtomicLong last) throws InterruptedException {
        EventStreams.follow(nodes, node, "/v1/events", last.get(), (call, id, event) -> {
            if (event != null) {
                Reply.require(Replies.number(event, "window") == id, "event " + id + " is of another window");
                history.accept(new Event.Read(ReadKind.EVENTS, call, last.get() + 1, id, Replies.summary(event)));
                last.set(id);
            }
        });
    }

    /** Names a window by its number, by its first or last millisecond in either spelling, or as the one before the next one's. */
    private String parameterFor(long window) {
        long timeMs = random.nextBoolean() ? window * windowMs : (window + 1) * windowMs - 1;
        return switch (random.nextInt(5)) {
            case 0 -> "at=" + timeMs;
            case 1 -> "at=" + Instant.ofEpochMilli(timeMs);
            case 2 -> "before=" + (timeMs + windowMs);
            default -> "window=" + window;
        };
    }

    private static Answer answer(Question question, Reply reply) throws IOException, InterruptedException {
        if (reply.status() != 404 && reply.status() != 410) {
            return question.parser().parse(reply);
        }
        JsonNode problem = reply.problem();
        if (reply.status() == 410) {
            return new Answer(null, new Result.Gone());
        }
        return question.accounts().length > 0 && problem.hasNonNull("window")
                ? new Answer(Replies.number(problem, "window"), new Result.Unseen(question.accounts()))
                : new Answer(null, new Result.NotPublished());
    }

    private Question account(String at) {
        int[] asked = {anyAccount()};
        Request request = Request.get("/v1/accounts/" + escapedId(asked[0]) + "?" + at);
        return json(request, json -> Replies.labelled(asked, List.of(json)), asked);
    }

    /**
     * Picks accounts for a lookup. Half of the time there are at most 16, as for a payment, which the server handles by a separate
     * path.
     */
    private int[] someAccounts() {
        return IntStream.generate(this::anyAccount)
                .limit(random.nextInt(1, random.nextBoolean() ? 17 : 200))
                .toArray();
    }

    private Question lookupEach(long window) {
        int[] asked = someAccounts();
        return each("/v1/lookup-each", Map.of(), window, asked, results -> Replies.labelled(asked, results));
    }

    /** Builds a call with one query for each account. The queries have different times, which all select {@code window}. */
    private Question each(
            String path, Map<String, ?> settings, long window, int[] asked, Function<List<JsonNode>, Result> parser) {
        Map<String, Object> body = new HashMap<>(settings);
        body.put(
                "queries",
                Arrays.stream(asked)
                        .mapToObj(account -> Map.<String, Object>of(
                                "account",
                                Accounts.id(account),
                                "before",
                                (window + 1) * windowMs + random.nextLong(windowMs)))
                        .toList());
        return new Question(Request.postJson(path, body), new int[0], reply -> {
            List<JsonNode> results =
                    reply.json().required("results").valueStream().toList();
            Reply.require(results.size() == asked.length, "there is not one result for each query");
            int status = results.getFirst().path("status").asInt(200);
            if (status != 200) {
                Reply.require(status == 404 || status == 410, "a result has the status " + status);
                return new Answer(null, status == 410 ? new Result.Gone() : new Result.NotPublished());
            }
            for (JsonNode result : results) {
                Reply.require(Replies.number(result, "window") == window, "a result is of another window");
            }
            return new Answer(window, parser.apply(results));
        });
    }

    private Question lookup(String at) {
        int[] asked = someAccounts();
        List<String> ids = Arrays.stream(asked).mapToObj(Accounts::id).toList();
        return json(
                Request.postJson("/v1/lookup?" + at, Map.of("accounts", ids)),
                json -> Replies.labelled(
                        asked, json.required("results").valueStream().toList()));
    }

    /** Asks for all labels. Half the time it asks in parts, each from any node, which together must be the whole. */
    private Question labels(String at) {
        int parts = random.nextBoolean() ? 1 : random.nextInt(2, 6);
        return export("/v1/labels?" + (parts == 1 ? "" : "part=0&of=" + parts + "&") + at, reply -> {
            Digest digest = Replies.labels(reply);
            Long window = Long.valueOf(reply.header("Windlass-Window"));
            for (int part = 1; part < parts; part++) {
                Request next = Request.get("/v1/labels?part=" + part + "&of=" + parts + "&window=" + window);
                digest = digest.plus(continueWith(next.patiently(), Replies::labels));
            }
            return new Answer(window, new Result.Export(digest));
        });
    }

    private Result changes(String windowPath, Reply merges) throws IOException, InterruptedException {
        if (merges.status() != 409) {
            return new Result.Export(Replies.merges(merges));
        }
        Reply.require(
                merges.problem().required("detail").asString().contains("/splits"), "the 409 does not name /splits");
        Result.Labelled splits = continueWith(
                Request.get(windowPath + "/splits").patiently(), reply -> Replies.rows(reply, "account", "label"));
        return new Result.Relabelled(
                continueWith(
                        Request.get(windowPath + "/merges?splits=known").patiently(),
                        reply -> Replies.rows(reply, "old_label", "label", "size")),
                splits.accounts(),
                splits.labels());
    }

    private <T> T continueWith(Request request, Nodes.Parser<T> parser) throws IOException, InterruptedException {
        return nodes.ask(nodes.any(), request, parser).orElseThrow(() -> new IOException("the read broke off"));
    }

    private Question top(String at) {
        boolean byGrowth = random.nextBoolean();
        int limit = random.nextInt(1, 30);
        int maxSize = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 100);
        String path = "/v1/components?by=" + (byGrowth ? "growth" : "size") + "&limit=" + limit
                + (maxSize == Integer.MAX_VALUE ? "" : "&max_size=" + maxSize) + "&" + at;
        return json(Request.get(path), json -> {
            var components = json.required("components").valueStream().map(Replies::ranked);
            return new Result.Top(byGrowth, limit, maxSize, components.toList());
        });
    }

    /** Looks some accounts up, and asks other nodes for that window's ranking and for the tagged members of its first ring. */
    private Question tagged(String at) {
        List<String> ids = IntStream.generate(this::anyAccount)
                .limit(random.nextInt(1, 30))
                .mapToObj(Accounts::id)
                .toList();
        int limit = random.nextInt(1, 30);
        int maxSize = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 100);
        return new Question(Request.postJson("/v1/lookup?" + at, Map.of("accounts", ids)), new int[0], reply -> {
            JsonNode found = reply.json();
            long window = Replies.number(found, "window");
            Reply.require(Replies.number(found, "as_of") == (window + 1) * windowMs, "as_of is not the window's end");
            String ranking = "/v1/components?by=tag:%s&limit=%d&max_size=%d&window=%d"
                    .formatted(Tagger.TAG, limit, maxSize, window);
            var top = tagCounts(continueWith(Request.get(ranking), Reply::json).required("components"), "label");
            List<Integer> members =
                    top.isEmpty() ? List.of() : taggedMembers(top.getFirst().account(), window);
            return new Answer(
                    window,
                    new Result.Tagged(tagCounts(found.required("results"), "account"), limit, maxSize, top, members));
        });
    }

    private static List<Result.TagCount> tagCounts(JsonNode rows, String field) {
        return rows.valueStream()
                .map(row -> new Result.TagCount(
                        Replies.account(row.required(field)),
                        row.required("tags").path(Tagger.TAG).asLong(0)))
                .toList();
    }

    private List<Integer> taggedMembers(int account, long window) throws IOException, InterruptedException {
        String path =
                "/v1/components/" + escapedId(account) + "/members?limit=200&tag=" + Tagger.TAG + "&window=" + window;
        List<Integer> members = new ArrayList<>();
        for (String cursor = ""; ; ) {
            JsonNode page = continueWith(Request.get(path + cursor), Reply::json);
            page.required("members").forEach(id -> members.add(Replies.account(id)));
            if (page.required("next").isNull()) {
                return members;
            }
            cursor = "&cursor=" + escaped(page.required("next").stringValue());
        }
    }

    private Question path(String at) {
        int from = anyAccount();
        int to = random.nextBoolean() ? from ^ random.nextInt(1, Traffic.RING) : anyAccount();
        Request request = Request.get("/v1/path?from=" + escapedId(from) + "&to=" + escapedId(to) + "&" + at);
        return json(request, json -> Replies.path(from, to, json), from, to);
    }

    /** Asks what is near one account or several, or for a shortest path. */
    private Question search(String at, @Nullable Long window) {
        var search = new Result.Search(
                Stream.of("", "card", "device")
                        .filter(_ -> random.nextInt(3) == 0)
                        .toList(),
                random.nextInt(1 << random.nextInt(2, 8)),
                random.nextInt(7),
                random.nextInt(1, 1 << random.nextInt(2, 9)));
        String following = "max_degree=" + search.maxDegree()
                + search.kinds().stream().map(kind -> "&kind=" + kind).collect(Collectors.joining()) + "&" + at;
        int start = anyAccount();
        if (random.nextInt(4) == 0) {
            int to = random.nextInt(8) > 0 ? start ^ random.nextInt(1, Traffic.RING) : anyAccount();
            return json(
                    Request.get("/v1/path?shortest=true&from=" + escapedId(start) + "&to=" + escapedId(to) + "&"
                            + following),
                    json -> Replies.shortestPath(search, start, to, json));
        }
        if (window != null && random.nextBoolean()) {
            return nearEach(search, window);
        }
        String path =
                "/v1/accounts/%s/near?hops=%d&limit=%d&".formatted(escapedId(start), search.hops(), search.limit());
        return json(
                Request.get(path + following),
                json -> new Result.Near(search, List.of(Replies.surroundings(start, json))),
                start);
    }

    private Question nearEach(Result.Search search, long window) {
        int[] asked = IntStream.generate(this::anyAccount)
                .limit(random.nextInt(1, 20))
                .toArray();
        Map<String, ?> settings = Map.of(
                "kinds",
                search.kinds(),
                "max_degree",
                search.maxDegree(),
                "hops",
                search.hops(),
                "limit",
                search.limit());
        return each(
                "/v1/near-each",
                settings,
                window,
                asked,
                results -> new Result.Near(
                        search,
                        IntStream.range(0, asked.length)
                                .mapToObj(i -> Replies.surroundings(asked[i], results.get(i)))
                                .toList()));
    }

    /** Builds a preview of a random retraction. It picks pairs from one ring, since those are often linked. */
    private Question preview(String at) {
        List<Integer> accounts =
                Stream.generate(this::anyAccount).limit(random.nextInt(3)).toList();
        List<Result.Pair> pairs = Stream.generate(this::anyAccount)
                .limit(random.nextInt(accounts.isEmpty() ? 1 : 0, 12))
                .map(src -> new Result.Pair(
                        src,
                        src ^ random.nextInt(Traffic.RING),
                        random.nextInt(3) > 0 ? null : random.nextBoolean() ? "card" : ""))
                .toList();
        return json(
                Request.postJson("/v1/retractions/preview?" + at, PreviewJson.body(accounts, pairs)),
                json -> PreviewJson.result(accounts, pairs, json));
    }

    private Question ringHistory(String at) {
        int account = anyAccount();
        String path = "/v1/components/" + escapedId(account) + "/history?limit=" + random.nextInt(1, 40) + "&" + at;
        return json(Request.get(path), json -> Replies.ringHistory(account, json), account);
    }

    private Question busiest(String windowPath) {
        int limit = random.nextInt(1, 30);
        return json(
                Request.get(windowPath + "/busiest?limit=" + limit).patiently(), json -> Replies.busiest(limit, json));
    }

    private Question members(String at) {
        int account = anyAccount();
        String path = "/v1/components/" + escapedId(account) + "/members?limit=" + random.nextInt(3, 40) + "&" + at;
        return new Question(Request.get(path), new int[] {account}, reply -> {
            List<JsonNode> pages = pages(path, reply);
            JsonNode first = pages.getFirst();
            var members = new IntArrayList();
            pages.forEach(page -> page.required("members").forEach(id -> members.add(Replies.account(id))));
            var result = new Result.Members(
                    account,
                    Replies.account(first.required("label")),
                    Replies.number(first, "size"),
                    members.toIntArray(),
                    pages.getLast().required("next").isNull());
            return new Answer(Replies.number(first, "window"), result);
        });
    }

    private Question ownLinks(String at) {
        int account = anyAccount();
        String kind = random.nextInt(4) > 0 ? null : random.nextBoolean() ? "card" : "";
        String path = "/v1/accounts/" + escapedId(account) + "/links?limit="
                + random.nextInt(1, 1 << random.nextInt(2, 12)) + (kind == null ? "" : "&kind=" + kind) + "&" + at;
        return new Question(Request.get(path), new int[] {account}, reply -> {
            List<JsonNode> pages = pages(path, reply);
            return new Answer(Replies.number(pages.getFirst(), "window"), Replies.ownLinks(account, kind, pages));
        });
    }

    /** Reads the following pages from other nodes. They name no window unless the first request did, so the cursor must carry it. */
    private List<JsonNode> pages(String path, Reply first) throws IOException, InterruptedException {
        List<JsonNode> pages = new ArrayList<>(List.of(first.json()));
        while (!pages.getLast().required("next").isNull() && pages.size() < MAX_PAGES) {
            String cursor = pages.getLast().required("next").stringValue();
            pages.add(continueWith(Request.get(path + "&cursor=" + escaped(cursor)), Reply::json));
            Reply.require(
                    pages.getLast().required("window").equals(pages.getFirst().required("window")),
                    "pages of two windows");
        }
        return pages;
    }

    private static Question json(Request request, Function<JsonNode, Result> result, int... accounts) {
        return new Question(request, accounts, reply -> {
            JsonNode json = reply.json();
            return new Answer(Replies.number(json, "window"), result.apply(json));
        });
    }

    private static Question export(String path, Nodes.Parser<Answer> parser) {
        return new Question(Request.get(path).patiently(), new int[0], parser);
    }

    /** Reads trail the writers by some windows, so most draws are among accounts that are already published. */
    private int anyAccount() {
        int accounts = population.getAsInt();
        return Traffic.chooseAccount(random, random.nextInt(accounts / 2, accounts));
    }

    private static String escapedId(int account) {
        return escaped(Accounts.id(account));
    }

    private static String escaped(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
