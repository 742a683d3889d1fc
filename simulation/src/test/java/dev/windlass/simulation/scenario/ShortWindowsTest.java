package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.simulation.check.NamedWriter;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.platform.Operation;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.Sums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one-second windows cost a cluster whose senders are all writers, and how soon it leaves a silent node. */
class ShortWindowsTest {
    private static final int WORKER = 6;

    private final Scenario s = new Scenario(1);

    @BeforeEach
    void waitOnlyForWriters() {
        s.nodes = 7;
        s.partitions = 56;
        s.clock = ClockMode.WALL;
        s.grace = Duration.ZERO;
        s.maxRetryWait = Duration.ZERO;
        s.workload = new Components(ComponentsJob.CONTRACTION, 2_000);
    }

    @Test
    void aSmallWindowTakesOnePassAndItsStandbysHardlyReadALedger() {
        underTraffic(() -> {
            int[] reads = count(Operation.LEDGER_READ);

            assertThat(passesOf20Windows()).isBetween(19, 21);
            assertThat(reads[0]).isLessThan(40);
        });
    }

    @Test
    void aLargerWindowHasAPassJustBeforeItIsDue() {
        s.tuning = s.tuning.withPassRecordsPerNode(100);
        underTraffic(() -> {
            long first = windowNow() + 1;
            List<Long> passes = new ArrayList<>();
            Set<Long> passedEarly = new HashSet<>();
            s.probe.finish = (place, _) -> {
                if (place.partition() == 0 && place.window() >= first && place.window() < first + 20) {
                    passes.add(place.window());
                    if (windowNow() == place.window()) {
                        passedEarly.add(place.window());
                    }
                }
            };
            s.world.sleep(22_000);

            assertThat(passedEarly).hasSizeGreaterThanOrEqualTo(15);
            assertThat(passes).hasSizeLessThanOrEqualTo(60);
        });
    }

    @Test
    void aLargeWindowHasOnlyOnePassBeforeItsClose() {
        s.tuning = s.tuning.withPassRecordsPerNode(2);
        underTraffic(() -> assertThat(passesOf20Windows()).isBetween(22, 42));
    }

    /** The network is so slow here that even a pass without input takes about half of a window. */
    @Test
    void onASlowNetworkNoPassBeginsThatWouldRunIntoTheClose() {
        s.tuning = s.tuning.withPassRecordsPerNode(2);
        underTraffic(() -> {
            s.cluster
                    .nodes()
                    .forEach(node -> s.cluster.site().topology().machine(node).setSendDelayMicros(50_000));
            s.world.sleep(10_000);
            List<Long> millisLeft = new ArrayList<>();
            s.probe.superstep = (place, step) -> {
                if (place.partition() == 0 && step.number() == 0) {
                    millisLeft.add(s.cluster.settings().startOf(place.window() + 1)
                            - s.clients.watermark().now());
                }
            };
            s.world.sleep(20_000);

            assertThat(millisLeft).hasSizeGreaterThanOrEqualTo(19).noneMatch(left -> left > 0 && left < 350);
        });
    }

    @Test
    void aMinutesInputIsMostlyRunTenSecondsBeforeItsEnd() {
        s.windowMillis = 60_000;
        s.tuning = s.tuning.withPassRecordsPerNode(1_000);
        underTraffic(() -> {
            long end = s.cluster.settings().startOf(windowNow() + 2);
            List<Long> secondsLeft = new ArrayList<>();
            s.probe.finish = (place, _) -> {
                if (place.partition() == 0 && s.cluster.settings().startOf(place.window() + 1) == end) {
                    secondsLeft.add(Math.ceilDiv(end - s.clients.watermark().now(), 1_000));
                }
            };
            s.world.sleep(end + 2_000 - s.clients.watermark().now());

            assertThat(secondsLeft).hasSize(3).endsWith(2L, 0L);
            assertThat(secondsLeft.getFirst()).isBetween(10L, 11L);
        });
    }

    @Test
    void onlyThePartitionsThatALinkTouchesWriteAnything() {
        s.clock = ClockMode.MANUAL;
        s.run(() -> {
            s.submit(0, 1);
            s.clients.publish(0);
            s.submit(1, 1);
            int[] appends = count(Operation.LEDGER_APPEND);

            s.clients.publish(1);

            assertThat(appends[0]).isBetween(1, 3);
            s.clients.verify(2);
        });
    }

    /** The nodes start just before a window ends, so their housekeeping comes just before every later one does. */
    @Test
    void journalsAreCompactedThoughHousekeepingKeepsStepWithTheCloses() {
        s.nodes = 3;
        s.partitions = 3;
        s.keptWindows = 5;
        s.keyRetention = Duration.ofSeconds(5);
        s.tuning = s.tuning.withSegmentBytes(2 << 10);
        s.workload = new Sums(20, 1, 2, false);
        underTraffic(() -> {
            s.world.sleep(s.cluster.settings().startOf(windowNow() + 2)
                    - 160
                    - s.clients.watermark().now());
            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            long early = peakLedgerBytesOfAMinute();
            var _ = peakLedgerBytesOfAMinute();

            assertThat(peakLedgerBytesOfAMinute()).isLessThan(early + early / 2);
        });
    }

    /** The last links touch few partitions, so the others have no later record that would free their ledgers. */
    @Test
    void smallWindowsThatHaveExpiredLeaveLittleMoreThanTheirState() {
        s.nodes = 3;
        s.partitions = 12;
        s.clock = ClockMode.MANUAL;
        s.keptWindows = 500;
        s.tuning = s.tuning.withSegmentBytes(1 << 20);
        s.run(() -> {
            for (int window = 0; window < 300; window++) {
                s.submit(window, 10);
                s.close(window);
            }
            s.clients.publish(299);
            long whileKept = s.cluster.site().ledgers().bytes();
            for (long window = 1_000; window <= 3_000; window += 1_000) {
                s.clients.publish(window - 1);
                s.submit(window, 1);
                s.clients.publish(window);
                s.world.sleep(15_000);
            }
            assertThat(s.cluster.site().ledgers().bytes()).isLessThan(whileKept / 3);

            s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
            s.clients.verify(1);
        });
    }

    @Test
    void aPausedWorkerIsLeftInUnderASecond() {
        underTraffic(() -> assertThat(lagAfterPausing(WORKER)).isLessThan(1_000));
    }

    @Test
    void aPausedCoordinatorIsLeftInAboutASecond() {
        underTraffic(() -> {
            int coordinator = s.clients.status().coordinator();
            // The simulated store takes up to this long to replace its leader.
            long electionMillis = s.cluster.site().metadataLeader() == coordinator ? 3_000 : 0;

            assertThat(lagAfterPausing(coordinator)).isLessThan(1_500 + electionMillis);
        });
    }

    @Test
    void aLongPauseIsNoReasonToWaitLongerForTheNext() {
        underTraffic(() -> {
            pause(5, 5_000);
            s.world.sleep(5_000);

            assertThat(lagAfterPausing(WORKER)).isLessThan(1_000);
        });
    }

    @Test
    void aNodeThatHasLatelyBeenLateIsWaitedFor() {
        underTraffic(() -> {
            long epoch = s.clients.status().epoch();
            hiccup(WORKER);
            pause(WORKER, 1_100);
            s.world.sleep(1_000);

            assertThat(s.clients.status().epoch()).isEqualTo(epoch);
        });
    }

    @Test
    void everyNodeIsWaitedForOnceSeveralHaveBeenLate() {
        underTraffic(() -> {
            ClusterStatus before = s.clients.status();
            hiccup(5);
            hiccup(WORKER);
            pause((before.coordinator() + 1) % 5, 1_000);
            s.world.sleep(1_000);

            assertThat(s.clients.status().epoch()).isEqualTo(before.epoch());
        });
    }

    @Test
    void aPauseOfAllNodesAccusesNone() {
        underTraffic(() -> {
            ClusterStatus before = s.clients.status();
            s.cluster.nodes().forEach(node -> s.cluster.process(node).pause());
            s.world.sleep(900);
            s.cluster.nodes().forEach(node -> s.cluster.process(node).resume());
            s.world.sleep(2_000);

            assertThat(s.clients.status().epoch()).isEqualTo(before.epoch());
            assertThat(s.clients.status().coordinator()).isEqualTo(before.coordinator());
        });
    }

    private long peakLedgerBytesOfAMinute() {
        long peak = 0;
        for (int second = 0; second < 60; second++) {
            s.world.sleep(1_000);
            peak = Math.max(peak, s.cluster.site().ledgers().bytes());
        }
        return peak;
    }

    private int passesOf20Windows() {
        int[] passes = {0};
        s.probe.finish = (place, _) -> passes[0] += place.partition() == 0 ? 1 : 0;
        s.world.sleep(20_000);
        return passes[0];
    }

    private int[] count(Operation counted) {
        int[] count = {0};
        s.meter().set((operation, _) -> {
            count[0] += operation == counted ? 1 : 0;
            return false;
        });
        return count;
    }

    private void underTraffic(Runnable script) {
        s.run(() -> {
            Writer client = s.clients.newWriter();
            client.leaveStoppedNodes();
            NamedWriter writer = s.clients
                    .newNamedWriter("a", Duration.ofSeconds(10), client)
                    .start();
            s.world.start(() -> {
                while (true) {
                    writer.submitAt(client, s.clients.watermark().now());
                    s.world.sleep(100);
                }
            });
            s.world.sleep(20_000);
            script.run();
            assertThat(writer.lateRecords()).isZero();
        });
    }

    /** The pause begins just before a window ends, which is the worst moment. */
    private long lagAfterPausing(int node) {
        long first = windowNow();
        s.world.sleep(s.cluster.settings().startOf(first + 2)
                - 10
                - s.clients.watermark().now());
        s.cluster.process(node).pause();
        s.world.sleep(10_000);
        return summaries(first, 6)
                .mapToLong(summary -> summary.publishedAt() - summary.dueAt())
                .max()
                .orElseThrow();
    }

    /** Whether so short a pause shows depends on when in a round it begins. */
    private void hiccup(int node) {
        for (int count = 0; count < 3; count++) {
            pause(node, 450);
            s.world.sleep(630);
        }
    }

    private void pause(int node, int millis) {
        s.cluster.process(node).pause();
        s.world.sleep(millis);
        s.cluster.process(node).resume();
    }

    private Stream<WindowSummary> summaries(long first, int count) {
        return LongStream.range(first, first + count)
                .mapToObj(window -> s.cluster.engine(5).summary(window, Duration.ZERO));
    }

    private long windowNow() {
        return s.cluster.settings().windowOf(s.clients.watermark().now());
    }
}
