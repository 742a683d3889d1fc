package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.Claim;
import dev.windlass.bench.check.Digest;
import dev.windlass.bench.desk.Desk;
import dev.windlass.bench.http.RequestFailure;
import dev.windlass.bench.load.Latencies;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Sender;
import dev.windlass.bench.load.Tasks;
import dev.windlass.bench.load.WallClock;
import dev.windlass.client.WindowReader;
import dev.windlass.traffic.Scramble;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Times an analyst's reads of a preloaded cluster, through one interface after another, while ingest runs. */
public final class ReadsBenchmark {
    private static final int MAX_READS_AT_ONCE = 256;

    /** The traffic keeps accounts in cells of 16. Those of even cells are in the giant, the others in small rings. */
    private static final long ODD_CELL = 16;

    private enum Read {
        MEMBERS_OF_A_RING,
        MEMBERS_OF_THE_GIANT,
        TOP_BY_SIZE,
        TOP_BY_GROWTH,
        PATH_IN_A_RING,
        PATH_ACROSS_THE_GIANT
    }

    private final Run run;
    private final Audit audit;
    private final long preloaded;
    private final AtomicLong draws = new AtomicLong();
    private final List<String> figures = new ArrayList<>();

    public ReadsBenchmark(Run run, long preloaded) {
        this.run = run;
        this.audit = new Audit(run.plan());
        this.preloaded = preloaded;
    }

    /** Makes {@code samples} reads of each kind through each desk, and a twentieth as many through the command line. */
    public void run(List<Desk> desks, Desk commandLine, int samples, Duration interval) throws InterruptedException {
        Sender sender = new Sender(run.cluster());
        Plan plan = run.plan();
        try (Tasks ingest = new Tasks(1)) {
            ingest.start(() -> sender.sendOnTime(run.batches(), /* plain= */ false));
            run.cluster().awaitWindow(plan.measured().getFirst().number());
            for (Desk desk : desks) {
                // The first reads run code that no JVM has compiled yet. They are checked, and reported apart.
                timeInOpenLoop(desk.name() + ", cold", desk, Math.ceilDiv(samples, 10), interval);
                timeInOpenLoop(desk.name(), desk, samples, interval);
                timeExport(desk);
            }
            Latencies first = new Latencies();
            time(Read.TOP_BY_SIZE, commandLine, System.nanoTime(), first);
            note(commandLine.name() + ", first of all, which may make the launcher's cache", Read.TOP_BY_SIZE, first);
            timeOneByOne(commandLine, Math.ceilDiv(samples, 20));
            timeExport(commandLine);
            ingest.throwAnyFailure();
            if (System.currentTimeMillis() > plan.endMs(plan.measured().getLast())) {
                throw new RequestFailure("the ingest ended before the reads did: raise --windows");
            }
        }
        run.progress().println("checking the answers");
        run.out().println(audit.judge());
        run.out().println(sender.report());
        figures.forEach(run.out()::println);
    }

    private void timeInOpenLoop(String name, Desk desk, int samples, Duration interval) throws InterruptedException {
        Map<Read, Latencies> latencies = new EnumMap<>(Read.class);
        long startMs = System.currentTimeMillis();
        try (Tasks tasks = new Tasks(MAX_READS_AT_ONCE)) {
            for (int i = 0; i < samples * Read.values().length; i++) {
                Read read = Read.values()[i % Read.values().length];
                Latencies ofRead = latencies.computeIfAbsent(read, _ -> new Latencies());
                long dueNanos = WallClock.sleepUntil(startMs + i * interval.toMillis());
                tasks.start(() -> time(read, desk, dueNanos, ofRead));
            }
            tasks.awaitAll();
        }
        latencies.forEach((read, times) -> note(name, read, times));
    }

    private void timeOneByOne(Desk desk, int samples) throws InterruptedException {
        for (Read read : Read.values()) {
            if (read != Read.MEMBERS_OF_THE_GIANT) {
                Latencies times = new Latencies();
                for (int i = 0; i < samples; i++) {
                    time(read, desk, System.nanoTime(), times);
                }
                note(desk.name(), read, times);
            }
        }
    }

    private void time(Read read, Desk desk, long dueNanos, Latencies times) throws InterruptedException {
        Plan plan = run.plan();
        long inRing = anyIndex() | ODD_CELL;
        Claim claim = switch (read) {
            case MEMBERS_OF_A_RING -> members(desk, plan.account(inRing));
            case MEMBERS_OF_THE_GIANT -> members(desk, inGiant());
            case TOP_BY_SIZE -> top(desk, WindowReader.Order.SIZE);
            case TOP_BY_GROWTH -> top(desk, WindowReader.Order.GROWTH);
            case PATH_IN_A_RING -> path(desk, plan.account(inRing), plan.account(inRing ^ 1));
            case PATH_ACROSS_THE_GIANT -> path(desk, inGiant(), inGiant());
        };
        times.recordSince(dueNanos);
        audit.add(claim);
    }

    private void timeExport(Desk desk) throws InterruptedException {
        long window =
                run.cluster().read("/v1/windows/latest").required("window").asLong();
        long startNanos = System.nanoTime();
        Digest digest = desk.labels(window);
        double seconds = Run.secondsSince(startNanos);
        audit.add(new Claim.Labels(desk.name(), window, digest));
        note(String.format(
                Locale.ROOT,
                "%s, export: %,d rows in %.1f s, %.1f million a second",
                desk.name(),
                digest.rows(),
                seconds,
                digest.rows() / seconds / 1e6));
    }

    private static Claim members(Desk desk, String account) throws InterruptedException {
        var answer = desk.members(account);
        return new Claim.Members(desk.name(), answer.window(), account, Desk.MEMBERS_PER_PAGE, answer.value());
    }

    private static Claim top(Desk desk, WindowReader.Order order) throws InterruptedException {
        var answer = desk.top(order);
        return new Claim.Top(desk.name(), answer.window(), order, Desk.TOP_COMPONENTS, answer.value());
    }

    private static Claim path(Desk desk, String from, String to) throws InterruptedException {
        var answer = desk.path(from, to);
        return new Claim.Path(desk.name(), answer.window(), from, to, answer.value());
    }

    private String inGiant() {
        return run.plan().account(anyIndex() & ~ODD_CELL);
    }

    /** Returns an index in a pair of cells that the preload has filled. */
    private long anyIndex() {
        return Scramble.below(
                Scramble.draw(preloaded, draws.incrementAndGet()), preloaded - preloaded % (2 * ODD_CELL));
    }

    private void note(String desk, Read read, Latencies times) {
        String what = read.name().toLowerCase(Locale.ROOT).replace('_', ' ');
        note(desk + ", " + what + ": " + times + " of " + times.count());
    }

    private void note(String figure) {
        figures.add(figure + "; " + Machine.load());
        run.progress().println("not yet checked: " + figures.getLast());
    }
}
