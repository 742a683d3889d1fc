package dev.windlass.checker.record;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.record.Nodes.Request;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Encoding;
import dev.windlass.checker.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Gets each batch its verdict over HTTP, and sends old keys again. */
final class Senders {
    private static final int SENDERS = 256;
    private static final int RACERS = 32;
    private static final int RESENDERS = 4;
    private static final int LAST_RESENDS = 200;

    /** A key keeps its verdict for an hour. The margin covers retries. */
    private static final long RESEND_WITHIN_MS = 45 * 60_000;

    private final Nodes nodes;
    private final Traffic traffic;
    private final Consumer<Event> history;
    private final Producer producer;
    private final @Nullable Writers writers;

    /** Batches that a second sender sends at the same time, with the same key. */
    private final BlockingQueue<Batch> raced = new LinkedBlockingQueue<>();

    private final List<Batch> settledSample = new CopyOnWriteArrayList<>();
    private volatile long horizon = Long.MAX_VALUE;

    /** Without {@code writers} the batches are plain. */
    Senders(Nodes nodes, Traffic traffic, Consumer<Event> history, Producer producer, @Nullable Writers writers) {
        this.writers = writers;
        this.nodes = nodes;
        this.traffic = traffic;
        this.history = history;
        this.producer = producer;
    }

    void start(Tasks tasks) {
        for (int i = 0; i < SENDERS; i++) {
            tasks.repeat(0, this::sendNext);
        }
        for (int i = 0; i < RACERS; i++) {
            tasks.repeat(0, () -> race(raced.take()));
        }
        for (int i = 0; i < RESENDERS; i++) {
            tasks.repeat(500, this::resendOld);
        }
    }

    /** Batches of later windows wait. On the manual clock a backlog would otherwise run ahead and be {@code future}. */
    void sendUpTo(long window) {
        horizon = window;
    }

    /** Sends keys from all through the run once more, after the last fault. */
    void resendSample() throws InterruptedException {
        int stride = 1 + settledSample.size() / LAST_RESENDS;
        for (int i = 0; i < settledSample.size(); i += stride) {
            if (!isForgettable(settledSample.get(i))) {
                send(nodes.any(), settledSample.get(i));
            }
        }
    }

    private void sendNext() throws InterruptedException {
        Batch batch = producer.take();
        while (traffic.window(batch.timeMs()) > horizon) {
            Thread.sleep(50);
        }
        if (batch.number() % 10 == 0) {
            raced.add(batch);
        }
        send(nodes.any(), batch);
        producer.noteVerdict(batch);
        if (batch.number() % 8 == 0) {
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
        if (isForgettable(batch)) {
            return;
        }
        if (random.nextInt(3) > 0) {
            send(nodes.any(), batch);
            return;
        }
        // The same links with today's times, so that they would show in a window if they were let in.
        var other = new Batch(batch.number(), Clock.nowMs(), batch.size() + 1, batch.population(), batch.encoding());
        history.accept(nodes.askUntilAnswered(
                request(other), reply -> new Event.KeyReused(batch.number(), reply.call(), reply.status())));
    }

    private static boolean isForgettable(Batch batch) {
        return Clock.nowMs() - batch.timeMs() > RESEND_WITHIN_MS;
    }

    /** Like a client whose list of nodes is out of date, it may begin with one that is not a member. */
    private void race(Batch batch) throws InterruptedException {
        send(ThreadLocalRandom.current().nextInt(nodes.count()), batch);
    }

    private void send(int firstNode, Batch batch) throws InterruptedException {
        Request request = request(batch);
        long firstTryUs = Clock.nowUs();
        history.accept(nodes.askUntilAnswered(firstNode, request, reply -> {
            Event.Verdict verdict = verdict(reply.json());
            return new Event.Answered(batch.number(), new Call(reply.node(), firstTryUs, Clock.nowUs()), verdict);
        }));
    }

    private Request request(Batch batch) {
        Encoding encoding = batch.encoding();
        Request request = Request.post("/v1/links", encoding.contentType(), encoding.encode(traffic.links(batch)))
                .with("Idempotency-Key", "check-" + traffic.seed() + "-" + batch.number());
        return writers == null ? request : request.with("Windlass-Writer", writers.nameFor(batch));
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
