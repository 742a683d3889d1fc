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

/** Says how many cores each stage keeps busy under a steady load. {@code stacksFile} takes the samples, as for a flame graph. */
public record StageMeter(Target target, Path stacksFile, PrintWriter out) {
    public void measure(long fromMs, long untilMs) throws InterruptedException {
        try (Profiler profiler = new Profiler(target.pids())) {
            var _ = WallClock.sleepUntil(fromMs);
            profiler.start();
            Usage before = Usage.soFar(target);
            long startNanos = System.nanoTime();
            var _ = WallClock.sleepUntil(untilMs);
            Usage used = Usage.soFar(target).minus(before);
            double seconds = Run.secondsSince(startNanos);
            List<String> stacks = profiler.stop();
            Files.write(stacksFile, stacks);
            Stages.sharesOf(stacks).forEach((stage, share) -> print(stage, share * used.nodesSeconds() / seconds));
            print("all nodes", used.nodesSeconds() / seconds);
            print("the client", used.clientSeconds() / seconds);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void print(String name, double cores) {
        out.printf(Locale.ROOT, "%-28s %6.2f cores%n", name, cores);
    }
}
