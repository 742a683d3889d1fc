package dev.windlass.checker.record;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.record.Nodes.Request;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import tools.jackson.databind.json.JsonMapper;

/** Reads a cluster that was restored from a backup, feeds it the windows that came next, and reads those too. */
public final class RestoredReader {
    private static final String FAST_WRITER = "check-replay-fast";
    private static final String SLOW_WRITER = "check-replay-slow";
    private static final int WINDOWS_AFTER = 3;
    private static final int LINKS_PER_BATCH = 10_000;
    private static final int QUICK_READS_OF_A_KIND = 40;

    private final Nodes original;
    private final Nodes restored;
    private final History past;
    private final Consumer<Event> history;

    public RestoredReader(Nodes original, Nodes restored, History past, Consumer<Event> history) {
        this.original = original;
        this.restored = restored;
        this.past = past;
        this.history = history;
    }

    public void record(long backedUp, Duration patience) throws InterruptedException {
        try (var tasks = new Tasks()) {
            if (!tasks.finishes(patience, () -> readAndCarryOn(backedUp))) {
                history.accept(new Event.Stalled(Clock.nowUs(), "the restored cluster could not be read and fed"));
            }
        }
    }

    private void readAndCarryOn(long backedUp) throws InterruptedException {
        read(backedUp, EnumSet.of(ReadKind.LABELS, ReadKind.MERGES, ReadKind.FULL_ACCOUNTS));

        // The backup's deny-list may name accounts that the original had allowed again when it took the next links.
        if (!past.all(Event.Denial.class).isEmpty()) {
            new Lists(restored, history).allowAll();
        }
        registerWriters(backedUp);
        long last = Math.min(
                backedUp + WINDOWS_AFTER, past.all(Event.Ended.class).getFirst().window());
        for (long window = backedUp + 1; window <= last; window++) {
            long endMs = (window + 1) * past.run().traffic().windowMs();
            // Let one writer's mark run ahead, and check that a watermark may not follow it, since the other writer
            // still has links to send.
            mark(FAST_WRITER, endMs);
            requireRefused(
                    Request.postJson("/v1/watermark", Map.of("time", endMs)), "a watermark past a writer's mark");
            copyLinks(window);
            for (Event.TagChanged change : past.all(Event.TagChanged.class)) {
                if (change.window() == window) {
                    var _ = Tagger.send(restored, change.added(), change.accounts());
                }
            }
            mark(SLOW_WRITER, endMs);
            Request published = Request.get("/v1/windows/" + window + "?wait=1s");
            while (restored.askUntilAnswered(published, Reply::status) != 200) {
                Thread.sleep(50);
            }
            read(window, Readers.EXPORTS);
        }
        if (!past.all(Event.RetractionsListed.class).isEmpty()) {
            history.accept(Retractor.list(restored, /* restored= */ true));
        }
    }

    /** Replaces the backup's writers by two of the checker's own, and confirms to the cluster that all senders have registered. */
    private void registerWriters(long backedUp) throws InterruptedException {
        List<String> listed = restored.askUntilAnswered(
                Request.get("/v1/writers"),
                reply -> reply.json().required("writers").findValuesAsString("name"));
        mark(FAST_WRITER, 0);
        mark(SLOW_WRITER, (backedUp + 1) * past.run().traffic().windowMs());
        for (String name : listed) {
            restored.askUntilAnswered(Request.delete("/v1/writers/" + name), Reply::json);
        }
        restored.askUntilAnswered(Request.postJson("/v1/replay", Map.of()), Reply::json);
    }

    private void mark(String writer, long timeMs) throws InterruptedException {
        // With a time-out of 1 ms the writer would lapse between any two calls, so this checks that a replay keeps it.
        Map<String, Object> body = Map.of("mark", timeMs, "timeout", "1ms");
        restored.askUntilAnswered(Request.postJson("/v1/writers/" + writer, body), Reply::json);
    }

    private void requireRefused(Request request, String what) throws InterruptedException {
        restored.askUntilAnswered(request, reply -> {
            Reply.require(reply.status() == 409, what + " got " + reply.status() + ", and not 409");
            return true;
        });
    }

    private void read(long window, Set<ReadKind> exports) throws InterruptedException {
        int population = past.all(Event.Queued.class).getLast().batch().population();
        var answers = new ArrayList<Event>();
        long windowMs = past.run().traffic().windowMs();
        var reads = new Reads(restored, windowMs, answers::add, () -> population, new SplittableRandom(window));
        for (ReadKind kind : past.run().reads()) {
            int wanted = exports.contains(kind) ? 1 : Readers.QUICK.contains(kind) ? QUICK_READS_OF_A_KIND : 0;
            while (answers.size() < wanted) {
                reads.read(restored.any(), kind, answers.size() % 2 == 0 ? Long.valueOf(window) : null);
            }
            answers.forEach(answer -> history.accept(new Event.RestoredRead(window, (Event.Read) answer)));
            answers.clear();
        }
    }

    private void copyLinks(long window) throws InterruptedException {
        List<String> links = original.askUntilAnswered(
                Request.get("/v1/windows/" + window + "/links").patiently(), RestoredReader::asJsonLines);
        for (int from = 0; from < links.size(); from += LINKS_PER_BATCH) {
            String body = String.join("\n", links.subList(from, Math.min(from + LINKS_PER_BATCH, links.size())));
            Request batch = Request.post("/v1/links", "application/x-ndjson", body.getBytes(StandardCharsets.UTF_8));
            restored.askUntilAnswered(
                    batch.with("Idempotency-Key", "again-" + window + "-" + from)
                            .with("Windlass-Writer", SLOW_WRITER),
                    Reply::json);
        }
    }

    private static List<String> asJsonLines(Reply reply) throws IOException {
        CSVFormat format = CSVFormat.RFC4180.builder().setHeader().get();
        try (CSVParser csv = CSVParser.parse(reply.content(), StandardCharsets.UTF_8, format)) {
            return csv.stream()
                    .map(row -> {
                        var link = new HashMap<String, Object>(row.toMap());
                        link.put("time", Long.valueOf(row.get("time")));
                        link.remove("kind", "");
                        return JsonMapper.shared().writeValueAsString(link);
                    })
                    .toList();
        }
    }
}
