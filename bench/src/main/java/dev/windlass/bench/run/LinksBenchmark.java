package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.OwnLinks;
import dev.windlass.bench.load.Latencies;
import dev.windlass.bench.load.Plan;
import dev.windlass.traffic.Link;
import dev.windlass.traffic.Scramble;
import dev.windlass.traffic.TrafficWindow;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Measures what a cluster takes for its links once it has merged them, and times the first page of accounts' own links. */
public final class LinksBenchmark {
    private static final int PAGE_LINKS = 1_000;

    /** Nodes merge a window some seconds after it is published, and free deleted ledgers some seconds after that. */
    private static final Duration SETTLING = Duration.ofSeconds(25);

    /** Distinct links are counted among one pair in so many. */
    private static final int PAIRS_PER_COUNTED = 32;

    private final Run run;
    private final Plan plan;

    public LinksBenchmark(Run run) {
        this.run = run;
        this.plan = run.plan();
    }

    public void run(int inFlight, int samples) throws InterruptedException {
        run.preload(inFlight);
        Usage before = Usage.soFar(run.target());
        run.sendInARow(plan.measured(), inFlight, summary -> run.progress().println("window " + summary.window()));
        Thread.sleep(SETTLING);
        double seconds = Usage.soFar(run.target()).minus(before).nodesSeconds();
        long ledgerBytes = run.target().diskBytes("ledgers");
        long copyBytes = run.target().diskBytes("copies");
        long residentBytes = run.target().residentBytes();
        timeReads(samples);
        run.out().println(run.check(new Audit(plan)));
        long links = plan.measured().stream()
                .mapToLong(window -> window.traffic().links())
                .sum();
        double distinct = countDistinct();
        run.out()
                .printf(
                        Locale.ROOT,
                        "%,d links at %.0f ns, in %,d MiB; for each of %,.0f distinct links %.1f bytes of ledgers and %.1f of local copies%n",
                        links,
                        1e9 * seconds / links,
                        residentBytes >> 20,
                        distinct,
                        ledgerBytes / distinct,
                        copyBytes / distinct);
    }

    /** Each read is of an end of a random link, so hubs come up as often as they do in the traffic. A fifth more warm the nodes up. */
    private void timeReads(int samples) throws InterruptedException {
        if (samples == 0) {
            return;
        }
        OwnLinks answers = new OwnLinks(plan);
        Latencies full = new Latencies();
        Latencies shorter = new Latencies();
        List<Plan.Window> windows = plan.measured();
        for (int sample = -samples / 5; sample < samples; sample++) {
            TrafficWindow window =
                    windows.get(Math.floorMod(sample, windows.size())).traffic();
            long link = window.link((int) Scramble.below(Scramble.draw(1, sample), window.links()));
            long account = Scramble.draw(2, sample) < 0 ? Link.src(link) : Link.dst(link);
            long startNanos = System.nanoTime();
            JsonNode page = run.cluster().read("/v1/accounts/" + plan.account(account) + "/links?limit=" + PAGE_LINKS);
            if (sample >= 0) {
                (page.required("links").size() == PAGE_LINKS ? full : shorter).recordSince(startNanos);
            }
            answers.add(account, page);
        }
        run.out().println(answers.judge());
        run.out().println("pages of 1,000 links: " + full + " of " + full.count());
        run.out().println("shorter pages: " + shorter + " of " + shorter.count());
    }

    private long countDistinct() {
        return PAIRS_PER_COUNTED
                * plan.windows().stream()
                        .map(Plan.Window::traffic)
                        .flatMapToLong(
                                window -> IntStream.range(0, window.links()).mapToLong(window::link))
                        .map(link -> Scramble.apply(Link.src(link)) + Scramble.apply(Link.dst(link)))
                        .filter(pair -> Scramble.apply(pair) % PAIRS_PER_COUNTED == 0)
                        .distinct()
                        .count();
    }
}
