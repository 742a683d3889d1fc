package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.protocol.Retries;
import dev.windlass.simulation.world.NodeProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What a failure in every window costs in simulated time, which is all time-outs and hardly any work. */
class FailoverTest {
    private static final int WINDOW_MILLIS = 20_000;
    private static final int WINDOWS = 30;
    private static final int DOWN_MILLIS = 8_000;
    private static final int EARLIEST_BEFORE_END_MILLIS = 3_000;
    private static final long LIMIT_MILLIS = 15_000;

    private final List<Long> pausedAt = new ArrayList<>();
    private long worstVerdictMillis;
    private long worstLagMillis;

    @ParameterizedTest
    @CsvSource(textBlock = """
            5, true,  5, false
            5, false, 5, false
            9, true,  5, false
            9, false, 5, false
            5, true,  1, false
            5, false, 1, false
            9, true,  1, false
            9, false, 1, false
            5, true,  1, true
            5, false, 1, true
            9, true,  1, true
            9, false, 1, true
            """)
    void withANodeKilledOrPausedInEveryWindowNoRecordIsLateAndNoWaitExceeds15Seconds(
            int nodes, boolean kill, int graceSeconds, boolean retryAtRandom) {
        failInEveryWindow(new Scenario(nodes), nodes, kill, graceSeconds, retryAtRandom);
    }

    /** The hardest case: a request may meet the same paused node twice or more, and the grace is far shorter than that. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noRecordIsLateThoughItsClientRunsIntoThePausedNodeAgain(int seed) {
        failInEveryWindow(new Scenario(seed), 5, false, 1, true);
    }

    @Test
    void aNewCoordinatorDoesNotStartTheGraceAfresh() {
        Scenario s = new Scenario(1);
        s.clock = ClockMode.WALL;
        s.windowMillis = 60_000;
        s.grace = Duration.ofSeconds(30);
        s.run(() -> {
            EngineSettings settings = s.cluster.settings();
            long window = settings.windowOf(s.clients.watermark().now()) + 1;
            s.world.sleep(settings.startOf(window + 1)
                    + 29_000
                    - s.clients.watermark().now());
            s.crash(s.cluster.process(s.clients.status().coordinator()), 60_000);
            measureLag(s, window);
        });

        assertThat(worstLagMillis).isBetween(2_000L, LIMIT_MILLIS);
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 16));
    }

    private void failInEveryWindow(Scenario s, int nodes, boolean kill, int graceSeconds, boolean retryAtRandom) {
        s.nodes = nodes;
        s.partitions = 2 * nodes;
        s.clock = ClockMode.WALL;
        s.windowMillis = WINDOW_MILLIS;
        s.grace = Duration.ofSeconds(graceSeconds);
        s.run(() -> {
            if (retryAtRandom) {
                s.clients.retryAtRandom();
            }
            EngineSettings settings = s.cluster.settings();
            long first = settings.windowOf(s.clients.watermark().now());
            List<CompletableFuture<Void>> threads = new ArrayList<>();
            for (long window = first; window < first + WINDOWS; window++) {
                long current = window;
                threads.add(s.world.fork(() -> failOneNode(s, kill)));
                threads.add(s.world.fork(() -> measureLag(s, current)));
                while (s.clients.watermark().now() < settings.startOf(window + 1)) {
                    threads.add(s.world.fork(() -> measureVerdict(s)));
                    s.world.sleep(500);
                }
            }
            threads.forEach(CompletableFuture::join);
            s.clients.verify(WINDOWS);
        });

        assertThat(worstVerdictMillis).isBetween(1L, LIMIT_MILLIS);
        assertThat(worstLagMillis).isBetween(1L, LIMIT_MILLIS);
    }

    /** Strikes near the window's end, where it hurts most, and every other time strikes the coordinator. */
    private void failOneNode(Scenario s, boolean kill) {
        s.world.sleep(WINDOW_MILLIS + s.world.random().nextInt(-EARLIEST_BEFORE_END_MILLIS, 6_000));
        NodeProcess victim =
                s.cluster.process(s.world.chance(0.5) ? s.clients.status().coordinator() : s.cluster.anyNode());
        if (kill) {
            s.crash(victim, DOWN_MILLIS);
        } else {
            s.world.logFault("pause node " + victim.node());
            victim.pause();
            pausedAt.add(s.clients.watermark().now());
            s.world.sleep(DOWN_MILLIS);
            victim.resume();
        }
    }

    private void measureVerdict(Scenario s) {
        long time = s.clients.watermark().now();
        assertThat(s.clients.writer().submitAt(time).accepts(time)).isTrue();
        worstVerdictMillis = Math.max(worstVerdictMillis, s.clients.watermark().now() - time);
    }

    private void measureLag(Scenario s, long window) {
        EngineSettings settings = s.cluster.settings();
        long dueAt = settings.startOf(window + 1) + settings.grace().toMillis();
        s.world.sleep(dueAt - s.clients.watermark().now());
        s.clients.publish(window);
        // A queue that one pause has delayed may run into the next window's pause, and lose a detour there.
        long nextPauseFrom = settings.startOf(window + 2) - EARLIEST_BEFORE_END_MILLIS;
        boolean metNextPause = pausedAt.stream().anyMatch(time -> time >= nextPauseFrom && time < dueAt + LIMIT_MILLIS);
        long detourMillis = metNextPause ? Retries.DETOUR_MILLIS : 0;
        worstLagMillis = Math.max(worstLagMillis, s.clients.watermark().now() - dueAt - detourMillis);
    }
}
