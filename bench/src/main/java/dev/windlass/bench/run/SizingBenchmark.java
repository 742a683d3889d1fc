package dev.windlass.bench.run;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.Witness;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Sender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Measures what accounts and kept links take. It sends the windows, and then all their links again in later windows. Those add no
 * account and join nothing, so what they add to the disks is the cost of links alone.
 */
public final class SizingBenchmark {
    /** Checkpoints, images and deletions follow a window, and so does the report of its memory. */
    private static final Duration QUIET = Duration.ofSeconds(2);

    private final Run run;
    private final int inFlight;
    private final Sender sender;
    private long sentLinks;

    private record Sizes(long memory, long ledgers, long copies) {}

    private record Sample(long links, long accounts, Sizes sizes) {}

    public SizingBenchmark(Run run, int inFlight) {
        this.run = run;
        this.inFlight = inFlight;
        this.sender = new Sender(run.cluster());
    }

    public void run() throws InterruptedException {
        run.preload(inFlight);
        Audit audit = new Audit(run.plan());
        List<Plan.Window> windows = run.plan().measured();
        List<Sample> samples = new ArrayList<>();
        for (Plan.Window window : windows) {
            samples.add(publish(window));
            run.witness().examine(window, Witness.NEW, audit);
        }
        Sample repeated = samples.getLast();
        for (Plan.Window window : windows) {
            repeated = publish(new Plan.Window(window.number() + windows.size(), window.traffic()));
        }
        run.out().println(run.check(audit));
        report(samples.getFirst(), samples.getLast(), repeated);
    }

    /** Counting from the first window on leaves out what a cluster takes however little it holds. */
    private void report(Sample first, Sample last, Sample repeated) {
        long linkBytes = (repeated.sizes().ledgers() - last.sizes().ledgers()) / last.links();
        long accounts = last.accounts() - first.accounts();
        long memory = (last.sizes().memory() - first.sizes().memory()) / accounts;
        long ledgers = last.sizes().ledgers() - first.sizes().ledgers() - linkBytes * (last.links() - first.links());
        run.out()
                .printf(
                        Locale.ROOT,
                        "%,d links and %,d accounts; %d MiB of memory beside the accounts'%n",
                        last.links(),
                        last.accounts(),
                        (last.sizes().memory() - memory * last.accounts()) >> 20);
        run.out()
                .printf(
                        Locale.ROOT,
                        "for each account %d bytes of memory, %d of ledgers and %d of local copies; for each kept link %d of ledgers%n",
                        memory,
                        ledgers / accounts,
                        last.sizes().copies() / last.accounts(),
                        linkBytes);
    }

    private Sample publish(Plan.Window window) throws InterruptedException {
        sender.sendAtFullSpeed(
                run.batches().count(window), number -> run.batches().make(window, number), inFlight);
        run.cluster().moveWatermark(run.plan().endMs(window));
        sentLinks += window.traffic().links();
        Sample sample =
                new Sample(sentLinks, run.cluster().awaitWindow(window.number()).accounts(), settledSizes());
        run.progress()
                .printf(
                        Locale.ROOT,
                        "window %d: %,d links and %,d accounts%n",
                        window.number(),
                        sentLinks,
                        sample.accounts());
        return sample;
    }

    /** Waits until the sizes have stopped changing. An idle node still writes a few bytes. */
    private Sizes settledSizes() throws InterruptedException {
        Sizes before;
        Sizes now = sizes();
        do {
            Thread.sleep(QUIET);
            before = now;
            now = sizes();
        } while (Math.abs(now.ledgers() - before.ledgers()) + Math.abs(now.copies() - before.copies()) > 1 << 20);
        return now;
    }

    private Sizes sizes() throws InterruptedException {
        int survivors = run.target().urls().size() - 1;
        return new Sizes(
                survivors * run.cluster().neededMemoryBytes(),
                run.target().diskBytes("ledgers"),
                run.target().diskBytes("copies"));
    }
}
