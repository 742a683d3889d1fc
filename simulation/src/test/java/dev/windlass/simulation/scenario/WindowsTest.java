package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Verdict;
import dev.windlass.simulation.check.Reader;
import dev.windlass.simulation.workload.Sums;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which records get into which window, and when. */
class WindowsTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final Scenario s = new Scenario(1);

    @Test
    void whileOneLoopIsHeldUpTheNextWindowIsIngestedAndPreparedButNotSeen() {
        // The loop is held in its sink, so that it has already changed carried state.
        boolean[] held = {true};
        Map<Long, Integer> prepared = new HashMap<>();
        Set<Long> stepped = new HashSet<>();
        s.probe.prepare = (place, batch) -> {
            if (place.stage() == 0) {
                prepared.merge(place.window(), batch.size(), Integer::sum);
            }
        };
        s.probe.superstep = (place, step) -> {
            if (place.stage() >= Scenario.SUMS_LOOP) {
                stepped.add(place.window());
            }
            if (held[0] && place.window() == 1 && place.stage() > Scenario.SUMS_LOOP) {
                step.voteToContinue();
            }
        };

        s.run(() -> {
            s.submit(0, 10);
            s.clients.publish(0);
            s.submit(1, 20);
            s.close(1);
            s.await("start window 1", () -> stepped.contains(1L));

            assertThat(s.submit(2, 30).accepts(2 * Scenario.WINDOW_MILLIS)).isTrue();
            s.close(2);
            s.await("prepare window 2", () -> prepared.getOrDefault(2L, 0) == 30);
            s.world.sleep(1_000);
            s.clients.readWhole(0);
            s.cluster
                    .nodes()
                    .forEach(node -> assertThat(s.clients.reader().latest(node)).contains(0L));
            assertThat(stepped).containsExactlyInAnyOrder(0L, 1L);

            held[0] = false;
            s.clients.verify(3);
        });
    }

    @Test
    void anEmptyFirstWindowPartitionsWithoutInputAndKeysReachedOnlyByMessages() {
        s.workload = new Sums(1_000, 4, 4, true);
        Set<Integer> withInput = new HashSet<>();
        Set<Integer> withMessages = new HashSet<>();
        s.probe.prepare = (place, batch) -> {
            if (place.stage() == Scenario.SUMS_LOOP && !batch.isEmpty()) {
                withInput.add(place.partition());
            }
            if (place.stage() > Scenario.SUMS_LOOP && !batch.isEmpty()) {
                withMessages.add(place.partition());
            }
        };

        s.run(() -> {
            assertThat(s.clients.reader().latest(0).orElseThrow()).isLessThan(0);
            s.submit(1, 1);
            s.clients.publish(0);
            s.clients.readWhole(0);
            s.clients.verify(1);
        });

        assertThat(withInput).hasSize(1);
        assertThat(withMessages).hasSize(s.partitions);
    }

    @Test
    void twoMillionEmptyWindowsCostAboutAsMuchAsOne() {
        assertThat(operationsToCrossEmptyWindows(2_000_000)).isLessThan(2 * operationsToCrossEmptyWindows(1));
    }

    private static long operationsToCrossEmptyWindows(long count) {
        Scenario s = new Scenario(1);
        s.keptWindows = 10_000_000;
        long[] operations = {0};
        s.run(() -> {
            s.submit(0, 10);
            s.clients.publish(0);
            long before = s.meter().total();
            s.clients.publish(count);
            s.submit(count + 1, 10);
            s.clients.publish(count + 1);
            operations[0] = s.meter().total() - before;
            s.clients.readWhole(count / 2 + 1);
            s.clients.verify(2);
        });
        return operations[0];
    }

    @Test
    void aRecordFromAFastClockIsRefusedAndMakesNoOtherLate() {
        s.clock = ClockMode.WALL;
        s.run(() -> {
            long now = s.clients.watermark().now();
            Verdict mixed = s.clients.writer().submitAt(now, now + DAY_MILLIS);
            assertThat(mixed.accepts(now)).isTrue();
            assertThat(mixed.untilTime()).isLessThanOrEqualTo(now + DAY_MILLIS);

            assertThatHonestRecordsAreAccepted();
            s.clients.verify(5);
        });
    }

    @Test
    void aFastClockOnTheCoordinatorMakesNoRecordLate() {
        s.clock = ClockMode.WALL;
        s.run(() -> {
            s.cluster.process(s.clients.status().coordinator()).machine().setClockErrorMillis(DAY_MILLIS);

            assertThatHonestRecordsAreAccepted();
            s.clients.verify(5);
        });
    }

    private void assertThatHonestRecordsAreAccepted() {
        for (int i = 0; i < 25; i++) {
            long now = s.clients.watermark().now();
            assertThat(s.clients.writer().submitAt(now).accepts(now)).isTrue();
            s.world.sleep(200);
        }
    }

    @Test
    void recordsQueuedDuringATwoMinuteOutageAreAcceptedInTheirOwnWindows() {
        s.clock = ClockMode.WALL;
        s.run(() -> {
            assertThatHonestRecordsAreAccepted();
            long outageStart = s.clients.watermark().now();
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 120_000 + 500L * node));
            List<CompletableFuture<Void>> producers = new ArrayList<>();
            for (int pauseMillis : new int[] {0, 20, 100}) {
                producers.add(s.world.fork(() -> sendInOrder(outageStart, outageStart + 160_000, pauseMillis)));
            }
            s.world.sleep(160_000);
            s.clients.expect("drain the queues", () -> producers.forEach(CompletableFuture::join));

            long current = s.cluster.settings().windowOf(s.clients.watermark().now());
            s.world.sleep(5_000);
            assertThat(s.clients.reader().latest(0).orElse(Reader.NONE)).isGreaterThanOrEqualTo(current);
            s.clients.verify(200);
        });
    }

    /** Acts as a producer that makes a batch every half second, and sends them one at a time. */
    private void sendInOrder(long fromTime, long untilTime, int pauseMillis) {
        for (long time = fromTime; time < untilTime; time += 500) {
            s.world.sleep(Math.max(pauseMillis, time - s.clients.watermark().now()));
            assertThat(s.clients.writer().submitAt(time).accepts(time))
                    .as("the record made %d ms into the outage is accepted", time - fromTime)
                    .isTrue();
        }
    }
}
