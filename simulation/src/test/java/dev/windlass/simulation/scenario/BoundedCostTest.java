package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.simulation.platform.Site;
import dev.windlass.simulation.workload.Sums;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a cluster stores, and what a restart reads, follow its state and its retention, and not its age. */
class BoundedCostTest {
    private static final int WINDOWS_PER_PERIOD = 1_000;
    private static final int WINDOWS_BETWEEN_RESTARTS = 170;
    private static final int WINDOWS_BETWEEN_MEASURED_RESTARTS = 23;

    private final Scenario s = new Scenario(1);

    @BeforeEach
    void keepLittle() {
        s.nodes = 3;
        s.partitions = 3;
        s.keptWindows = 100;
        s.keyRetention = Duration.ofSeconds(20);
        s.tuning = s.tuning.withSegmentBytes(8 << 10);
        s.workload = new Sums(20, 1, 2, false);
    }

    @Test
    void everyCostLevelsOffOver5000Windows() {
        s.run(() -> {
            peakCostsOfPeriod(0);
            Map<String, Long> early = peakCostsOfPeriod(1);
            peakCostsOfPeriod(2);
            peakCostsOfPeriod(3);
            Map<String, Long> late = peakCostsOfPeriod(4);

            early.forEach((cost, peak) -> assertThat(late.get(cost))
                    .as("%s, from %s to %s", cost, early, late)
                    .isLessThanOrEqualTo(peak + peak / 4));
            s.clients.verify(100);
        });
    }

    /** One restart reads anything from half to nearly twice the mean, so it takes many to compare peaks. */
    @Test
    void whatARestartReadsLevelsOffOver5000Windows() {
        s.run(() -> {
            bytesReadInPeriod(0);
            LongSummaryStatistics early = bytesReadInPeriod(1);
            bytesReadInPeriod(2);
            bytesReadInPeriod(3);
            LongSummaryStatistics late = bytesReadInPeriod(4);

            assertThat(late.getAverage()).isPositive().isLessThanOrEqualTo(1.25 * early.getAverage());
            assertThat(late.getMax()).isLessThanOrEqualTo(early.getMax() + early.getMax() / 4);
            s.clients.verify(100);
        });
    }

    @Test
    void aRecordFarAheadKeepsOnlyItsOwnStretchOfTheJournal() {
        int farWindow = 900;
        s.partitions = 1;
        s.keptWindows = 5;
        s.futureWindows = farWindow;
        s.run(() -> {
            s.submit(farWindow, 10);
            long early = peakLedgerBytes(0, 200);
            long late = peakLedgerBytes(200, 600);
            restartAll(599);
            s.clients.publish(farWindow);

            assertThat(late).isLessThanOrEqualTo(early + early / 2);
            s.clients.verify(3);
        });
    }

    @Test
    void recordsThatKeepComingForOneFarWindowKeepNoExpiredInput() {
        int farWindow = 900;
        s.partitions = 1;
        s.keptWindows = 5;
        s.futureWindows = farWindow;
        s.run(() -> {
            long[] peaks = new long[6];
            for (int period = 0; period < peaks.length; period++) {
                s.submit(farWindow, 1);
                peaks[period] = peakLedgerBytes(100 * period, 100 * (period + 1));
            }

            assertThat(peaks[5]).as("the bytes in ledgers").isLessThanOrEqualTo(peaks[1] + peaks[1] / 2);
        });
    }

    private long peakLedgerBytes(int fromWindow, int untilWindow) {
        long peak = 0;
        for (int window = fromWindow; window < untilWindow; window++) {
            s.submit(window, 100);
            s.clients.publish(window);
            s.world.sleep(500);
            peak = Math.max(peak, s.cluster.site().ledgers().bytes());
        }
        return peak;
    }

    private LongSummaryStatistics bytesReadInPeriod(int period) {
        LongSummaryStatistics bytes = new LongSummaryStatistics();
        for (int window = period * WINDOWS_PER_PERIOD; window < (period + 1) * WINDOWS_PER_PERIOD; window++) {
            s.submit(window, 10);
            s.clients.publish(window);
            if (window % WINDOWS_BETWEEN_MEASURED_RESTARTS == 0) {
                bytes.accept(bytesReadByARestart(window));
            }
        }
        return bytes;
    }

    /** Compares peaks, because snapshots and rolled ledgers make every cost a sawtooth. */
    private Map<String, Long> peakCostsOfPeriod(int period) {
        Site site = s.cluster.site();
        Map<String, Long> peaks = new TreeMap<>();
        for (int window = period * WINDOWS_PER_PERIOD; window < (period + 1) * WINDOWS_PER_PERIOD; window++) {
            s.submit(window, 10);
            s.clients.publish(window);
            peaks.merge("ledger bytes", site.ledgers().bytes(), Math::max);
            peaks.merge("ledgers", (long) site.ledgers().count(), Math::max);
            peaks.merge("metadata bytes", site.metadata().bytes(), Math::max);
            peaks.merge("metadata keys", (long) site.metadata().keys(), Math::max);
            peaks.merge("scratch bytes", s.cluster.scratchBytes(), Math::max);
            if (window % WINDOWS_BETWEEN_RESTARTS == 0) {
                restartAll(window);
            }
        }
        return peaks;
    }

    private long bytesReadByARestart(long window) {
        long before = s.cluster.site().ledgers().bytesRead();
        restartAll(window);
        return s.cluster.site().ledgers().bytesRead() - before;
    }

    private void restartAll(long window) {
        s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 100));
        s.clients.awaitHealth();
        s.clients.readWhole(window);
    }
}
