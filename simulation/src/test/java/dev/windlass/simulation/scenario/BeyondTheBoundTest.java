package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.WindowSummary;
import dev.windlass.engine.budget.Resource;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.world.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Time in which the cluster could not take a plain sender's records does not count against that sender, however long it is. */
class BeyondTheBoundTest {
    private final Scenario s = new Scenario(1);
    private final List<Long> late = new ArrayList<>();

    BeyondTheBoundTest() {
        s.nodes = 3;
        s.partitions = 3;
        s.clock = ClockMode.WALL;
        s.windowMillis = 5_000;
        s.grace = Duration.ofSeconds(5);
        s.workload = new Sums(40, 1, 2, false);
    }

    @Test
    void aQueueMayNeedLongerThanTheBoundToDrain() {
        run(() -> {
            crashAll(200_000);

            sendQueue(300_000, 600, 1);
        });
    }

    @Test
    void shortOutagesAddUp() {
        run(() -> {
            s.world.start(() -> {
                for (int turn = 0; turn < 50; turn++) {
                    s.cluster.nodes().forEach(node -> s.cluster.process(node).pause());
                    s.world.sleep(3_500);
                    s.cluster.nodes().forEach(node -> s.cluster.process(node).resume());
                    s.world.sleep(2_500);
                }
            });

            sendQueue(300_000, 850, 1);
        });
    }

    @Test
    void theWaitsBesideAClockThatIsALittleFastDoNotAddUp() {
        assertPromptThroughOutagesBesideASenderAheadBy(3_000);
    }

    /** This sender has no queue either, but no node can tell it from the next test's. */
    @Test
    @KnownBug(fails = "the lag of a window")
    void norDoThoseBesideASenderThatIsAlwaysLate() {
        assertPromptThroughOutagesBesideASenderAheadBy(-3_600_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void aLinkMayBeQueuedBehindBatchesWithoutAnAgeThroughSeveralOutages(long aheadMillis) {
        run(() -> {
            long start = now();
            for (int outage = 0; outage < 3; outage++) {
                restartAllAfter(22_000);
                sendWithoutAQueue(16_000, aheadMillis);
            }

            long queuedAt = start + 60_000;
            assertThat(s.clients.writer().submitAt(queuedAt).accepts(queuedAt)).isTrue();
        });
    }

    private void assertPromptThroughOutagesBesideASenderAheadBy(long aheadMillis) {
        run(() -> {
            long first = s.cluster.settings().windowOf(now());
            for (int outage = 0; outage < 4; outage++) {
                sendWithoutAQueue(20_000, aheadMillis);
                restartAllAfter(33_000);
            }
            long last = s.cluster.settings().windowOf(now());
            sendWithoutAQueue(100_000, aheadMillis);

            for (long window = first; window <= last; window++) {
                long end = s.cluster.settings().startOf(window + 1);
                assertThat(summaryOf(window).publishedAt() - end)
                        .as("the lag of a window")
                        .isLessThan(90_000);
            }
        });
    }

    @Test
    void outagesAddUpForAQueueThatWasSeenUntilTheNextOne() {
        run(() -> {
            Writer writer = s.clients.writer();
            long start = now();
            restartAllAfter(33_000);
            for (int batch = 0; batch < 20; batch++) {
                assertThat(writer.submitAt(start + batch * 1_100L).accepts(start + batch * 1_100L))
                        .isTrue();
                s.world.sleep(1_000);
            }
            restartAllAfter(33_000);
            sendWithoutAQueue(12_000, 3_000);

            assertThat(writer.submitAt(start + 40_000).accepts(start + 40_000)).isTrue();
        });
    }

    @Test
    void aWindowKeepsItsWaitForRetriesThroughAnOutage() {
        run(() -> {
            restartAllAfter(33_000);
            long window = s.cluster.settings().windowOf(now()) - 2;
            sendWithoutAQueue(20_000, 3_000);
            restartAllAfter(33_000);
            s.clients.publish(window);

            WindowSummary summary = summaryOf(window);
            assertThat(summary.publishedAt() - summary.dueAt()).isGreaterThan(50_000);
            assertThat(summary.retryWaitMillis()).isBetween(12_000L, 30_000L);
        });
    }

    private void sendWithoutAQueue(long millis, long aheadMillis) {
        for (long end = now() + millis; now() < end; s.world.sleep(1_000)) {
            s.clients.writer().submitAt(now() + aheadMillis);
        }
    }

    private void restartAllAfter(long downMillis) {
        s.cluster.nodes().forEach(s.cluster::crash);
        s.world.sleep(downMillis);
        s.cluster.nodes().forEach(s.cluster::start);
    }

    private WindowSummary summaryOf(long window) {
        return s.cluster.engine(0).summary(window, Duration.ofSeconds(5));
    }

    @Test
    void aShortageMayOutlastTheBound() {
        run(() -> {
            setDiskBytes(20_000);
            s.world.after(150_000_000, () -> setDiskBytes(1 << 30));
            s.world.sleep(1_500);

            sendQueue(200_000, 300, 250);
        });
    }

    @Test
    void aSenderOfSmallBatchesHidesNoShortageForALargeOne() {
        s.nodes = 1;
        s.partitions = 1;
        run(() -> {
            restartWithPages(100_000);
            s.world.sleep(30_000);
            CompletableFuture<Void> small = s.world.fork(() -> {
                for (long end = now() + 110_000; now() < end; s.world.sleep(300)) {
                    s.clients.writer().submitAt(now());
                }
            });
            s.world.after(120_000_000, () -> restartWithPages(1 << 30));

            sendQueue(1_000, 0, 5_000);
            small.join();
        });
    }

    @Test
    void aShortageThatOnlyExpiryEndsIsNotWaitedOut() {
        s.keptWindows = 30;
        s.tuning = s.tuning.withSegmentBytes(1 << 12);
        s.run(() -> {
            setDiskBytes(400_000);

            assertRecoversUnderOneSender(Resource.DISK);
        });
    }

    /** The job has no passes, so the window's input counts against the budget until it has closed. */
    @Test
    void aShortageThatOnlyTheCloseEndsIsNotWaitedOut() {
        s.windowMillis = 60_000;
        s.run(() -> {
            s.cluster.setPageBytes(300_000);
            crashAll(10_000);

            assertRecoversUnderOneSender(Resource.MEMORY);
        });
    }

    private void assertRecoversUnderOneSender(Resource scarce) {
        AtomicInteger accepted = new AtomicInteger();
        s.world.start(() -> {
            Writer writer = s.clients.newSlowestWriter();
            while (true) {
                long time = now();
                long[] times = LongStream.generate(() -> time).limit(250).toArray();
                accepted.addAndGet(writer.submitAt(times).accepts(time) ? 1 : 0);
                s.world.sleep(100);
            }
        });
        int before;
        do {
            before = accepted.get();
            s.world.sleep(20_000);
            assertThat(s.world.millis()).as("the time until it is full").isLessThan(150_000);
        } while (accepted.get() > before);
        assertThat(s.clients.status().reserves().shortage().resource()).isEqualTo(scarce);

        for (int second = 0; second < 400 && accepted.get() == before; second++) {
            s.world.sleep(1_000);
        }
        assertThat(accepted.get()).as("the accepted batches").isGreaterThan(before);
    }

    /** The nodes are back after 40 s. But they compute so slowly for the next 150 s that their input fills up. */
    @Test
    void pushBackAfterAnOutageCountsAsPartOfIt() {
        s.memoryBytes = 400_000;
        run(() -> {
            crashAll(40_000);
            setComputeDelay(4_000);
            s.world.after(190_000_000, () -> setComputeDelay(0));

            sendQueue(220_000, 200, 200);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 10_000})
    void aRecoveryMayTakeFarLongerThanItsOutage(int downMillis) {
        s.memoryBytes = 400_000;
        run(() -> {
            crashAll(downMillis);
            setComputeDelay(4_000);
            s.world.after(250_000_000, () -> setComputeDelay(0));

            sendQueue(300_000, 200, 200);
        });
    }

    /** There is room for each batch, but its verdict takes seconds. */
    @Test
    void slowCallsAfterAnOutageCountAsPartOfIt() {
        run(() -> {
            crashAll(5_000);
            s.world.after(10_000_000, () -> disks().forEach(disk -> disk.limit(1, 1 << 20)));
            s.world.after(300_000_000, () -> disks().forEach(Throttle::lift));

            sendQueue(320_000, 200, 1);
        });
    }

    @Test
    void withNoFaultASenderThatIsAlwaysPushedBackTakesNoWindowPastTheBound() {
        assertFloodEndsAtTheBound(() -> {});
    }

    @Test
    void norDoesOneThatBeginsOnceTheClusterHasRecovered() {
        assertFloodEndsAtTheBound(() -> {
            crashAll(10_000);
            sendQueue(60_000, 200, 1);
        });
    }

    @Test
    void norDoesOneBesideANodeThatStaysAway() {
        s.nodes = 4;
        assertFloodEndsAtTheBound(() -> {
            s.cluster.crash(2);
            sendQueue(90_000, 200, 1);
        });
    }

    /** The push-back counts as part of the recovery, which the flood keeps from ending. */
    @Test
    @KnownBug(fails = "the first open window, long after the bound")
    void norDoesOneWhoseFloodOverlapsAFailure() {
        flood(() -> {}, window -> {
            s.world.sleep(40_000);
            crashAll(10_000);
            s.world.sleep(s.cluster.settings().startOf(window + 1) + 130_000 - now());

            assertThat(s.clients.status().firstOpenWindow())
                    .as("the first open window, long after the bound")
                    .isGreaterThan(window);
        });
    }

    private void assertFloodEndsAtTheBound(Runnable before) {
        flood(before, window -> {
            s.world.sleep(s.cluster.settings().startOf(window + 1) + 84_000 - now());
            assertThat(s.clients.status().firstOpenWindow()).isEqualTo(window);

            s.world.sleep(1_500);
            assertThat(s.clients.status().firstOpenWindow()).isGreaterThan(window);
        });
    }

    /** The sender's clock has stopped in the window that the script is given, and it sends more than the nodes can take. */
    private void flood(Runnable before, LongConsumer script) {
        s.workload = new Components(ComponentsJob.DEFAULT, 300);
        s.memoryBytes = 400_000;
        s.run(() -> {
            s.world.sleep(20_000);
            before.run();
            long time = now();
            long window = s.cluster.settings().windowOf(time);
            setComputeDelay(500);
            s.clients.retryAfter(1_000);
            IntStream.range(0, 6)
                    .forEach(_ -> s.world.start(() -> {
                        while (s.submit(window, 200).accepts(time)) {
                            s.world.sleep(1);
                        }
                    }));
            script.accept(window);
        });
    }

    /** It looks like a queue from the outage, but gains nothing. */
    @Test
    void aSenderThatStaysBehindIsGivenUp() {
        s.nodes = 1;
        s.partitions = 1;
        run(() -> {
            crashAll(1_000_000);
            s.world.sleep(1_000_000);
            Writer writer = s.clients.newSlowestWriter();
            for (int batch = 0; batch < 600; batch++) {
                writer.submitAt(now() - 200_000);
                s.world.sleep(2_000);
            }

            assertThat(writer.submitAt(now()).fromTime()).isGreaterThan(now() - 91_000);
        });
    }

    /** Makes a batch each second. */
    private void sendQueue(long forMillis, long pauseMillis, int records) {
        Writer writer = s.clients.newSlowestWriter();
        long start = now() + 100;
        LongStream.range(0, forMillis / 1_000)
                .map(second -> start + 1_000 * second)
                .forEach(time -> {
                    s.world.sleep(Math.max(pauseMillis, time - now()));
                    if (!writer.submitAt(LongStream.generate(() -> time)
                                    .limit(records)
                                    .toArray())
                            .accepts(time)) {
                        late.add(time - start);
                    }
                });
    }

    private void crashAll(long downMillis) {
        s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), downMillis));
    }

    private void restartWithPages(long bytes) {
        s.cluster.setPageBytes(bytes);
        crashAll(100);
    }

    private void setDiskBytes(long bytes) {
        s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, bytes));
    }

    private Stream<Throttle> disks() {
        return s.cluster.nodes().stream()
                .map(node -> s.cluster.process(node).machine().disk());
    }

    private void setComputeDelay(int millis) {
        s.cluster.nodes().forEach(node -> s.cluster.process(node).machine().setComputeDelayMillis(millis));
    }

    private void run(Runnable script) {
        s.run(() -> {
            s.world.sleep(20_000);
            script.run();
            assertThat(late).as("late batches").isEmpty();

            s.world.sleep(15_000);
            assertThat(s.clients.status().firstOpenWindow())
                    .isGreaterThanOrEqualTo(s.cluster.settings().windowOf(now() - 6_000));
        });
    }

    private long now() {
        return s.clients.watermark().now();
    }
}
