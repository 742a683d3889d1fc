package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.LinkRows;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WindowSummary;
import dev.windlass.simulation.workload.RetractedLinks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Windows of a second stay on time with removals in each, while a superstep costs what it does on many machines: about three times a message's delay. */
class SlowSuperstepsTest {
    private static final int ACCOUNTS = 3_000;
    private static final int WINDOWS = 60;
    private static final int REMOVALS_PER_WINDOW = 10;

    private final Scenario s = new Scenario(1);
    private final RetractedLinks workload =
            new RetractedLinks(24, 16_384, Map.of()).with(new Effort(16, 12_000, 1_000));
    private final List<int[]> links = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"13, false, 1500, 8", "13, true, 1500, 20", "27, false, 5000, 20"})
    void windowsStayOnTime(int delayMillis, boolean withRebuild, long maxLagMillis, long maxWindowsToApply) {
        s.nodes = 3;
        s.partitions = 6;
        s.clock = ClockMode.WALL;
        s.grace = Duration.ofMillis(100);
        s.workload = workload;
        s.run(() -> {
            long loaded = now() / s.windowMillis + 1;
            IntStream.range(2, 2 * ACCOUNTS).forEach(link -> links.add(new int[] {link / 2, any(link / 2)}));
            send(loaded, links.stream());
            // A bad feed, which has too many links for a repair.
            send(
                    loaded + 1,
                    Stream.generate(() -> new int[] {any(ACCOUNTS), any(2 * ACCOUNTS)})
                            .limit(withRebuild ? 20_000 : 1));
            s.clients.publish(loaded + 1);
            delayMessages(delayMillis);
            long first = now() / s.windowMillis + 2;
            for (long window = first; window < first + WINDOWS; window++) {
                s.world.sleep(Math.max(0, window * s.windowMillis - now()));
                removeSome(
                        withRebuild && window == first
                                ? Seen.of((loaded + 1) * s.windowMillis, (loaded + 2) * s.windowMillis, null)
                                : null);
                long later = window + 2;
                s.world.start(() -> send(
                        later,
                        Stream.generate(() -> new int[] {any(ACCOUNTS), any(10 * ACCOUNTS)})
                                .limit(20)));
            }
            s.clients.publish(first + WINDOWS);
            delayMessages(0);
            s.clients.readWhole(first + WINDOWS);

            List<WindowSummary> windows = LongStream.rangeClosed(first, first + WINDOWS)
                    .mapToObj(window -> BackupTest.call(s, node -> node.summary(window, Duration.ZERO)))
                    .toList();
            long[] lags = windows.stream()
                    .mapToLong(each -> each.publishedAt() - each.dueAt())
                    .toArray();
            long[] waits = BackupTest.call(
                            s,
                            node -> new RetractionReader(node.open(first + WINDOWS)).through(Long.MAX_VALUE, WINDOWS))
                    .reversed()
                    .stream()
                    .mapToLong(each ->
                            each.window().orElse(first + WINDOWS) - each.id().window())
                    .toArray();
            assertThat(Arrays.stream(lags)).allMatch(lag -> lag <= maxLagMillis);
            assertThat(waits[0]).as("windows until the bad feed is gone").isLessThan(WINDOWS);
            assertThat(Arrays.stream(waits).skip(1)).hasSize(WINDOWS - 1).allMatch(wait -> wait <= maxWindowsToApply);
        });
    }

    private void delayMessages(int millis) {
        s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setSendDelayMicros(1_000L * millis));
    }

    private void removeSome(@Nullable Seen seen) {
        RetractionRows names = new RetractionRows();
        Stream.generate(() -> s.world.pick(links))
                .limit(REMOVALS_PER_WINDOW)
                .forEach(link -> names.addPair(AccountId.of(link[0]), AccountId.of(link[1]), null));
        s.clients.writer().submitInOrder(workload.retraction(names, seen));
    }

    private void send(long window, Stream<int[]> pairs) {
        Rows batch = new Rows(LinkRows.WIDTH);
        pairs.forEach(pair -> LinkRows.add(
                batch, pair[0], pair[1], window * s.windowMillis + batch.size() * (long) s.windowMillis / 20_000));
        s.clients.writer().submit(batch);
    }

    private int any(int bound) {
        return s.world.random().nextInt(bound);
    }

    private long now() {
        return s.clients.watermark().now();
    }
}
