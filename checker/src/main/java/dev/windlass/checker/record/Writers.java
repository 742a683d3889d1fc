package dev.windlass.checker.record;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.record.Nodes.Request;
import dev.windlass.checker.traffic.Batch;
import dev.windlass.checker.traffic.Traffic;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** The named writers that share the batches. Each keeps its mark just behind its own timely links that have no verdict. */
final class Writers {
    private static final int COUNT = 3;
    private static final long MARKS_APART_MS = 100;

    /** No fault cuts the checker off for this long, so no writer may lapse. */
    private static final String TIMEOUT = "10m";

    private final Nodes nodes;
    private final Traffic traffic;
    private final Consumer<Event> history;
    private final Producer producer;
    private final long[] marksMs = new long[COUNT];
    private final CountDownLatch ending = new CountDownLatch(1);
    private final CountDownLatch ended = new CountDownLatch(COUNT);

    Writers(Nodes nodes, Traffic traffic, Consumer<Event> history, Producer producer) {
        this.nodes = nodes;
        this.traffic = traffic;
        this.history = history;
        this.producer = producer;
    }

    String nameFor(Batch batch) {
        return name(batch.writerAmong(COUNT));
    }

    /** Returns once all are registered. */
    void start(Tasks tasks) throws InterruptedException {
        for (int number = 0; number < COUNT; number++) {
            int writer = number;
            mark(writer, /* isFirst= */ true);
            tasks.start(() -> markUntilEnd(writer));
        }
    }

    void end() throws InterruptedException {
        ending.countDown();
        ended.await();
    }

    private void markUntilEnd(int writer) throws InterruptedException {
        while (!ending.await(MARKS_APART_MS, TimeUnit.MILLISECONDS)) {
            mark(writer, /* isFirst= */ false);
        }
        history.accept(new Event.Mark(writer, Long.MAX_VALUE, Clock.nowUs()));
        nodes.askUntilAnswered(Request.delete("/v1/writers/" + name(writer)), Reply::json);
        ended.countDown();
    }

    private void mark(int writer, boolean isFirst) throws InterruptedException {
        long settledMs = producer.settledBeforeMs(batch -> batch.writerAmong(COUNT) == writer);
        long markMs = Math.max(marksMs[writer], traffic.window(settledMs) * traffic.windowMs());
        if (markMs > marksMs[writer]) {
            marksMs[writer] = markMs;
            history.accept(new Event.Mark(writer, markMs, Clock.nowUs()));
        }
        Request request = Request.postJson("/v1/writers/" + name(writer), Map.of("mark", markMs, "timeout", TIMEOUT));
        JsonNode receipt = nodes.askUntilAnswered(request, reply -> {
            JsonNode json = reply.json();
            Reply.require(Replies.number(json, "mark") == markMs, "the mark is not the highest one sent: " + json);
            Reply.require(json.required("registered").isBoolean(), "'registered' is not true or false");
            var _ = Replies.number(json, "first_open_window");
            return json;
        });
        // The reply that said so for the first call may have been lost.
        if (isFirst || receipt.required("registered").booleanValue()) {
            history.accept(new Event.Registered(
                    writer, Clock.nowUs(), receipt.required("first_open_window").longValue()));
        }
    }

    private String name(int writer) {
        return "check-" + traffic.seed() + "-" + writer;
    }
}
