package dev.windlass.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.bench.fault.Fault;
import dev.windlass.bench.fault.Strike;
import dev.windlass.bench.http.WindowSummary;
import dev.windlass.bench.load.Latencies;
import dev.windlass.traffic.Shape;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultReportTest {
    private final long nowNanos = System.nanoTime();

    @Test
    void eachFaultIsChargedItsOwnWindowAndTheCallsDueUntilTheNext() {
        List<Strike> strikes = List.of(
                new Strike(Fault.KILL_WORKER, 11, secondsAgo(8500), secondsAgo(7500)),
                new Strike(Fault.KILL_WORKER, 13, secondsAgo(5500), secondsAgo(4500)));
        List<Measurement> windows = List.of(window(10, 9), window(11, 1.5), window(12, 8), window(13, 2.5));
        Latencies lookups = new Latencies();
        // Each ends now, so its thousands of seconds tell which call a figure is.
        List.of(9000, 8000, 7000, 5000, 4000).forEach(seconds -> lookups.recordSince(secondsAgo(seconds)));
        StringWriter out = new StringWriter();

        new FaultReport(strikes, windows, lookups, new Latencies())
                .print(new PrintWriter(out), List.of(Fault.KILL_WORKER, Fault.KILL_ALL));

        assertThat(out.toString())
                .contains(
                        "kill-worker, 2 injected",
                        "publish lag: worst 2.50 s (1.50 2.50)",
                        "without the wait for retries: worst 1.50 s (0.50 1.50)",
                        "kill-all: never injected")
                .containsPattern("longest lookup: worst 8\\S+ s \\(8\\S+ 5\\S+\\)")
                .containsPattern("longest lookup on return: worst 7\\S+ s \\(7\\S+ 4\\S+\\)");
    }

    private long secondsAgo(int seconds) {
        return nowNanos - Duration.ofSeconds(seconds).toNanos();
    }

    private static Measurement window(long number, double lagSeconds) {
        return new Measurement(
                Shape.PAYMENTS, new WindowSummary(number, 0, 0, 0, 0, 0, 0, 1_000), lagSeconds, new Usage(0, 0), 0, 0);
    }
}
