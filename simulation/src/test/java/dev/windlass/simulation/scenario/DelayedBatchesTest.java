package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Rows;
import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.Sums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window waits for the batches that the cluster has delayed, and for no others. */
class DelayedBatchesTest {
    /** A hundredth of 256 MB, for batches of a hundredth of 25,000 links. */
    private static final long SMALL_MEMORY_BYTES = (256 << 20) / 100;

    /** A hundredth of what {@code --memory 400m} gives the heap, and of what it gives the pages. */
    private static final long LEAST_HEAP_BYTES = (114 << 20) / 100;

    private static final long LEAST_PAGE_BYTES = (60 << 20) / 100;

    /** Enough for the state, but not for what one batch might become. */
    private static final long TOO_FEW_PAGE_BYTES = 8_000;

    private static final long TOO_FEW_DISK_BYTES = 20_000;

    private static final int BATCH_RECORDS = 250;

    private long lateRecords;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 3));
    }

    static Stream<Arguments> seedsAndSharesRefusedUnread() {
        return seeds().boxed().flatMap(seed -> Stream.of(Arguments.of(seed, 0.0), Arguments.of(seed, 0.3)));
    }

    @ParameterizedTest
    @MethodSource("seedsAndSharesRefusedUnread")
    void pushBackMakesNoRecordLate(int seed, double unread) {
        Scenario s = smallNodes(seed);
        s.run(() -> {
            s.clients.writer().refuseUnread(unread);
            produce(s, 25, 20_000);

            assertThat(s.clients.refusals()).isPositive();
            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    @ParameterizedTest
    @MethodSource("seedsAndSharesRefusedUnread")
    void anOutageThatQueuesMoreThanFitsInMemoryMakesNoRecordLate(int seed, double unread) {
        Scenario s = smallNodes(seed);
        s.run(() -> {
            s.clients.writer().refuseUnread(unread);
            s.world.after(5_000_000, () -> s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 20_000)));
            produce(s, 83, 90_000);

            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    /** The state is tiny, but the pages could not hold what the queue would become if all its keys were new. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aQueueDrainsIntoNodesWithFewPages(int seed) {
        Scenario s = smallNodes(seed);
        s.memoryBytes = LEAST_HEAP_BYTES;
        s.run(() -> {
            restartWithPages(s, LEAST_PAGE_BYTES);
            s.clients.awaitHealth();
            s.world.after(5_000_000, () -> s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 20_000)));
            produce(s, 83, 90_000);

            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    /** The heap turns the queue away first, and what is then let in early fills the pages. */
    @Test
    void aQueueOfLinksDrainsIntoNodesWithFewPages() {
        Scenario s = smallNodes(1);
        s.windowMillis = 10_000;
        s.memoryBytes = LEAST_HEAP_BYTES;
        s.workload = new Components(ComponentsJob.DEFAULT, 300);
        s.run(() -> {
            restartWithPages(s, LEAST_PAGE_BYTES);
            s.clients.awaitHealth();
            s.world.after(5_000_000, () -> s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 20_000)));
            produce(s, 83, 40_000);

            assertThat(lateRecords).as("late records").isZero();
            s.clients.verify(1);
        });
    }

    /** The pages have room for less than what was made before the window is due. */
    @Test
    void aWindowDoesNotWaitForBatchesThatOnlyItsCloseMakesRoomFor() {
        Scenario s = smallNodes(1);
        s.memoryBytes = LEAST_HEAP_BYTES;
        s.run(() -> {
            restartWithPages(s, 2 * LEAST_PAGE_BYTES);
            s.clients.awaitHealth();
            s.world.sleep(10_000);
            s.clients.retryAfter(1_000);
            long next = s.clients.status().firstOpenWindow() + 1;
            List<CompletableFuture<Void>> senders = new ArrayList<>();
            for (int batch = 0; batch < 135; batch++) {
                senders.add(send(s, timesIn(s, next + batch % 3)));
                s.world.sleep(3);
            }
            s.clients.expect("get all verdicts", () -> senders.forEach(CompletableFuture::join));

            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    /** The heap is ample. The pages take the burst only with the room that later windows leave for the open one. */
    @Test
    void aRecordQueuedBehindABurstThatTheBudgetPushesBackIsNotLate() {
        Scenario s = onWallClock(1);
        s.nodes = 3;
        s.windowMillis = 60_000;
        s.grace = Duration.ofSeconds(5);
        s.run(() -> {
            restartWithPages(s, LEAST_PAGE_BYTES);
            s.clients.awaitHealth();
            long next = s.cluster.settings().windowOf(s.clients.watermark().now()) + 1;
            s.world.sleep(
                    s.cluster.settings().startOf(next) - s.clients.watermark().now());
            for (int batch = 0; batch < 42; batch++) {
                send(s, timesIn(s, next)).join();
            }
            assertThat(s.clients.refusals()).isPositive();
            send(s, timesIn(s, next - 1)).join();

            assertThat(lateRecords).as("late records").isZero();
        });
    }

    /** Later windows take the room first. Then the state grows, and leaves none for the rest of the window that they wait for. */
    @ParameterizedTest
    @MethodSource("seeds")
    void inputOfLaterWindowsDoesNotKeepTheNextOneOut(int seed) {
        Scenario s = smallNodes(seed);
        s.workload = new Components(ComponentsJob.DEFAULT, 3_000);
        s.run(() -> {
            restartWithPages(s, LEAST_PAGE_BYTES);
            s.clients.awaitHealth();
            s.world.sleep(10_000);
            s.clients.retryAfter(1_000);
            long next = s.clients.status().firstOpenWindow();
            List<CompletableFuture<Void>> senders = new ArrayList<>();
            for (int batch = 0; batch < 100; batch++) {
                senders.add(send(s, timesIn(s, next + 3)));
                s.world.sleep(3);
            }
            for (int batch = 0; batch < 30; batch++) {
                senders.add(send(s, timesIn(s, next + 1)));
            }
            s.clients.expect("get all verdicts", () -> senders.forEach(CompletableFuture::join));

            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aShortageOfDiskThatEndsWithinTheBoundMakesNoRecordLate(int seed) {
        Scenario s = onWallClock(seed);
        s.run(() -> {
            setDiskBytes(s, TOO_FEW_DISK_BYTES);
            s.world.sleep(1_000);
            CompletableFuture<Void> producer = s.world.fork(() -> produce(s, 200, 40_000));
            s.world.sleep(30_000);
            assertThat(s.clients.status().blockedBy()).contains("short of disk");
            setDiskBytes(s, 1 << 30);
            producer.join();

            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aShortageOfMemoryThatEndsWithinTheBoundMakesNoRecordLate(int seed) {
        Scenario s = onWallClock(seed);
        s.run(() -> {
            restartWithPages(s, TOO_FEW_PAGE_BYTES);
            s.clients.awaitHealth();
            CompletableFuture<Void> producer = s.world.fork(() -> produce(s, 200, 40_000));
            s.world.sleep(30_000);
            assertThat(s.clients.status().blockedBy()).contains("short of memory");
            restartWithPages(s, 1 << 30);
            producer.join();

            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBrokenLinkBetweenTwoWorkersMakesNoRecordLate(int seed) {
        Scenario s = onWallClock(seed);
        s.run(() -> {
            s.world.after(2_000_000, () -> s.cluster.site().topology().cut(List.of(2, 3), List.of(2, 3)));
            produce(s, 100, 30_000);

            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    /** What is sent to the paused node is much older than its silence, since it has waited out the outage. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aQueueFromAnOutageThatRunsIntoAPausedNodeIsNotLate(int seed) {
        Scenario s = onWallClock(seed);
        s.run(() -> {
            // The pause outlasts the 10 s for which windows wait, so from then on it is for the client to stay away.
            s.clients.avoidSilentNodes();
            s.world.after(2_000_000, () -> s.cluster.nodes().forEach(node -> s.crash(s.cluster.process(node), 15_000)));
            s.world.after(17_500_000, () -> s.cluster.process(2).pause());
            s.world.after(35_000_000, () -> s.cluster.process(2).resume());
            produce(s, 100, 40_000);

            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNodeThatIsCutFromAnOwnerRefusesBeforeItsClientGivesUp(int seed) {
        Scenario s = onWallClock(seed);
        s.run(() -> {
            s.cluster.site().topology().cut(List.of(2, 3), List.of(2, 3));
            assertThat(longestAnswerMillis(s, 3, "first")).isBetween(1L, 2_900L);

            s.world.sleep(10_000);
            assertThat(s.clients.status().nodes().get(3).state()).isEqualTo(ClusterStatus.NodeState.EXCLUDED);
            assertThat(longestAnswerMillis(s, 3, "second")).isLessThan(500);
        });
    }

    @Test
    void refusingBatchesForLaterWindowsHoldsNoEarlierOne() {
        Scenario s = smallNodes(1);
        s.windowMillis = 10_000;
        s.run(() -> {
            long window = s.cluster.settings().windowOf(s.clients.watermark().now());
            long dueAt = s.cluster.settings().startOf(window + 1) + s.grace.toMillis();
            for (int batch = 0; batch < 200; batch++) {
                s.world.start(() -> s.submit(window + 2, BATCH_RECORDS));
            }
            s.clients.publish(window);

            assertThat(s.clients.refusals()).isPositive();
            assertThat(s.clients.watermark().now() - dueAt).isLessThan(500);
        });
    }

    @Test
    void windowsGoOnClosingWhileSomeBatchIsAlwaysUnread() {
        Scenario s = onWallClock(1);
        s.run(() -> {
            s.clients.writer().refuseUnread(0.3);
            CompletableFuture<Void> producer = s.world.fork(() -> produce(s, 25, 40_000));
            s.world.sleep(39_000);

            assertThat(s.clients.status().firstOpenWindow())
                    .isGreaterThan(
                            s.cluster.settings().windowOf(s.clients.watermark().now() - 20_000));
            producer.join();
            assertNoneIsLateAndWindowsCatchUp(s);
        });
    }

    /** The second upload begins seconds after the window is due, while the one before still waits for the first upload. */
    @Test
    void aWindowWaitsForNoUploadThatBeganAfterItWasReady() {
        Scenario s = onWallClock(1);
        s.run(() -> {
            long window = s.cluster.settings().windowOf(s.clients.watermark().now()) + 1;
            BatchArrival first = s.cluster.engine(1).expectBatch("first");
            s.world.sleep(6_000);
            try (var _ = s.cluster.engine(2).expectBatch("second")) {
                s.world.sleep(1_000);
                Rows none = new Rows(s.cluster.plan().inputWidth());
                first.submit(new Submission("first", 1, none, new byte[0]));
                first.close();
                s.world.sleep(1_000);

                assertThat(s.clients.status().firstOpenWindow()).isGreaterThan(window);
            }
        });
    }

    /** They may be the head of a queue that has lost the 3 s since the crash, and whose next batch finds the port closed again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void stragglersAfterACrashCostWhatTheyMayHaveLostAndOneRetry(int seed) {
        Scenario s = onWallClock(seed);
        s.windowMillis = 20_000;
        s.grace = Duration.ofSeconds(5);
        s.run(() -> {
            long window = s.cluster.settings().windowOf(s.clients.watermark().now());
            long due = s.cluster.settings().startOf(window + 1) + s.grace.toMillis();
            s.world.sleep(due - 3_000 - s.clients.watermark().now());
            s.cluster.crash(3);
            s.world.sleep(2_500);
            IntStream.range(0, 3)
                    .mapToObj(_ -> send(s, timesIn(s, window)))
                    .toList()
                    .forEach(CompletableFuture::join);
            s.await("publish", () -> s.clients.reader().latest(0).orElse(0L) >= window);

            assertThat(lateRecords).isZero();
            assertThat(s.clients.watermark().now() - due).isLessThan(3_000 + 2_250 + 750);
        });
    }

    @Test
    void stragglersInEveryBatchHoldNoWindow() {
        Scenario s = onWallClock(1);
        s.run(() -> {
            s.world.sleep(5_000);
            for (int batch = 0; batch < 2_000; batch++) {
                long[] times = new long[100];
                Arrays.fill(times, s.clients.watermark().now());
                times[0] -= s.world.random().nextInt(5_000);
                s.world.start(() -> s.clients.writer().submitAt(times));
                s.world.sleep(2);
            }

            assertThat(s.clients.status().firstOpenWindow())
                    .isGreaterThanOrEqualTo(
                            s.cluster.settings().windowOf(s.clients.watermark().now() - 1_200));
        });
    }

    private static Scenario onWallClock(int seed) {
        Scenario s = new Scenario(seed);
        s.clock = ClockMode.WALL;
        s.workload = new Sums(40, 1, 2, false);
        return s;
    }

    private static void restartWithPages(Scenario s, long bytes) {
        s.cluster.nodes().forEach(s.cluster::crash);
        s.world.sleep(5_000);
        s.cluster.setPageBytes(bytes);
        s.cluster.nodes().forEach(s.cluster::start);
    }

    private static void setDiskBytes(Scenario s, long bytes) {
        s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, bytes));
    }

    private static Scenario smallNodes(int seed) {
        Scenario s = onWallClock(seed);
        s.nodes = 3;
        s.partitions = 6;
        s.windowMillis = 2_000;
        s.grace = Duration.ofSeconds(5);
        s.memoryBytes = SMALL_MEMORY_BYTES;
        return s;
    }

    /** Sends each batch the moment that it is made, whatever has become of the others, and again a second after a refusal. */
    private void produce(Scenario s, int everyMillis, int forMillis) {
        s.clients.retryAfter(1_000);
        List<CompletableFuture<Void>> senders = new ArrayList<>();
        for (int batch = 0; batch < forMillis / everyMillis; batch++) {
            s.world.sleep(everyMillis);
            long now = s.clients.watermark().now();
            long[] times = LongStream.range(0, BATCH_RECORDS)
                    .map(record -> now - record * everyMillis / BATCH_RECORDS)
                    .toArray();
            senders.add(send(s, times));
        }
        s.clients.expect("get all verdicts", () -> senders.forEach(CompletableFuture::join));
    }

    private CompletableFuture<Void> send(Scenario s, long[] times) {
        return s.world.fork(() -> {
            Verdict verdict = s.clients.writer().submitAt(times);
            lateRecords +=
                    Arrays.stream(times).filter(time -> !verdict.accepts(time)).count();
        });
    }

    private static long[] timesIn(Scenario s, long window) {
        long[] times = new long[BATCH_RECORDS];
        Arrays.fill(times, s.cluster.settings().startOf(window));
        return times;
    }

    private void assertNoneIsLateAndWindowsCatchUp(Scenario s) {
        assertThat(lateRecords).as("late records").isZero();
        s.world.sleep(3_000);
        long due = s.cluster.settings().windowOf(s.clients.watermark().now() - s.grace.toMillis());
        assertThat(s.clients.status().firstOpenWindow()).isGreaterThanOrEqualTo(due - 1);
        s.clients.verify(3);
    }

    /** Sends empty batches for all partitions through one node. */
    private static long longestAnswerMillis(Scenario s, int node, String keyPrefix) {
        long start = s.world.millis();
        int[] unanswered = {50};
        IntStream.range(0, unanswered[0])
                .forEach(number -> s.cluster.process(node).start(() -> {
                    try {
                        Rows none = new Rows(s.cluster.plan().inputWidth());
                        s.cluster.engine(node).submit(new Submission(keyPrefix + number, 1, none, new byte[0]));
                    } catch (EngineException e) {
                        assertThat(e.reason()).isEqualTo(EngineException.Reason.UNAVAILABLE);
                    }
                    unanswered[0]--;
                }));
        s.await("answer", () -> unanswered[0] == 0);
        return s.world.millis() - start;
    }
}
