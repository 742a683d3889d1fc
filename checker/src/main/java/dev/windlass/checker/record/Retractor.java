package dev.windlass.checker.record;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.Result;
import dev.windlass.checker.record.Nodes.Request;
import dev.windlass.checker.traffic.Accounts;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Links;
import dev.windlass.checker.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Retracts what was sent a little earlier: links in rings, chains and between them, accounts, hubs, and ranges of time. The traffic
 * repeats links, so many come again before or after their removal.
 */
final class Retractor {
    private static final long PAUSE_MS = 700;
    /** They come in bursts of about this many, so that windows without any are checked too. */
    private static final int BURST = 4;

    private static final int QUIET_WINDOWS = 6;
    private static final int RECENT_BATCHES = 200;
    private static final int PAGE = 7;

    private final Nodes nodes;
    private final Traffic traffic;
    private final Consumer<Event> history;
    private final SplittableRandom random;
    private final List<Batch> batches = Collections.synchronizedList(new ArrayList<>());
    private final Set<String> pending = new LinkedHashSet<>();
    private volatile boolean stopped;
    private volatile boolean ended;

    Retractor(Nodes nodes, Traffic traffic, Consumer<Event> history) {
        this.nodes = nodes;
        this.traffic = traffic;
        this.history = history;
        this.random = new SplittableRandom(traffic.seed() + 1);
    }

    static Event.RetractionsListed list(Nodes nodes, boolean restored) throws InterruptedException {
        List<Event.ListedRetraction> all = new ArrayList<>();
        for (Optional<String> cursor = Optional.of(""); cursor.isPresent(); ) {
            cursor = nodes.askUntilAnswered(Request.get("/v1/retractions?limit=" + PAGE + cursor.get()), reply -> {
                JsonNode page = reply.json();
                all.addAll(page.required("retractions")
                        .valueStream()
                        .map(Replies::retraction)
                        .toList());
                return page.required("next").stringValueOpt().map(next -> "&cursor=" + next);
            });
        }
        return new Event.RetractionsListed(restored, all.reversed());
    }

    void note(Event event) {
        if (event instanceof Event.Queued(Batch batch) && batch.size() > 0) {
            batches.add(batch);
        }
    }

    void run() throws InterruptedException {
        long nextMs = 0;
        while (!stopped || !pending.isEmpty()) {
            if (!stopped && !batches.isEmpty() && Clock.nowMs() >= nextMs) {
                retractSomething();
                nextMs = Clock.nowMs() + (random.nextInt(BURST) == 0 ? QUIET_WINDOWS * traffic.windowMs() : 0);
            }
            for (String id : List.copyOf(pending)) {
                poll(id);
            }
            Thread.sleep(PAUSE_MS);
        }
        ended = true;
    }

    /** Stops it, and tells whether all its retractions have been applied. */
    boolean stop() {
        stopped = true;
        return ended;
    }

    private void retractSomething() throws InterruptedException {
        int count = batches.size();
        Batch batch = batches.get(random.nextInt(Math.max(0, count - RECENT_BATCHES), count));
        Links links = traffic.links(batch);
        List<Result.Hop> some = random.ints(random.nextInt(1, 200), 0, links.size())
                .mapToObj(i -> new Result.Hop(links.dst()[i], links.src()[i], 0, links.kind()[i]))
                .toList();
        switch (random.nextInt(12)) {
            case 0 -> send(List.of(Traffic.chooseHub(random)), List.of(), null);
            case 1, 2 -> send(some.stream().limit(20).map(Result.Hop::dst).toList(), some.subList(0, 1), null);
            case 3 ->
                send(
                        List.of(),
                        random.nextBoolean() ? some : List.of(),
                        new Event.Seen(batch.timeMs() - traffic.windowMs(), batch.timeMs(), null, List.of()));
            case 4 ->
                send(
                        List.of(),
                        List.of(),
                        new Event.Seen(0, batch.timeMs(), some.getFirst().kind(), List.of()));
            default -> send(List.of(), some, null);
        }
    }

    private void send(List<Integer> accounts, List<Result.Hop> links, Event.@Nullable Seen seen)
            throws InterruptedException {
        boolean byKind = random.nextBoolean();
        Map<String, Object> body = new HashMap<>();
        if (seen == null || !links.isEmpty()) {
            body.put("accounts", accounts.stream().map(Accounts::id).toList());
            body.put("links", links.stream().map(link -> spell(link, byKind)).toList());
        }
        if (seen != null) {
            body.put("seen", Map.of("from", seen.fromMs(), "to", seen.toMs()));
            Optional.ofNullable(seen.kind()).ifPresent(kind -> body.put("kind", kind));
        }
        Request request = Request.postJson("/v1/retractions", body)
                .with("Idempotency-Key", UUID.randomUUID().toString());
        long firstTryUs = Clock.nowUs();
        JsonNode first = nodes.askUntilAnswered(request, Reply::accepted);
        String id = first.required("id").stringValue();
        long untilMs = Replies.number(first, "until");
        history.accept(new Event.Logged(id, firstTryUs, Clock.nowUs(), traffic.window(untilMs) - 1));
        history.accept(new Event.Retracted(id, untilMs, accounts, links, byKind, seen));
        pending.add(id);
        var _ = nodes.ask(nodes.any(), request, reply -> {
            JsonNode again = reply.accepted();
            Reply.require(
                    Stream.of("id", "until")
                            .allMatch(field -> again.required(field).equals(first.required(field))),
                    "a repeat of " + first + " got " + again);
            return true;
        });
    }

    private static Map<String, String> spell(Result.Hop link, boolean byKind) {
        String src = Accounts.id(link.src());
        String dst = Accounts.id(link.dst());
        return byKind ? Map.of("src", src, "dst", dst, "kind", link.kind()) : Map.of("src", src, "dst", dst);
    }

    private void poll(String id) throws InterruptedException {
        Event.RetractionRead read = nodes.askUntilAnswered(
                Request.get("/v1/retractions/" + id),
                reply -> new Event.RetractionRead(
                        id, reply.call(), Replies.retraction(reply.json()).window()));
        history.accept(read);
        if (read.window() != null) {
            pending.remove(id);
        }
    }
}
