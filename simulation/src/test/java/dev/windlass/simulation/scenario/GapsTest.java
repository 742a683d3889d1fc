package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.LinkRows;
import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Expiries and retractions in runs of empty windows that close together. */
class GapsTest {
    private static final long[] WINDOWS_WITH_LINKS = {
        0, 1, 4, 9, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 60, 62, 90
    };
    private static final int LAST = 110;

    private Scenario s;
    private RetractedLinks workload;

    enum Closing {
        ONE_WATERMARK,
        ONE_WATERMARK_AND_A_CRASH,
        GOING_LIVE
    }

    @ParameterizedTest
    @EnumSource
    void expiriesAreThoseOfClosingOneWindowAtATime(Closing closing) {
        long first = Machine.START_MILLIS / Scenario.WINDOW_MILLIS - 10 * LAST;
        List<Retraction> oneAtATime = expiriesFrom(
                first, () -> LongStream.rangeClosed(first, first + LAST).forEach(s.clients::publish));

        List<Retraction> together = expiriesFrom(first, () -> {
            if (closing == Closing.GOING_LIVE) {
                s.clients.writer().useWallClock();
            } else {
                s.close(first + LAST);
            }
            if (closing == Closing.ONE_WATERMARK_AND_A_CRASH) {
                s.world.sleep(200);
                s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 1_000));
                s.world.sleep(2_000);
            }
        });

        assertThat(together)
                .hasSizeGreaterThan(10)
                .map(Retraction::id)
                .isEqualTo(oneAtATime.stream().map(Retraction::id).toList());
        assertThat(together)
                .map(Retraction::window)
                .isEqualTo(oneAtATime.stream().map(Retraction::window).toList());
    }

    @Test
    void inputAfterAQuietTimeBringsNoExpiryInTheMiddleOfAPeriod() {
        prepare(Map.of(Expiry.AGES, "%2A=1000000", Expiry.EVERY, "10000"));
        s.run(() -> {
            send(0);
            send(1_003);
            s.close(1_020);
            awaitPublished(1_020);

            assertThat(sizeOf(0, 1_009)).isEqualTo(2);
            assertThat(sizeOf(0, 1_010)).isOne();
        });
    }

    @Test
    void aGapOfManyAgesCostsFewExpiriesAndEachLinkGoesOnTime() {
        prepare(Map.of(Expiry.AGES, "%2A=10000000", Expiry.EVERY, "1000"));
        s.run(() -> {
            send(50_000);
            send(53_000);
            s.close(50_000_000);
            awaitPublished(50_000_000);

            for (long seen : new long[] {50_000, 53_000}) {
                assertThat(sizeOf(seen, seen + 10_000)).isEqualTo(2);
                assertThat(sizeOf(seen, seen + 10_001)).isOne();
            }
            assertThat(expiriesThrough(50_000_000)).hasSizeLessThan(140);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE_WATERMARK", "GOING_LIVE"})
    void aRetractionIsNotPutOffToTheEndOfAGap(Closing closing) {
        prepare(Map.of());
        s.run(() -> {
            for (int window = 0; window < 4; window++) {
                send(window);
                s.clients.publish(window);
            }
            RetractionRows names = new RetractionRows();
            names.addAccount(AccountId.of(1));
            s.clients.writer().submitInOrder(workload.retraction(names, null));
            send(500);
            if (closing == Closing.GOING_LIVE) {
                s.clients.writer().useWallClock();
            } else {
                s.close(500);
            }
            awaitPublished(500);

            assertThat(sizeOf(1, 8)).isZero();
        });
    }

    private List<Retraction> expiriesFrom(long first, Runnable close) {
        prepare(Map.of(Expiry.AGES, "%2A=7000", Expiry.EVERY, "3000"));
        List<Retraction> windows = new ArrayList<>();
        s.run(() -> {
            s.close(first - 1);
            LongStream.of(WINDOWS_WITH_LINKS).forEach(window -> send(first + window));
            close.run();
            awaitPublished(first + LAST);
            windows.addAll(expiriesThrough(first + LAST));
            LongStream.of(WINDOWS_WITH_LINKS)
                    .forEach(window -> assertThat(sizeOf(first + window, first + window + 14))
                            .isOne());
        });
        return windows;
    }

    private void prepare(Map<String, String> parameters) {
        workload = new RetractedLinks(24, 0, parameters);
        s = new Scenario(1);
        s.nodes = 3;
        s.partitions = 3;
        s.workload = workload;
        s.futureWindows = 100_000;
        s.keptWindows = 1L << 40;
    }

    /** Links the account that is named after the window to one of its own. */
    private void send(long window) {
        Rows link = new Rows(LinkRows.WIDTH);
        LinkRows.add(link, window, ~window, window * s.windowMillis);
        s.clients.writer().submit(link);
    }

    private void awaitPublished(long window) {
        s.await(
                "publish window " + window,
                () -> BackupTest.call(s, node -> node.latestWindow().orElse(0)) >= window);
    }

    private long sizeOf(long account, long window) {
        return BackupTest.call(
                s,
                node -> Contraction.reader(node.open(window))
                        .lookup(AccountIds.of(AccountId.of(account)))
                        .sizes()[0]);
    }

    private List<Retraction> expiriesThrough(long window) {
        return BackupTest.call(s, node -> new RetractionReader(node.open(window)).through(Long.MAX_VALUE, 1_000));
    }
}
