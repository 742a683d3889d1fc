package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.workload.Sums;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each ledger costs the voters heap and its journal's manifest room, so their number must not follow a cluster's age. */
class ManyLedgersTest {
    private final Scenario s = new Scenario(1);

    @Test
    void startsLeaveNoPileOfStateLedgers() {
        s.nodes = 1;
        s.partitions = 1;
        s.keptWindows = 3;
        s.tuning = s.tuning.withSegmentBytes(16 << 20);
        s.workload = new Sums(100_000, 1, 2, false);
        s.run(() -> {
            int[] peaks = new int[2];
            for (int window = 0; window < 160; window++) {
                s.submit(window, 200);
                s.clients.publish(window);
                s.world.sleep(3_000);
                s.crash(s.cluster.process(0), 100);
                s.clients.awaitHealth();
                peaks[window / 80] =
                        Math.max(peaks[window / 80], s.cluster.site().ledgers().count());
            }

            assertThat(peaks[1]).isLessThanOrEqualTo(peaks[0] + peaks[0] / 4);
            s.clients.verify(3);
        });
    }

    @Test
    void theLedgersOfALongJournalGrow() {
        int batches = 200;
        s.nodes = 1;
        s.partitions = 1;
        s.tuning = s.tuning.withSegmentBytes(1 << 10);
        s.run(() -> {
            int[] ledgers = new int[2];
            for (int half = 0; half < 2; half++) {
                for (int batch = 0; batch < batches; batch++) {
                    s.submit(0, 40);
                }
                ledgers[half] = s.cluster.site().ledgers().count();
            }

            assertThat(ledgers[0]).isGreaterThan(20);
            assertThat(ledgers[1] - ledgers[0]).isLessThan(ledgers[0] / 2);
            s.clients.verify(1);
        });
    }

    @Test
    void recordsThatComeNowAndThenForOneFarWindowKeepOnlyTheirOwnLedgers() {
        int farWindow = 900;
        s.nodes = 3;
        s.partitions = 1;
        s.keptWindows = 5;
        s.keyRetention = Duration.ofSeconds(20);
        s.futureWindows = farWindow;
        s.tuning = s.tuning.withSegmentBytes(8 << 10);
        s.workload = new Sums(20, 1, 2, false);
        s.run(() -> {
            long[] peaks = new long[6];
            for (int window = 0; window < 100 * peaks.length; window++) {
                if (window % 100 == 0) {
                    s.submit(farWindow, 1);
                }
                s.submit(window, 1_000);
                s.clients.publish(window);
                s.world.sleep(500);
                peaks[window / 100] =
                        Math.max(peaks[window / 100], s.cluster.site().ledgers().bytes());
                if (window % 170 == 169) {
                    s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
                    s.clients.awaitHealth();
                }
            }
            s.clients.publish(farWindow);

            assertThat(peaks[5] - peaks[1]).isLessThanOrEqualTo(4 * 2 * s.tuning.segmentBytes());
            s.clients.verify(3);
        });
    }
}
