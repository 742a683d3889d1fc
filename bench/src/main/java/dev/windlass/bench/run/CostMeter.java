package dev.windlass.bench.run;

import dev.windlass.bench.load.WallClock;
import dev.windlass.bench.profile.Profiler;
import dev.windlass.bench.profile.Stages;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Prints how much processor time a link costs the nodes on this machine under a steady load. With a {@code stacksFile} it also
 * prints how many cores each stage keeps busy, and saves the stack samples there, for a flame graph.
 */
public record CostMeter(Target target, @Nullable Path stacksFile, PrintWriter out) {
    /** Measures the nodes between two wall-clock times, during which {@code links} links are sent. */
    public void measure(long fromMs, long untilMs, long links) throws InterruptedException {
        try (Profiler profiler = stacksFile == null ? null : new Profiler(target.pids())) {
            var _ = WallClock.sleepUntil(fromMs);
            if (profiler != null) {
                profiler.start();
            }
            long keptBefore = target.diskBytes("");
            long writtenBefore = target.writtenBytes();
            Usage before = Usage.soFar(target);
            long startNanos = System.nanoTime();
            var _ = WallClock.sleepUntil(untilMs);
            Usage used = Usage.soFar(target).minus(before);
            double seconds = Run.secondsSince(startNanos);
            out.printf(
                    Locale.ROOT,
                    "a link in the first phase: %.2f us of processor time, %d bytes written and %d kept%n",
                    used.nodesSeconds() * 1e6 / links,
                    (target.writtenBytes() - writtenBefore) / links,
                    (target.diskBytes("") - keptBefore) / links);
            if (profiler != null && stacksFile != null) {
                List<String> stacks = profiler.stop();
                Files.write(stacksFile, stacks);
                Stages.sharesOf(stacks).forEach((stage, share) -> print(stage, share * used.nodesSeconds() / seconds));
                print("all nodes", used.nodesSeconds() / seconds);
                print("the client", used.clientSeconds() / seconds);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void print(String name, double cores) {
        out.printf(Locale.ROOT, "%-28s %6.2f cores%n", name, cores);
    }
}
