package dev.windlass.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.windlass.client.Batch;
import dev.windlass.client.Turn;
import dev.windlass.client.Writers;
import dev.windlass.engine.KeyState;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.server.backup.SavedTurns;
import dev.windlass.server.backup.TopicPlaces;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The write side of a cluster, which can take a batch and then lose its own reply. */
public final class ModelCluster implements AutoCloseable {
    static final long WINDOW_MILLIS = 1_000;

    public static final int MAX_MEMO_CHARS = 4_096;
    private static final int FUTURE_WINDOWS = 8;
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    /** A turn that came with a second body. An empty one is how a feed shuts out its predecessor's batch, at any rebalance. */
    record Reuse(String key, long turn, boolean isEitherEmpty) {}

    private record Decided(String body, Object verdict, long turn, String memo, long window) {}

    /**
     * Asked for each batch, whether its reply is lost. An empty batch loses only its first reply, since no link can come before that
     * is answered.
     */
    volatile BooleanSupplier losesReply = () -> false;

    volatile int maxBodyBytes = 4 << 20;

    /** If set, only batches that the first open window waits for are accepted. */
    volatile boolean isFullOfLaterWindows;

    /** If set, not even the batches that the first open window waits for are accepted, unless they have a link for that window. */
    volatile boolean isOutOfMemory;

    /** A batch is refused if it has a link whose time passes this test. */
    volatile LongPredicate refusesTime = _ -> false;

    /** The last batch that was refused for a link's time, for a test to send later as a slow network would. */
    volatile @Nullable Batch lastRefused;

    /** If set, the status is that of a node which is starting, and has the wrong clock. Batches are still accepted. */
    volatile boolean isUnsure;

    /** While this window is open, the cluster is not ready. */
    volatile long lastWindowOfShortage = -1;

    /** The {@code until} of each pending retraction. */
    volatile List<Long> retractedUntil = List.of();

    /** The time from which each pending retraction matches all links. */
    volatile long retractedFrom;

    volatile Map<String, Integer> caps = Map.of();

    /** The src whose links are denied. */
    volatile String denied = "denied";

    volatile boolean isDown;
    volatile boolean hasRunRelease5;
    volatile long clockLeadMillis;
    volatile long graceMillis;
    public volatile String id = "first";

    /** How long after its window's end a writer would have lapsed, at the least. */
    volatile long shortestHoldMillis = Long.MAX_VALUE;

    volatile boolean isSole;

    /** How many marks the groups' writers have sent. */
    final AtomicLong marks = new AtomicLong();

    /** Whether a batch has come that names no registered writer. */
    volatile boolean hasPlainSender;

    /** Whether a restored cluster has yet to hear that all senders are there. */
    volatile boolean awaitsSenders;

    /**
     * The window of the earliest mark among a replay's writers other than the Kafka groups, or {@link Long#MAX_VALUE} if there are
     * none.
     */
    volatile long windowOfOthers = Long.MAX_VALUE;

    /** The writers of a replay that have said that they have caught up. */
    final Set<String> caughtUp = ConcurrentHashMap.newKeySet();

    final Set<String> releasedHolds = ConcurrentHashMap.newKeySet();

    final Set<Reuse> reuses = ConcurrentHashMap.newKeySet();

    private final Set<String> pushedBack = new HashSet<>();
    private final HttpServer server;
    private final Map<String, Decided> decided = new HashMap<>();
    private final List<String> accepted = new ArrayList<>();
    private final List<String> stamps = new ArrayList<>();
    private long firstOpenWindow;
    private boolean onWallClock;
    private int unsureAnswers;
    private @Nullable SavedTurns backup;
    private long restoredWindow;
    private long greatestReplayedWindow;

    /** The writers that are replaying. One stays here beyond the switch to the wall clock, until it has caught up. */
    private final Set<String> replaying = new HashSet<>();

    private final Map<String, Long> heldWindows = new HashMap<>();

    /** The window of each hold. Holds keep windows open, but unlike the writers in {@link #heldWindows} never close any in a replay. */
    private final Map<String, Long> windowsOfHolds = new HashMap<>();

    public ModelCluster() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handle);
        server.start();
    }

    public URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    /** Returns the src of every accepted link, and each change of a tag with its sign, as often as it was counted. */
    public synchronized List<String> accepted() {
        return List.copyOf(accepted);
    }

    /** Returns {@code SRC@TIME} for every accepted link and change, with the time at which it counts. */
    synchronized List<String> stamps() {
        return List.copyOf(stamps);
    }

    synchronized long firstOpenWindow() {
        if (onWallClock) {
            long present = time() / WINDOW_MILLIS;
            firstOpenWindow =
                    Math.max(firstOpenWindow, heldWindows.values().stream().reduce(present, Math::min));
        }
        if (isReplaying() && !awaitsSenders) {
            long least = heldWindows.values().stream().reduce(windowOfOthers, Math::min);
            long replayed = least == Long.MAX_VALUE ? greatestReplayedWindow : least;
            firstOpenWindow =
                    Math.max(firstOpenWindow, windowsOfHolds.values().stream().reduce(replayed, Math::min));
        }
        return firstOpenWindow;
    }

    private boolean isReplaying() {
        return backup != null && !onWallClock;
    }

    private Writers.Receipt receiptOf(String writer, long mark) {
        return new Writers.Receipt(
                mark,
                firstOpenWindow(),
                false,
                0,
                time(),
                WINDOW_MILLIS,
                graceMillis,
                replaying.contains(writer),
                isReplaying() && awaitsSenders);
    }

    private void noteInReplay(String writer, long mark, boolean isCaughtUp) {
        if (isCaughtUp) {
            caughtUp.add(writer);
        }
        if (isReplaying()) {
            replaying.add(writer);
            greatestReplayedWindow = Math.max(greatestReplayedWindow, mark / WINDOW_MILLIS);
        } else if (isCaughtUp) {
            replaying.remove(writer);
        }
    }

    /** A batch whose verdict a key holds. One without a turn has the number 0. */
    record Held(String key, long turn, String memo, String body) {}

    synchronized List<Held> held() {
        List<Held> held = new ArrayList<>();
        new TreeMap<>(decided)
                .forEach((key, batch) -> held.add(new Held(key, batch.turn(), batch.memo(), batch.body())));
        return held;
    }

    synchronized int unsureAnswers() {
        return unsureAnswers;
    }

    synchronized boolean isHeld() {
        return !heldWindows.isEmpty() || !windowsOfHolds.isEmpty();
    }

    synchronized Set<String> holds() {
        return Set.copyOf(heldWindows.keySet());
    }

    synchronized void closeBefore(long window) {
        firstOpenWindow = window;
    }

    synchronized long latestMarkedWindow() {
        return heldWindows.values().stream().reduce(0L, Math::max);
    }

    /** Returns what a backup of a closed window tells sources. */
    synchronized SavedTurns backUp(long window) {
        Map<String, KeyState> keys = new HashMap<>();
        decided.forEach((key, batch) -> keys.put(
                key.replace("of=tags", Submission.orderedKey("")),
                new KeyState(
                        new dev.windlass.engine.Turn(batch.turn(), batch.memo()),
                        new Verdict(batch.window() * WINDOW_MILLIS, Long.MAX_VALUE, new byte[0], 0))));
        SavedTurns inherited = Objects.requireNonNullElse(backup, SavedTurns.NONE);
        return new TopicPlaces(key -> keys.getOrDefault(key, KeyState.UNKNOWN), window, WINDOW_MILLIS)
                .save(hasRunRelease5 ? inherited.withUnlistedTags() : inherited, holds());
    }

    /** Becomes another cluster, which has accepted nothing since its restore. */
    synchronized void restore(long window, SavedTurns saved) {
        id += "-restored";
        backup = saved;
        restoredWindow = window;
        firstOpenWindow = window + 1;
        decided.clear();
        accepted.clear();
        stamps.clear();
        heldWindows.clear();
        windowsOfHolds.clear();
        greatestReplayedWindow = 0;
    }

    /** Forgets the keys without a turn, as a real cluster does after an hour. */
    synchronized void forgetKeys() {
        decided.values().removeIf(verdict -> verdict.turn() == 0);
    }

    private long time() {
        return System.currentTimeMillis() + clockLeadMillis;
    }

    synchronized void useWallClock() {
        onWallClock = true;
    }

    private synchronized void handle(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        String meant = exchange.getRequestHeaders().getFirst("Windlass-Cluster");
        if (isDown || (meant != null && !meant.equals(id))) {
            reply(exchange, isDown ? 503 : 412, Map.of());
            return;
        }
        switch (exchange.getRequestURI().getPath()) {
            case "/v1/links" -> {
                hasPlainSender |=
                        !heldWindows.containsKey(exchange.getRequestHeaders().getFirst("Windlass-Writer"));
                if (body.length() > maxBodyBytes) {
                    reply(exchange, 413, Map.of());
                    return;
                }
                if (body.matches("(?s)\"src\",\"dst\",\\d+,\"time\"\n.*")) {
                    reply(exchange, 400, Map.of("detail", "The header is in the wrong order"));
                    return;
                }
                // An empty batch needs no room for input, but a node's room for keys can be full for a moment.
                if (body.isEmpty()
                        && (isFullOfLaterWindows || isOutOfMemory)
                        && pushedBack.add(exchange.getRequestHeaders().getFirst("Idempotency-Key") + " "
                                + turnOf(exchange.getRequestHeaders()).number())) {
                    reply(exchange, 429, Map.of());
                    return;
                }
                if (isFullOfLaterWindows
                        && !body.isEmpty()
                        && firstWaitingTime(exchange, body) / WINDOW_MILLIS > firstOpenWindow()) {
                    reply(exchange, 429, Map.of());
                    return;
                }
                if (body.lines()
                        .dropWhile("src,dst,time,kind"::equals)
                        .anyMatch(line -> refusesTime.test(Long.parseLong(srcAndTime(line)[1])))) {
                    lastRefused = Batch.ofCsv(
                                    exchange.getRequestHeaders().getFirst("Idempotency-Key"), body.getBytes(UTF_8))
                            .inTurn(turnOf(exchange.getRequestHeaders()));
                    reply(exchange, 429, Map.of());
                    return;
                }
                if (isOutOfMemory
                        && !body.isEmpty()
                        && body.lines()
                                .allMatch(line ->
                                        Long.parseLong(srcAndTime(line)[1]) / WINDOW_MILLIS > firstOpenWindow())) {
                    reply(exchange, 429, Map.of());
                    return;
                }
                String query =
                        Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "");
                long until = query.contains("until=")
                        ? Long.parseLong(query.replaceAll(".*until=([0-9]+).*", "$1"))
                        : (onWallClock ? Long.MAX_VALUE : (firstOpenWindow + FUTURE_WINDOWS + 1) * WINDOW_MILLIS);
                takeTurn(exchange, "", body, () -> decide(body, until, query.contains("late=restamp")));
            }
            case String path
            when path.startsWith("/v1/tags/") -> {
                List<String> changes = JSON.readTree(body)
                        .get("accounts")
                        .valueStream()
                        .map(account -> (path.endsWith("/add") ? "+" : "-") + account.asString())
                        .toList();
                takeTurn(exchange, "of=tags", String.join("", changes), () -> {
                    accepted.addAll(changes);
                    changes.forEach(change -> stamps.add(change + "@" + firstOpenWindow() * WINDOW_MILLIS));
                    return Map.of("window", firstOpenWindow());
                });
            }
            case String path
            when "of=backup".equals(exchange.getRequestURI().getQuery()) ->
                reply(exchange, 200, Objects.requireNonNull(backup).turnOf(path.substring("/v1/keys/".length())));
            case String path
            when path.startsWith("/v1/keys/") -> {
                Decided known = decided.getOrDefault(
                        Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "")
                                + path.substring("/v1/keys/".length()),
                        new Decided("", "", 0, "", 0));
                reply(exchange, 200, Map.of("number", known.turn(), "memo", known.memo()));
            }
            case "/v1/writers" -> {
                List<Writers.Writer> writers = new ArrayList<>();
                heldWindows.forEach((name, window) -> writers.add(new Writers.Writer(name, window * WINDOW_MILLIS)));
                reply(exchange, 200, Map.of("writers", writers));
            }
            case "/v1/removals" -> {
                StringBuilder csv = new StringBuilder("retraction,state,by,from,to,digest,until\n");
                retractedUntil.forEach(
                        until -> csv.append("r,pending,seen,%d,%d,,%d\n".formatted(retractedFrom, until, until)));
                csv.append(exchange.getRequestHeaders().getFirst("Windlass-End-Mark"))
                        .append('\n');
                reply(exchange, 200, csv.toString().getBytes(UTF_8));
            }
            case String path when path.equals("/v1/watermark") && isReplaying() -> reply(exchange, 403, Map.of());
            case "/v1/watermark" -> {
                firstOpenWindow = Math.max(
                        firstOpenWindow, JSON.readTree(body).get("time").asLong() / WINDOW_MILLIS);
                reply(exchange, 200, Map.of());
            }
            case String path
            when path.startsWith("/v1/writers/") && exchange.getRequestMethod().equals("DELETE") -> {
                heldWindows.remove(path.substring("/v1/writers/".length()));
                replaying.remove(path.substring("/v1/writers/".length()));
                reply(exchange, 200, Map.of());
            }
            case String path
            when path.startsWith("/v1/writers/") && !path.startsWith("/v1/writers/kafka-") ->
                // A test's own client holds nothing.
                reply(exchange, 200, receiptOf(path, 0));
            case String path
            when path.startsWith("/v1/writers/") -> {
                JsonNode call = JSON.readTree(body);
                long mark = call.get("mark").asLong();
                long expiry =
                        time() + Long.parseLong(call.get("timeout").asString().replace("ms", ""));
                shortestHoldMillis = Math.min(shortestHoldMillis, expiry - (mark + WINDOW_MILLIS));
                marks.incrementAndGet();
                isSole = call.get("sole").asBoolean();
                String writer = path.substring("/v1/writers/".length());
                heldWindows.merge(writer, mark / WINDOW_MILLIS, Math::max);
                noteInReplay(writer, mark, call.path("caught_up").asBoolean(false));
                reply(exchange, 200, receiptOf(writer, mark));
            }
            case String path
            when path.startsWith("/v1/holds/") -> {
                String hold = path.substring("/v1/holds/".length());
                if (exchange.getRequestMethod().equals("DELETE")) {
                    releasedHolds.add(hold);
                    windowsOfHolds.keySet().removeIf(name -> name.equals(hold) || name.startsWith(hold + "."));
                } else {
                    String time = exchange.getRequestURI().getQuery().replaceAll(".*time=([0-9]+).*", "$1");
                    windowsOfHolds.merge(hold, Long.parseLong(time) / WINDOW_MILLIS, Math::max);
                }
                reply(exchange, 200, Map.of());
            }
            case String _
            when isUnsure -> {
                unsureAnswers++;
                reply(
                        exchange,
                        200,
                        Map.of(
                                "ready",
                                false,
                                "clock",
                                "wall",
                                "window_ms",
                                WINDOW_MILLIS,
                                "future_windows",
                                FUTURE_WINDOWS,
                                "nodes",
                                List.of()));
            }
            default ->
                reply(
                        exchange,
                        200,
                        Map.ofEntries(
                                Map.entry("ready", firstOpenWindow > lastWindowOfShortage),
                                Map.entry("clock", onWallClock ? "wall" : "manual"),
                                Map.entry("window_ms", WINDOW_MILLIS),
                                Map.entry("future_windows", FUTURE_WINDOWS),
                                Map.entry("first_open_window", firstOpenWindow()),
                                Map.entry("cluster_time", time()),
                                Map.entry("cluster_id", id),
                                Map.entry("restored", backup != null),
                                Map.entry("replaying", isReplaying()),
                                Map.entry("awaiting_senders", isReplaying() && awaitsSenders),
                                Map.entry("caps", caps),
                                Map.entry("restored_window", restoredWindow),
                                Map.entry("nodes", List.of(Map.of("id", 0, "state", "up")))));
        }
    }

    private void takeTurn(HttpExchange exchange, String keySpace, String body, Supplier<Object> verdict)
            throws IOException {
        Headers headers = exchange.getRequestHeaders();
        long turn = turnOf(headers).number();
        String memo = turnOf(headers).memo();
        if (memo.length() > MAX_MEMO_CHARS) {
            reply(exchange, 400, Map.of("detail", "The memo is too long"));
            return;
        }
        String key = keySpace + headers.getFirst("Idempotency-Key");
        Decided before = decided.get(key);
        Decided first = decided.compute(
                key,
                (_, known) -> known != null && known.turn() >= turn
                        ? known
                        : new Decided(body, verdict.get(), turn, memo, firstOpenWindow));
        if (first.turn() > turn) {
            reply(exchange, 409, Map.of());
        } else if (first.body().equals(body)) {
            boolean mayLose = !body.isEmpty() || !first.equals(before);
            reply(exchange, mayLose && losesReply.getAsBoolean() ? 503 : 200, first.verdict());
        } else {
            reuses.add(new Reuse(key, turn, body.isEmpty() || first.body().isEmpty()));
            reply(exchange, 422, Map.of());
        }
    }

    private static Turn turnOf(Headers headers) {
        return new Turn(
                Long.parseLong(Objects.requireNonNullElse(headers.getFirst("Windlass-Turn"), "0")),
                Objects.requireNonNullElse(headers.getFirst("Windlass-Memo"), ""));
    }

    private static long firstWaitingTime(HttpExchange exchange, String body) {
        return Stream.concat(
                        Stream.ofNullable(exchange.getRequestHeaders().getFirst("Windlass-Holding")),
                        body.lines().map(line -> srcAndTime(line)[1]))
                .mapToLong(Long::parseLong)
                .min()
                .orElseThrow();
    }

    private Object decide(String body, long until, boolean restamps) {
        List<Object> rejected = new ArrayList<>();
        List<Object> restamped = new ArrayList<>();
        List<String[]> links = body.lines()
                .dropWhile("src,dst,time,kind"::equals)
                .map(ModelCluster::srcAndTime)
                .toList();
        for (int index = 0; index < links.size(); index++) {
            long time = Long.parseLong(links.get(index)[1]);
            if ((!restamps && time < firstOpenWindow() * WINDOW_MILLIS) || time >= until) {
                rejected.add(Map.of("index", index, "reason", time >= until ? "future" : "late"));
            } else if (links.get(index)[0].equals(denied)) {
                rejected.add(Map.of("index", index, "reason", "denied"));
            } else {
                accepted.add(links.get(index)[0]);
                stamps.add(links.get(index)[0] + "@" + Math.max(time, firstOpenWindow * WINDOW_MILLIS));
                if (restamps && time < firstOpenWindow * WINDOW_MILLIS) {
                    restamped.add(Map.of("index", index, "time", firstOpenWindow * WINDOW_MILLIS));
                }
            }
        }
        return Map.of("accepted", links.size() - rejected.size(), "rejected", rejected, "restamped", restamped);
    }

    private static String[] srcAndTime(String line) {
        if (line.startsWith("{")) {
            JsonNode link = JSON.readTree(line);
            return new String[] {link.get("src").asString(), link.get("time").asString()};
        }
        String[] fields = line.replace("\"", "").split(",", -1);
        return new String[] {fields[0], fields[2]};
    }

    private static void reply(HttpExchange exchange, int status, Object value) throws IOException {
        byte[] bytes = value instanceof byte[] raw ? raw : JSON.writeValueAsBytes(value);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
