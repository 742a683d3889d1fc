package dev.windlass.bench.load;

import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.http.Lookup;
import dev.windlass.traffic.Scramble;
import java.util.function.Consumer;

/** Analysts who each look up one account a second in the latest window, whether or not their last answer has come. */
public record Analysts(ClusterClient cluster, Plan plan, int count) {
    /** Waits for the first measured window, so that there is one to read, and goes on for as long as the others last. */
    public void run(Latencies latencies, Consumer<Lookup> answers) throws InterruptedException {
        cluster.awaitWindow(plan.measured().getFirst().number());
        long startMs = System.currentTimeMillis();
        long lookups = (plan.measured().size() - 1) * plan.windowMs() * count / 1000;
        try (Tasks tasks = new Tasks(count)) {
            for (long i = 0; i < lookups; i++) {
                String account = plan.account(
                        Scramble.below(Scramble.draw(startMs, i), plan.traffic().indexLimit()));
                long dueNanos = WallClock.sleepUntil(startMs + i * 1000 / count);
                tasks.start(() -> {
                    Lookup answer = cluster.lookUpLatest(account);
                    latencies.recordSince(dueNanos);
                    answers.accept(answer);
                });
            }
            tasks.awaitAll();
        }
    }
}
