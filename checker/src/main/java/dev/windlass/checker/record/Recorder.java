package dev.windlass.checker.record;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.record.Nodes.Request;
import dev.windlass.checker.traffic.Encoding;
import dev.windlass.checker.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Loads an empty cluster while faults happen, waits for it to settle, and reads its past once more. */
public final class Recorder {
    /** What happens under load. The load ends when it returns. */
    public interface Ordeal {
        void run() throws IOException, InterruptedException;
    }

    private final Nodes nodes;
    private final Run run;
    private final Traffic traffic;
    private final Consumer<Event> history;
    private final Duration patience;
    private final boolean usesWriters;

    /** The cluster gets {@code patience} to start, and as long for each step of settling. */
    public Recorder(Nodes nodes, Run run, Consumer<Event> history, Duration patience, boolean usesWriters) {
        this.usesWriters = usesWriters;
        this.nodes = nodes;
        this.run = run;
        this.traffic = run.traffic();
        this.history = history;
        this.patience = patience;
    }

    /** The links go through {@code topic}, or over HTTP if that is null. */
    public void record(int linksPerSecond, boolean denies, boolean retracts, @Nullable Topic topic, Ordeal ordeal)
            throws IOException, InterruptedException {
        try (var tasks = new Tasks()) {
            var retractor = new Retractor(nodes, traffic, history);
            var producer = new Producer(traffic, retracts ? history.andThen(retractor::note) : history);
            Writers writers = usesWriters ? new Writers(nodes, traffic, history, producer) : null;
            var senders = new Senders(nodes, traffic, history, producer, writers);
            if (run.clock() == Run.Clock.MANUAL) {
                tasks.start(() -> driveWatermark(producer, senders));
            }
            long firstWindow = awaitEmptyWindow(tasks);
            var lists = new Lists(nodes, history);
            if (run.reads().contains(ReadKind.WATCH) && !tasks.finishes(patience, lists::createWatchlist)) {
                throw new IOException("no node took the watchlist");
            }
            if (writers != null && !tasks.finishes(patience, () -> writers.start(tasks))) {
                throw new IOException("no node registered the writers");
            }
            var membership = new Membership(nodes, history);
            tasks.repeat(250, membership::refresh);
            history.accept(new Event.Began(Clock.nowUs(), firstWindow));
            var readers = new Readers(nodes, run, history, producer::population, firstWindow);
            // Requests cost more than links do, so a low rate also makes fewer of them.
            int batchesPerSecond = Math.clamp(linksPerSecond / 100, 10, 50);
            List<Encoding> encodings = topic == null ? List.of(Encoding.values()) : List.of(Encoding.NDJSON);
            tasks.start(() -> producer.produce(linksPerSecond, batchesPerSecond, encodings));
            if (topic == null) {
                senders.start(tasks);
            } else {
                topic.start(tasks, producer);
            }
            readers.start(tasks, 2500 / batchesPerSecond);
            if (denies) {
                tasks.start(lists::denyInTurn);
            }

            var tagger = new Tagger(nodes, history);
            boolean tags = run.reads().contains(ReadKind.TAGS);
            if (tags) {
                tasks.start(() -> tagger.run(new SplittableRandom(traffic.seed())));
            }
            if (retracts) {
                tasks.start(retractor::run);
            }
            ordeal.run();
            if (retracts && !Clock.await(patience, retractor::stop)) {
                stalled("a retraction was not applied");
            }
            if (tags && !Clock.await(patience, tagger::stop)) {
                stalled("a change of tags got no answer");
            }

            producer.stopProducing();
            long lastWindow = traffic.window(Clock.nowMs());
            Duration lastWindowLimit = patience.plusMillis(traffic.windowMs() + traffic.graceMs());
            if (!Clock.await(patience, producer::drained)) {
                stalled("the queued batches got no verdict");
            } else if (!Clock.await(lastWindowLimit, () -> readers.haveAudited(lastWindow))) {
                stalled("the windows up to " + lastWindow + " could not all be read");
            } else if (!tasks.finishes(patience.multipliedBy(2), () -> readers.reread(lastWindow))) {
                stalled("the past could not be read again");
            } else if (!tasks.finishes(patience, senders::resendSample)) {
                stalled("old keys got no verdict");
            }
            if (writers != null && !tasks.finishes(patience, writers::end)) {
                stalled("the writers could not be ended");
            }
            if (retracts
                    && !tasks.finishes(patience, () -> history.accept(Retractor.list(nodes, /* restored= */ false)))) {
                stalled("the retractions could not be listed");
            }
            history.accept(new Event.Ended(Clock.nowUs(), lastWindow));
        }
    }

    private void stalled(String problem) {
        history.accept(new Event.Stalled(Clock.nowUs(), problem + " after the last fault"));
    }

    private long awaitEmptyWindow(Tasks tasks) throws IOException, InterruptedException {
        var first = new AtomicReference<JsonNode>();
        tasks.start(() -> first.set(nodes.askUntilAnswered(Request.get("/v1/windows/latest"), reply -> {
            if (reply.status() == 404 || !isReady(reply.node())) {
                throw new IOException("the cluster is still starting");
            }
            return reply.json();
        })));
        var _ = Clock.await(patience.plusMillis(traffic.windowMs() + traffic.graceMs()), () -> first.get() != null);
        JsonNode window = first.get();
        if (window == null) {
            throw new IOException("no node was ready and showed a window: check the URLs, the token and --clock");
        }
        long lengthMs = Replies.number(window, "end") - Replies.number(window, "start");
        if (lengthMs != traffic.windowMs()) {
            throw new IOException("the cluster's windows last " + lengthMs + "ms: give that as --window");
        }
        if (Replies.number(window, "accounts") != 0) {
            throw new IOException("the cluster already holds accounts, and the checker must know every link");
        }
        return Replies.number(window, "window");
    }

    private boolean isReady(int node) throws InterruptedException {
        return nodes.status(node)
                .filter(json -> json.path("ready").asBoolean(false))
                .isPresent();
    }

    /** Keeps the manual clock a grace behind the checker's, and, as a careful producer does, behind unanswered links. */
    private void driveWatermark(Producer producer, Senders senders) throws InterruptedException {
        long movedToMs = 0;
        while (true) {
            long limitMs = Math.min(Clock.nowMs() - traffic.graceMs(), producer.settledBeforeMs(_ -> true));
            long timeMs = traffic.window(limitMs) * traffic.windowMs();
            if (timeMs > movedToMs) {
                moveWatermark(timeMs);
                senders.sendUpTo(traffic.window(timeMs) + Traffic.FUTURE_WINDOWS);
                moveWatermark(movedToMs); // A stale repeat must be harmless.
                movedToMs = timeMs;
            }
            Thread.sleep(20);
        }
    }

    private void moveWatermark(long timeMs) throws InterruptedException {
        history.accept(new Event.Watermark(timeMs, Clock.nowUs(), false));
        history.accept(nodes.askUntilAnswered(Request.postJson("/v1/watermark", Map.of("time", timeMs)), reply -> {
            Reply.require(reply.status() / 100 == 2, "status " + reply.status());
            return new Event.Watermark(timeMs, Clock.nowUs(), true);
        }));
    }
}
