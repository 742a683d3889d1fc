package dev.windlass.checker.record;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.record.Nodes.Request;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Encoding;
import dev.windlass.checker.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Producers that make batches at a steady rate whatever the cluster does, and senders that get each one its verdict. */
final class Writers {
    private static final int SENDERS = 256;
    private static final int RESENDERS = 4;
    private static final int LINKS_PER_ACCOUNT = 3;
    private static final int FIRST_POPULATION = 1024;
    private static final List<Encoding> ENCODINGS = List.of(Encoding.values());

    /** A key keeps its verdict for an hour. The margin covers retries. */
    private static final long RESEND_WITHIN_MS = 45 * 60_000;

    private final Nodes nodes;
    private final Traffic traffic;
    private final Consumer<Event> history;
    private final BlockingQueue<Batch> queue = new LinkedBlockingQueue<>();
    private final ConcurrentNavigableMap<Integer, Batch> waiting = new ConcurrentSkipListMap<>();
    private final List<Batch> settledSample = new CopyOnWriteArrayList<>();
    private volatile int population = FIRST_POPULATION;
    private volatile long horizon = Long.MAX_VALUE;
    private volatile boolean producing = true;
    private volatile boolean produced;

    Writers(Nodes nodes, Traffic traffic, Consumer<Event> history) {
        this.nodes = nodes;
        this.traffic = traffic;
        this.history = history;
    }

    void start(Tasks tasks, int linksPerSecond, int batchesPerSecond) {
        tasks.start(() -> produce(linksPerSecond, batchesPerSecond));
        for (int i = 0; i < SENDERS; i++) {
            tasks.repeat(0, this::sendNext);
        }
        for (int i = 0; i < RESENDERS; i++) {
            tasks.repeat(500, this::resendOld);
        }
    }

    /** Batches of later windows wait. On the manual clock a backlog would otherwise run ahead and be {@code future}. */
    void sendUpTo(long window) {
        horizon = window;
    }

    void stopProducing() {
        producing = false;
    }

    boolean drained() {
        return produced && waiting.isEmpty();
    }

    int population() {
        return population;
    }

    /** No timely link without a verdict is older than this. */
    long settledBeforeMs() {
        long nowMs = Clock.nowMs();
        Map.Entry<Integer, Batch> oldest = waiting.firstEntry();
        return (oldest == null ? nowMs : oldest.getValue().timeMs()) - Traffic.TIMELY_MS;
    }

    private void produce(int linksPerSecond, int batchesPerSecond) throws InterruptedException {
        var random = new SplittableRandom(traffic.seed());
        int largest = Math.max(1, 2 * linksPerSecond / batchesPerSecond);
        long startMs = Clock.nowMs();
        long links = 0;
        for (int number = 0; producing; number++) {
            Encoding encoding = ENCODINGS.get(random.nextInt(ENCODINGS.size()));
            var batch = new Batch(number, Clock.nowMs(), 1 + random.nextInt(largest), population, encoding);
            history.accept(new Event.Queued(batch));
            waiting.put(number, batch);
            queue.add(batch);
            if (random.nextInt(10) == 0) {
                queue.add(batch); // Two senders race with the same key.
            }
            links += batch.size();
            population = Math.toIntExact(FIRST_POPULATION + links / LINKS_PER_ACCOUNT);
            Clock.sleepUntil(startMs + links * 1000 / linksPerSecond);
        }
        produced = true;
    }

    private void sendNext() throws InterruptedException {
        Batch batch = queue.take();
        while (traffic.window(batch.timeMs()) > horizon) {
            Thread.sleep(50);
        }
        send(batch);
        if (waiting.remove(batch.number()) != null && batch.number() % 8 == 0) {
            settledSample.add(batch);
        }
    }

    private void resendOld() throws InterruptedException {
        if (settledSample.isEmpty()) {
            return;
        }
        var random = ThreadLocalRandom.current();
        int count = settledSample.size();
        // Half are recent: those are the verdicts that the last fault may have harmed.
        Batch batch = settledSample.get(random.nextInt(random.nextBoolean() ? 0 : Math.max(0, count - 50), count));
        if (Clock.nowMs() - batch.timeMs() > RESEND_WITHIN_MS) {
            return;
        }
        if (random.nextInt(3) > 0) {
            send(batch);
            return;
        }
        // The same links with today's times, so that they would show in a window if they were let in.
        var other = new Batch(batch.number(), Clock.nowMs(), batch.size() + 1, batch.population(), batch.encoding());
        history.accept(nodes.askUntilAnswered(
                request(other), reply -> new Event.KeyReused(batch.number(), reply.call(), reply.status())));
    }

    private void send(Batch batch) throws InterruptedException {
        Request request = request(batch);
        long firstTryUs = Clock.nowUs();
        history.accept(nodes.askUntilAnswered(request, reply -> {
            Event.Verdict verdict = verdict(reply.json());
            return new Event.Answered(batch.number(), new Call(reply.node(), firstTryUs, Clock.nowUs()), verdict);
        }));
    }

    private Request request(Batch batch) {
        Encoding encoding = batch.encoding();
        return Request.post("/v1/links", encoding.contentType(), encoding.encode(traffic.links(batch)))
                .with("Idempotency-Key", "check-" + traffic.seed() + "-" + batch.number());
    }

    private static Event.Verdict verdict(JsonNode reply) {
        var rejected = new TreeMap<String, List<Integer>>();
        for (JsonNode link : reply.required("rejected")) {
            rejected.computeIfAbsent(link.required("reason").stringValue(), _ -> new ArrayList<>())
                    .add(link.required("index").intValue());
        }
        rejected.values().forEach(indexes -> indexes.sort(null));
        return new Event.Verdict(reply.required("accepted").intValue(), rejected);
    }
}
