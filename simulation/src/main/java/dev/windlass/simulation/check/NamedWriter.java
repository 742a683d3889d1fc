package dev.windlass.simulation.check;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A sender that reports its marks, and checks what it is promised for that. Its mark is the earlier of the present and its oldest
 * record without a verdict. It sends one at each window's end, and a few times a second.
 */
public final class NamedWriter {
    private static final long MARK_MILLIS = 200;

    private final String name;
    private final Duration timeout;
    private final World world;
    private final EngineSettings settings;
    private final Watermark watermark;
    private final Writer marks;
    private final PriorityQueue<Long> unanswered = new PriorityQueue<>();

    /** The windows of late records, until a later reply has shown whether this writer had lapsed. */
    private final List<Long> unexplained = new ArrayList<>();

    private @Nullable WriterState state;
    private CompletableFuture<Void> marking = CompletableFuture.completedFuture(null);
    private long calledAt;
    private boolean stopped;
    private int lapses;
    private int lateRecords;

    NamedWriter(String name, Duration timeout, Cluster cluster, Watermark watermark, Writer marks) {
        this.name = name;
        this.timeout = timeout;
        this.world = cluster.world();
        this.settings = cluster.settings();
        this.watermark = watermark;
        this.marks = marks;
    }

    /** Returns once it is registered, and goes on marking. */
    public NamedWriter start() {
        mark();
        marking = world.fork(() -> {
            while (!stopped) {
                long now = watermark.now();
                world.sleep(Math.min(MARK_MILLIS, settings.startOf(settings.windowOf(now) + 1) - now));
                mark();
            }
        });
        return this;
    }

    /** Keeps the mark at or before a time, for a record that has been made and is not sent yet. Returns what ends that. */
    public Runnable queue(long time) {
        unanswered.add(time);
        return () -> unanswered.remove(time);
    }

    /** Sends one batch through a client, with a record for each time. None of them may be before the mark. */
    public void submitAt(Writer client, long... times) {
        Runnable answered = queue(Arrays.stream(times).min().orElseGet(watermark::now));
        client.sayWriter(name);
        Verdict verdict = client.submitAt(times);
        Arrays.stream(times).filter(time -> time < verdict.fromTime()).forEach(time -> {
            lateRecords++;
            unexplained.add(settings.windowOf(time));
        });
        answered.run();
    }

    /** Falls silent after one last mark, which has every late record judged. */
    public void stop() {
        stopped = true;
        marking.join();
        mark();
    }

    public void end() {
        stop();
        marks.endWriter(name);
    }

    public int lapses() {
        return lapses;
    }

    public int lateRecords() {
        return lateRecords;
    }

    private void mark() {
        List<Long> lateWindows = List.copyOf(unexplained);
        unexplained.clear();
        long previousCallAt = calledAt;
        calledAt = world.millis();
        long mark = Math.min(watermark.now(), Objects.requireNonNullElse(unanswered.peek(), Long.MAX_VALUE));
        WriterState reply = marks.mark(name, mark, WriterTerms.lasting(timeout));

        long promisedFrom = reply.promisedFromWindow();
        Invariant.WRITERS_ARE_NEVER_LATE.check(
                lateWindows.stream().allMatch(window -> window < promisedFrom),
                () -> name + " was late for windows " + lateWindows + ", and then got " + reply);
        if (state != null && (reply.registered() || promisedFrom != state.promisedFromWindow())) {
            lapses++;
            long silentMillis = world.millis() - previousCallAt;
            Invariant.WRITERS_LAPSE_NO_SOONER.check(
                    silentMillis >= timeout.toMillis(), () -> name + " has lapsed within " + silentMillis + " ms");
        }
        state = reply;
    }
}
