package dev.windlass.checker.record;

import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Run;
import dev.windlass.checker.record.Nodes.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import tools.jackson.databind.JsonNode;

/** The clients that read. Each node has its own, so that a node which hangs holds up no reader of another. */
final class Readers {
    static final Set<ReadKind> QUICK = EnumSet.of(
            ReadKind.WINDOW,
            ReadKind.ACCOUNT,
            ReadKind.LOOKUP,
            ReadKind.OWN_LINKS,
            ReadKind.MEMBERS,
            ReadKind.TOP,
            ReadKind.PATH,
            ReadKind.SEARCH,
            ReadKind.HISTORY,
            ReadKind.TAGS);
    static final Set<ReadKind> EXPORTS =
            EnumSet.of(ReadKind.LABELS, ReadKind.LINKS, ReadKind.MERGES, ReadKind.BUSIEST, ReadKind.FULL_ACCOUNTS);

    /** Windows read side by side, so that reading every one keeps up with the writers. */
    private static final int AUDIT_LANES = 4;

    private final Nodes nodes;
    private final Run run;
    private final Consumer<Event> history;
    private final IntSupplier population;
    private final long firstWindow;
    private final SplittableRandom seeds;
    private final AtomicLong latest;
    private final List<LongSupplier> nextUnread = new ArrayList<>();

    Readers(Nodes nodes, Run run, Consumer<Event> history, IntSupplier population, long firstWindow) {
        this.nodes = nodes;
        this.run = run;
        this.history = history;
        this.population = population;
        this.firstWindow = firstWindow;
        this.seeds = new SplittableRandom(~run.traffic().seed());
        this.latest = new AtomicLong(firstWindow);
    }

    void start(Tasks tasks, long pauseMs) {
        browseExports(tasks);
        run.reads().stream().filter(ReadKind::coversEveryWindow).forEach(kind -> audit(tasks, kind));
        // A node is read from the moment it is expected, and after it has left: it may refuse, but never be wrong.
        var served = new AtomicInteger();
        tasks.repeat(100, () -> {
            while (served.get() < nodes.count()) {
                int node = served.getAndIncrement();
                follow(tasks, node);
                pollStatus(tasks, node);
                browse(tasks, node, pauseMs);
            }
        });
    }

    /** Whether every window up to this one has been read by each of the readers that skip none. */
    boolean haveAudited(long window) {
        return nextUnread.stream().allMatch(next -> next.getAsLong() > window);
    }

    /** Reads the past once more, after the last fault: every summary, a sample of links, and the final labels. */
    void reread(long lastWindow) throws InterruptedException {
        Reads reads = newReads();
        long stride = 1 + (lastWindow - firstWindow) / 30;
        for (long window = firstWindow; window <= lastWindow; window++) {
            insist(reads, ReadKind.WINDOW, window);
            if (window % stride == 0) {
                insist(reads, ReadKind.LINKS, window);
            }
        }
        insist(reads, ReadKind.LABELS, lastWindow);
    }

    private void insist(Reads reads, ReadKind kind, long window) throws InterruptedException {
        int triesLeft = run.reads().contains(kind) ? 2 * nodes.members().size() : 0;
        for (int node = nodes.any(); triesLeft > 0 && !reads.read(node, kind, window); node = nodes.memberAfter(node)) {
            triesLeft--;
        }
    }

    /** Waits on the node for the next window. The first of these to be answered gives the window's publish lag. */
    private void follow(Tasks tasks, int node) {
        Reads reads = newReads();
        tasks.repeat(5, () -> {
            long next = latest.get() + 1;
            if (reads.read(node, ReadKind.WINDOW, next)) {
                latest.accumulateAndGet(next, Math::max);
                // Ask another node at once, since this is when it is most likely to be behind.
                reads.read(nodes.any(), ReadKind.WINDOW, null);
            }
        });
    }

    private void pollStatus(Tasks tasks, int node) {
        tasks.repeat(
                500,
                () -> nodes.ask(node, Request.get("/v1/status"), Readers::status)
                        .ifPresent(history));
    }

    private static Event.Status status(Reply reply) throws IOException {
        JsonNode json = reply.json();
        return new Event.Status(
                reply.call(),
                json.required("ready").booleanValue(),
                json.required("published").isNull() ? null : Replies.number(json, "published"),
                json.hasNonNull("blocked_by") ? json.required("blocked_by").asString() : "");
    }

    private void browse(Tasks tasks, int node, long pauseMs) {
        Reads reads = newReads();
        SplittableRandom random = newRandom();
        List<ReadKind> kinds = served(QUICK);
        tasks.repeat(pauseMs, () -> {
            ReadKind kind = kinds.get(random.nextInt(kinds.size()));
            switch (random.nextInt(8)) {
                case 0, 1 -> reads.read(node, kind, anyWindow(random));
                case 2 -> reads.read(node, kind, latest.get());
                case 3 -> reads.read(node, kind == ReadKind.WINDOW ? ReadKind.ACCOUNT : kind, latest.get() + 1);
                default -> reads.read(node, kind, null);
            }
        });
    }

    private void browseExports(Tasks tasks) {
        Reads reads = newReads();
        SplittableRandom random = newRandom();
        tasks.repeat(1000, () -> {
            for (ReadKind kind : served(EXPORTS)) {
                boolean newest = kind == ReadKind.LABELS && random.nextBoolean();
                reads.read(nodes.any(), kind, newest ? null : anyWindow(random));
            }
        });
    }

    private void audit(Tasks tasks, ReadKind kind) {
        if (kind == ReadKind.EVENTS || kind == ReadKind.WATCH) {
            Reads reads = newReads();
            var lists = new Lists(nodes, history);
            var announced = new AtomicLong(firstWindow);
            nextUnread.add(() -> announced.get() + 1);
            tasks.repeat(
                    20,
                    kind == ReadKind.EVENTS
                            ? () -> reads.followEvents(nodes.any(), announced)
                            : () -> lists.watch(nodes.any(), announced));
            return;
        }
        for (int lane = 1; lane <= AUDIT_LANES; lane++) {
            Reads reads = newReads();
            var next = new AtomicLong(firstWindow + lane);
            nextUnread.add(next::get);
            tasks.repeat(20, () -> {
                if (next.get() <= latest.get() && reads.read(nodes.any(), kind, next.get())) {
                    next.addAndGet(AUDIT_LANES);
                }
            });
        }
    }

    private Long anyWindow(SplittableRandom random) {
        return random.nextLong(firstWindow, latest.get() + 1);
    }

    private List<ReadKind> served(Set<ReadKind> kinds) {
        return kinds.stream()
                .filter(kind -> kind == ReadKind.WINDOW || run.reads().contains(kind))
                .toList();
    }

    private Reads newReads() {
        return new Reads(nodes, run.traffic().windowMs(), history, population, newRandom());
    }

    private synchronized SplittableRandom newRandom() {
        return seeds.split();
    }
}
