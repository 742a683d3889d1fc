package dev.windlass.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Declaration;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.unstable.RowLimit;
import dev.windlass.components.ComponentsJob;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.RetractionRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.Failure;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.budget.MemoryForecast;
import dev.windlass.engine.budget.Resource;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus;
import dev.windlass.engine.calls.ClusterStatus.NodeState;
import dev.windlass.engine.memory.Reservation;
import dev.windlass.engine.memory.Use;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.knownbugs.KnownBug;
import dev.windlass.simulation.check.Writer;
import dev.windlass.simulation.platform.Site;
import dev.windlass.simulation.workload.Churn;
import dev.windlass.simulation.workload.Components;
import dev.windlass.simulation.workload.RetractedLinks;
import dev.windlass.simulation.workload.Sums;
import dev.windlass.simulation.workload.Workload;
import dev.windlass.simulation.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that fills up warns, refuses writes, stays able to lose a node, and goes on when it is given room. */
class BudgetTest {
    private static final long PAGE_BYTES = 300_000;
    private static final long DISK_BYTES = 2_000_000;
    private static final long PLENTY = 1 << 30;
    private static final int BATCH_RECORDS = 100;
    private static final int MAX_FILL_MILLIS = 150_000;
    private static final int MAX_STATUS_CALLS = 50;
    private static final int SETTLE_MILLIS = 10_000;

    private final Scenario s = new Scenario(1);
    private CompletableFuture<?> writer = CompletableFuture.completedFuture(null);
    private boolean writing = true;
    private long nextWindow;
    private double fullestPool;

    BudgetTest() {
        s.partitions = 40;
        s.workload = new Components(ComponentsJob.DEFAULT, Integer.MAX_VALUE);
        s.tuning = s.tuning.withSegmentBytes(1 << 12);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterWhoseMemoryIsFullSurvivesTheLossOfANode(boolean coordinator) {
        s.run(() -> {
            fillMemory();
            int victim = (status().coordinator() + (coordinator ? 0 : 1)) % s.nodes;

            s.cluster.crash(victim);
            s.await("take the partitions over", () -> hasPlacedAll(status()));
            s.clients.readWhole(status().published());
            // Long enough for new standbys to be chosen, and to want images.
            s.world.sleep(70_000);

            assertThat(fullestPool).isBetween(0.7, 1.0);
            restartWithPages(s.cluster.nodes(), PLENTY);
            assertWritesGoOn();
        });
    }

    @Test
    void aClusterWhoseMemoryIsFullSurvivesTheLossOfTwoNodes() {
        s.run(() -> {
            fillMemory();

            s.cluster.crash(3);
            s.cluster.crash(4);
            s.await("take the partitions over", () -> hasPlacedAll(status()));
            s.clients.readWhole(status().published());

            assertThat(fullestPool).isLessThanOrEqualTo(1.0);
        });
    }

    @Test
    void linksThatHaveFilledTheMemoryCanStillExpire() {
        int age = 1_000;
        s.nodes = 1;
        s.partitions = 1;
        var workload = new RetractedLinks(
                1_000_000, 16_384, Map.of(Expiry.AGES, "%2A=" + age * Scenario.WINDOW_MILLIS, Expiry.EVERY, "1000000"));
        s.workload = workload;
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), 3 * PAGE_BYTES);
            fill(Resource.MEMORY);
            writing = false;

            for (long window = 2L * age; workload.applied() == 0; window++) {
                assertThat(window).as("The expiry has no room").isLessThan(2L * age + 100);
                s.clients.publish(window);
                s.clients.readWhole(window);
                s.world.sleep(Scenario.WINDOW_MILLIS);
            }
        });
    }

    @Test
    void aClusterThatIsFullOfAccountsTakesNewOnesOnceThoseAreGone() {
        int age = 1_000;
        s.nodes = 1;
        s.partitions = 1;
        s.keptWindows = 3;
        var workload = new Churn(new RetractedLinks(
                0,
                16_384,
                Map.of(
                        Expiry.AGES,
                        "%2A=" + age * Scenario.WINDOW_MILLIS,
                        Expiry.EVERY,
                        "1000000",
                        Expiry.FORGETS,
                        "true")));
        s.workload = workload;
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), 7 * PAGE_BYTES);
            fill(Resource.MEMORY);
            writing = false;
            s.clients.readWhole(status().published());
            long windowsThatFit = nextWindow;

            for (nextWindow = 2L * age; !status().ready(); nextWindow++) {
                assertThat(nextWindow).as("The room is not seen").isLessThan(2L * age + 100);
                s.clients.publish(nextWindow);
                s.world.sleep(Scenario.WINDOW_MILLIS);
            }
            s.await("stop writing", writer::isDone);
            // Expect only a sixth of the room back. With this test's tiny pages, the indexes of the expiry's archives
            // keep much of it.
            LongStream.range(0, windowsThatFit / 6).forEach(_ -> s.clients.expect("write again", this::writeWindow));
            s.clients.publish(nextWindow);
            s.clients.readWhole(nextWindow);

            assertThat(workload.reusedSlots()).isGreaterThan((int) windowsThatFit * BATCH_RECORDS / 12);
        });
    }

    @Test
    void aClusterWhoseMemoryIsFullTakesARetraction() {
        s.nodes = 1;
        s.partitions = 1;
        var workload = new RetractedLinks(1_000_000, 16_384, Map.of());
        s.workload = workload;
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            fill(Resource.MEMORY);
            RetractionRows names = new RetractionRows();
            LongStream.rangeClosed(1, 3 * BATCH_RECORDS).forEach(id -> names.addAccount(AccountId.of(-id)));

            s.clients.expect("retract", () -> s.clients.newWriter().submitInOrder(workload.retraction(names, null)));
        });
    }

    @Test
    void theStatusWarnsOfTheDiskThatExpiryHasReserved() {
        s.nodes = 1;
        s.partitions = 1;
        s.workload = new RetractedLinks(1_000_000, 16_384, Map.of(Expiry.AGES, "%2A=100000000"));
        s.run(() -> {
            s.cluster.site().setDiskBytes(0, 4 * DISK_BYTES);

            fill(Resource.DISK);
        });
    }

    /** The writer has a backlog: its links are a third more than the cluster holds, and it sends them with their own times. */
    @Test
    void aWriterThatHoldsTheWindowsOfAFullClusterGetsThroughToTheirExpiryWithNoLateLink() {
        int batches = 240;
        fillByWriter(
                /* ageMillis= */ 60_000, batches, accepted -> {
                    s.world.sleep(120_000);

                    assertThat(accepted).hasSize(batches).containsOnly(true);
                    assertThat(status().reserves().shortage()).isNull();
                });
    }

    @Test
    @KnownBug(fails = "the batches that have a verdict")
    void soDoesAWriterWhoseBacklogIsTwiceWhatTheClusterHolds() {
        int batches = 400;
        fillByWriter(
                /* ageMillis= */ 60_000, batches, accepted -> {
                    s.world.sleep(120_000);

                    assertThat(accepted.size())
                            .as("the batches that have a verdict")
                            .isEqualTo(batches);
                });
    }

    @Test
    void aWriterOverdrawsNothingWhileNoLinkIsOldEnoughToExpire() {
        fillByWriter(
                /* ageMillis= */ 3_600_000,
                /* batches= */ 240,
                accepted -> {
                    int before = accepted.size();
                    s.world.sleep(60_000);

                    assertThat(accepted).hasSize(before);
                });
    }

    private void fillByWriter(long ageMillis, int batches, Consumer<List<Boolean>> whenFull) {
        s.nodes = 1;
        s.partitions = 1;
        s.keptWindows = 3;
        s.clock = ClockMode.WALL;
        s.workload = new Churn(new RetractedLinks(
                0, 16_384, Map.of(Expiry.AGES, "%2A=" + ageMillis, Expiry.EVERY, "10000", Expiry.FORGETS, "true")));
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), 3 * PAGE_BYTES);
            Writer feed = s.clients.newWriter();
            feed.sayWriter("feed");
            List<Boolean> accepted = new ArrayList<>();
            long start = now();
            s.world.start(() -> {
                for (long time = start; accepted.size() < batches; time += 100) {
                    s.world.sleep(Math.max(0, time - now()));
                    long[] times = new long[BATCH_RECORDS];
                    Arrays.fill(times, time);
                    feed.mark("feed", time, WriterTerms.lasting(Duration.ofHours(1)));
                    accepted.add(feed.submitAt(times).accepts(time));
                }
                feed.endWriter("feed");
            });
            s.await("run short", () -> status().reserves().shortage() != null);
            whenFull.accept(accepted);
        });
    }

    @Test
    void aShortageIsReportedWithoutAGapWhileWindowsArePublished() {
        s.futureWindows = 100_000;
        s.run(() -> {
            s.submit(s.futureWindows, 1);
            fillMemory();
            long published = status().published();
            s.world.start(() -> LongStream.range(1, 5).forEach(later -> s.clients.publish(published + later)));

            for (int look = 0; look < 100; look++) {
                assertThat(status().reserves().shortage()).isNotNull();
                s.world.sleep(50);
            }
            assertThat(status().published()).isEqualTo(published + 4);
        });
    }

    @Test
    void aShortageIsOneFailureThroughAChangeOfCoordinator() {
        s.run(() -> {
            fillMemory();
            s.world.sleep(SETTLE_MILLIS);
            int coordinator = status().coordinator();
            s.cluster.process(coordinator).pause();
            s.world.sleep(3_000);
            s.cluster.process(coordinator).resume();
            s.world.sleep(70_000);
            assertThat(s.world.runLog().linesWith("WARN The cluster is short of"))
                    .hasSize(1);

            restartWithPages(s.cluster.nodes(), PLENTY);
            assertWritesGoOn();
            s.world.sleep(2 * SETTLE_MILLIS);
            assertThat(status().failures())
                    .filteredOn(failure -> failure.cause().isShortage())
                    .singleElement()
                    .matches(Failure::isOver);
            assertThat(s.world.runLog().linesWith("has room for writes again")).hasSize(1);
        });
    }

    /** Input counts for much more than this job makes of it, until it has run. */
    @Test
    void aPassThatTakesLongIsNoShortage() {
        s.workload = new Sums(40, 3_000, 2, false);
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            s.submit(0, 8_000);
            s.world.start(() -> s.submit(1, 8_000));
            s.close(0);
            long start = s.world.millis();

            for (ClusterStatus seen = status(); seen.published() == null; seen = status()) {
                assertThat(seen.reserves().shortage()).isNull();
                s.world.sleep(100);
            }
            assertThat(s.world.millis() - start).isGreaterThan(4_000);
        });
    }

    /** The state grows in leaps, and with these pages one of them ends in the range. */
    @Test
    void aNodeWhoseStateHasGrownNearlyFullKeepsRoomForTheOpenWindowToo() {
        s.nodes = 1;
        s.partitions = 1;
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES * 9 / 10);
            while (status().reserves().rooms().getFirst().share() < 0.85) {
                writeWindow();
                s.world.sleep(SETTLE_MILLIS);
            }
            assertRoomForTheOpenWindowWhenNearlyFull();
        });
    }

    @Test
    void aNodeThatStartsNearlyFullKeepsRoomForTheOpenWindowToo() {
        s.nodes = 1;
        s.partitions = 1;
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            while (status().reserves().rooms().getFirst().share() < 0.75) {
                requireTimeLeft();
                writeWindow();
            }
            s.world.sleep(SETTLE_MILLIS);
            // State grows in leaps, so one more window could take it from 81% straight to full.
            long stateBytes = status().reserves().rooms().getFirst().neededBytes();
            restartWithPages(s.cluster.nodes(), (long) (stateBytes / 0.86 / MemoryForecast.LIMIT_SHARE));
            assertRoomForTheOpenWindowWhenNearlyFull();
        });
    }

    private void assertRoomForTheOpenWindowWhenNearlyFull() {
        assertThat(status().reserves().rooms().getFirst().share()).isBetween(0.82, 0.9);
        s.clients.writer().sayHolding(nextWindow * Scenario.WINDOW_MILLIS);
        s.world.start(() -> IntStream.range(0, 200).forEach(_ -> s.submit(nextWindow + 1, 20)));
        s.await("run short", () -> status().reserves().shortage() != null);
        s.world.sleep(SETTLE_MILLIS);

        s.clients.expect("send a record of the open window", () -> s.submit(nextWindow, 1));
    }

    @Test
    void laterInputThatTheOpenWindowWaitsForLeavesRoomForThatWindowsOwn() {
        s.nodes = 1;
        s.partitions = 1;
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            s.clients.writer().sayHolding(0L);
            s.world.start(() -> IntStream.range(0, 200).forEach(_ -> s.submit(1, 20)));
            s.await("run short", () -> status().reserves().shortage() != null);
            s.world.sleep(SETTLE_MILLIS);

            s.clients.expect("send a record of the open window", () -> s.submit(0, 1));
        });
    }

    /** Both windows together count as more than the pages, though the job without passes needs next to nothing. */
    @ParameterizedTest
    @CsvSource({"1, false, 20, 12", "1, true, 13, 11", "5, true, 70, 30"})
    void laterInputDoesNotKeepOutTheOpenWindowAndBothArePublished(
            int nodes, boolean hasPasses, int laterBatches, int openBatches) {
        s.nodes = nodes;
        s.partitions = nodes;
        s.workload = hasPasses ? s.workload : new Sums(40, 1, 2, false);
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            s.clients.writer().sayHolding(0L);
            s.clients.expect("send the later window", () -> sendBatches(1, laterBatches));

            s.clients.expect("send the open window", () -> sendBatches(0, openBatches));

            s.clients.publish(1);
            s.clients.verify(2);
        });
    }

    /** A sender that is behind reaches the end of the window that it holds in the middle of a batch, or of one in each of its partitions. */
    @ParameterizedTest
    @CsvSource({"1, false, 20, 8", "1, true, 13, 9", "5, true, 70, 30"})
    void laterInputDoesNotKeepOutTheBatchesThatEndTheOpenWindow(
            int nodes, boolean hasPasses, int laterBatches, int openBatches) {
        s.nodes = nodes;
        s.partitions = nodes;
        s.workload = hasPasses ? s.workload : new Sums(40, 1, 2, false);
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            s.clients.writer().sayHolding(0L);
            s.clients.expect("send the later window", () -> sendBatches(1, laterBatches));
            s.clients.expect("send most of the open window", () -> sendBatches(0, openBatches));

            s.clients.expect(
                    "send its end", () -> IntStream.range(0, 3).forEach(_ -> submitAcross(0, BATCH_RECORDS / 2, 1)));

            s.clients.publish(1);
            s.clients.verify(2);
        });
    }

    @Test
    void oneRecordOfTheOpenWindowInEachBatchBringsInBoundedLaterInput() {
        s.nodes = 1;
        s.partitions = 1;
        s.futureWindows = 100;
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            List<Long> backlogs = new ArrayList<>();
            for (long window : List.of(0L, 1L, 2L, 3L)) {
                s.world.start(() -> IntStream.range(0, 100).forEach(_ -> submitAcross(window, 1, s.futureWindows)));
                s.world.sleep(60_000);
                backlogs.add(status().backlogBytes());
                s.clients.publish(window);
            }

            // At four bytes of pages for each, that is one and a half times the pages.
            assertThat(backlogs).allMatch(bytes -> bytes < PAGE_BYTES * 3 / 8);
        });
    }

    private void submitAcross(long window, int records, long laterWindow) {
        long[] times = new long[BATCH_RECORDS];
        Arrays.setAll(times, record -> (record < records ? window : laterWindow) * s.windowMillis);
        s.clients.writer().submitAt(times);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aClusterWhoseStateHasOutgrownItsPagesRunsAgainAfterARestart(int nodes) {
        s.nodes = nodes;
        s.partitions = 8 * nodes;
        s.workload = new Sums(Integer.MAX_VALUE, 4, 3, false);
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            s.submit(0, 100 * nodes);
            s.clients.publish(0);
            s.world.sleep(SETTLE_MILLIS);
            assertThat(s.cluster.pages(0).usedBytes()).isGreaterThan(PAGE_BYTES);

            for (List<Integer> restarted : List.of(List.of(status().coordinator()), s.cluster.nodes())) {
                restarted.forEach(s.cluster::crash);
                s.world.sleep(SETTLE_MILLIS);
                restarted.forEach(s.cluster::start);

                s.clients.publish(++nextWindow);
                s.clients.readWhole(nextWindow);
                s.world.sleep(SETTLE_MILLIS);
            }
        });
    }

    private void sendBatches(long window, int batches) {
        IntStream.range(0, batches).forEach(_ -> s.submit(window, BATCH_RECORDS));
    }

    @Test
    void partitionsThatFitNowhereWaitUntilANodeReturns() {
        s.run(() -> {
            fillMemory();
            // That leaves room for the loss of one node.
            restartWithPages(s.cluster.nodes(), PAGE_BYTES * 10 / 14);
            s.await("start again", () -> status().fullyReplicated());
            int coordinator = status().coordinator();
            long epoch = status().epoch();

            List.of(coordinator, (coordinator + 1) % s.nodes).forEach(s.cluster::crash);
            s.world.sleep(30_000);

            assertThat(status().epoch()).isEqualTo(epoch);
            assertThat(status().blockedBy()).contains("short of memory");
            s.cluster.start(coordinator);
            s.await("take the partitions over", () -> hasPlacedAll(status()));
            s.clients.readWhole(status().published());
            assertThat(fullestPool).isLessThan(1);
        });
    }

    @Test
    void nodesThatAllRestartWithTooLittleMemoryLoadNothingAndSayWhy() {
        s.run(() -> {
            fillMemory();

            restartWithPages(s.cluster.nodes(), PAGE_BYTES * 5 / 14);
            s.world.sleep(SETTLE_MILLIS);

            assertThat(status().blockedBy()).contains("short of memory");
            assertThat(s.cluster.nodes()).allMatch(node -> s.cluster.pages(node).usedBytes() == 0);
            restartWithPages(s.cluster.nodes(), PLENTY);
            assertWritesGoOn();
        });
    }

    @Test
    void aFullClusterTakesWritesAgainWhenNodesAreAdded() {
        s.nodes = 8;
        s.runFromTheStart(() -> {
            s.cluster.site().setLineup(Lineup.of(5), 0);
            fillMemory();

            s.cluster.site().setLineup(Lineup.of(8), 0);

            assertWritesGoOn();
            assertThat(fullestPool).isLessThan(1);
        });
    }

    @Test
    void votersWhoseMetadataNearsTheirHeapHaveWritesRefusedUntilItShrinks() {
        s.run(() -> {
            long limit = s.cluster.memory(1).heapBytes() / 4;
            Reservation metadata = s.cluster.memory(1).openGauge(Use.METADATA);
            metadata.resize(limit * 8 / 10);
            startWriting();
            s.world.sleep(SETTLE_MILLIS);
            assertThat(status().ready()).isTrue();
            assertThat(status().reserves().rooms())
                    .anyMatch(room -> room.resource() == Resource.METADATA && room.deservesWarning());

            metadata.resize(limit);
            awaitShortage(Resource.METADATA);
            assertThat(status().backlogBytes()).isZero();
            s.clients.readWhole(status().published());

            metadata.resize(limit / 4);
            assertWritesGoOn();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWarningStaysWhileANodeIsDown(boolean isCoordinator) {
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            // Well past the mark, since the share also counts input that has yet to run.
            while (status().reserves().rooms().getFirst().share() < 0.85) {
                requireTimeLeft();
                writeWindow();
            }
            s.world.sleep(SETTLE_MILLIS);
            // Fill up further until the share is still 75% at rest, since it falls by about a tenth once writing stops.
            while (status().reserves().rooms().getFirst().share() < 0.75) {
                requireTimeLeft();
                writeWindow();
                s.world.sleep(SETTLE_MILLIS);
            }
            double before = status().reserves().rooms().getFirst().share();

            s.cluster.crash((status().coordinator() + (isCoordinator ? 0 : 1)) % s.nodes);
            s.await("take the partitions over", () -> hasPlacedAll(status()));
            s.world.sleep(SETTLE_MILLIS);

            assertThat(before).isGreaterThanOrEqualTo(0.75);
            assertThat(status().reserves().rooms().getFirst().share()).isGreaterThanOrEqualTo(before);
        });
    }

    @Test
    void aClusterThatIsNearlyFullTakesWritesWhileANodeIsDown() {
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES);
            while (status().reserves().rooms().getFirst().share() < 0.85) {
                requireTimeLeft();
                writeWindow();
            }

            s.cluster.crash(4);
            s.await("take the partitions over", () -> hasPlacedAll(status()));

            s.clients.expect("write", this::writeWindow);
            s.clients.verify(2);
        });
    }

    @Test
    void windowsOnTheWallClockWaitForAllOfAShortageAndNoLonger() {
        List<Boolean> accepted = new ArrayList<>();
        s.clock = ClockMode.WALL;
        s.run(() -> {
            restartWithPages(s.cluster.nodes(), PAGE_BYTES / 4);
            s.world.start(() -> {
                while (true) {
                    long[] times = new long[BATCH_RECORDS];
                    Arrays.fill(times, now());
                    accepted.add(s.clients.writer().submitAt(times).accepts(times[0]));
                    s.world.sleep(200);
                }
            });
            awaitShortage(Resource.MEMORY);

            long published = status().published();
            s.world.sleep(150_000);

            assertThat(status().published()).isEqualTo(published);
            assertThat(status().blockedBy()).contains("short of memory");

            restartWithPages(s.cluster.nodes(), 1 << 30);
            s.world.sleep(30_000);
            assertThat(now() / s.windowMillis - status().published()).isLessThanOrEqualTo(4);
            assertThat(accepted).containsOnly(true);
        });
    }

    @Test
    void disksThatFillUpDropTheirCachesAndThenRefuseWritesWithRoomToLoseANode() {
        s.run(() -> {
            s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, DISK_BYTES));
            long epoch = status().epoch();

            fill(Resource.DISK);

            ClusterStatus status = status();
            assertThat(status.epoch()).isEqualTo(epoch);
            assertThat(status.nodes()).allMatch(node -> node.state() == NodeState.UP);
            long ledgerBytes = 3 * s.cluster.site().ledgers().bytes();
            assertThat(ledgerBytes).isBetween(2 * DISK_BYTES, 4 * DISK_BYTES);
            assertStandbysGiveWayOnSmallerDisks();
            s.clients.readWhole(status().published());
            s.cluster.crash(4);
            s.await("take the partitions over", () -> hasPlacedAll(status()));
            s.clients.readWhole(status().published());

            s.cluster.start(4);
            s.cluster.nodes().forEach(node -> s.cluster.site().setDiskBytes(node, PLENTY));
            assertWritesGoOn();
            s.await("make standbys", () -> status().reserves().partitionsWithoutStandby() == 0);
        });
    }

    @Test
    void disksThatSomethingElseFillsUnderARunningWindowCostNoPlansAndNoNodes() {
        s.run(() -> {
            writeWindow();
            long epoch = status().epoch();
            s.submit(nextWindow, 1);
            List<Machine> most = List.of(0, 1, 2, 3).stream()
                    .map(s.cluster.site().topology()::machine)
                    .toList();

            most.forEach(machine -> machine.setDiskFull(true));
            s.close(nextWindow++);
            startWriting();
            s.world.sleep(180_000);

            ClusterStatus status = status();
            assertThat(status.epoch()).isEqualTo(epoch);
            assertThat(status.nodes()).noneMatch(node -> node.state() == NodeState.EXCLUDED);
            assertThat(status.blockedBy()).contains("short of disk");
            s.clients.readWhole(0);
            most.forEach(machine -> machine.setDiskFull(false));
            assertWritesGoOn();
        });
    }

    @Test
    void aPartitionThatNearsItsLimitOfRowsHasWritesRefusedAndAllThatWasAcceptedIsPublished() {
        int limit = 4_000;
        Workload unlimited = s.workload;
        s.partitions = 5;
        s.workload = new Workload() {
            @Override
            public JobPlan plan() {
                JobPlan plan = unlimited.plan();
                List<Declaration> declarations = plan.declarations().stream()
                        .map(part -> part instanceof RowLimit rows ? new RowLimit(rows.part(), limit) : part)
                        .toList();
                return new JobPlan(plan.input(), plan.stages(), declarations);
            }

            @Override
            public void addRecord(Rows batch, long time, RandomGenerator random) {
                unlimited.addRecord(batch, time, random);
            }

            @Override
            public List<String> read(PublishedWindow window) {
                return unlimited.read(window);
            }

            @Override
            public Model newModel() {
                return unlimited.newModel();
            }
        };
        s.run(() -> {
            fill(Resource.ROWS);

            assertThat(status().reserves().shortage().neededBytes()).isBetween(limit * 3L / 4, (long) limit);
            assertThat(status().backlogBytes()).isZero();
            s.clients.readWhole(status().published());
        });
    }

    private void assertStandbysGiveWayOnSmallerDisks() {
        Site site = s.cluster.site();
        LongSupplier copyBytes = () -> s.cluster.nodes().stream()
                .mapToLong(node -> site.disk(node).bytes())
                .sum();
        long before = copyBytes.getAsLong();
        s.cluster
                .nodes()
                .forEach(node -> site.setDiskBytes(
                        node, site.ledgers().bytesOn(node) + site.disk(node).bytes() + DISK_BYTES / 100));
        s.world.sleep(SETTLE_MILLIS);

        assertThat(status().reserves().partitionsWithoutStandby()).isPositive();
        assertThat(copyBytes.getAsLong()).isLessThan(before - s.nodes * DISK_BYTES / 50);
        s.cluster.nodes().forEach(node -> site.setDiskBytes(node, DISK_BYTES));
    }

    private void fillMemory() {
        restartWithPages(s.cluster.nodes(), PAGE_BYTES);
        s.probe.anyCall = () -> s.cluster.nodes().forEach(node -> {
            var pool = s.cluster.pages(node);
            fullestPool = Math.max(fullestPool, (double) pool.usedBytes() / pool.capacityBytes());
        });
        fill(Resource.MEMORY);
    }

    private void fill(Resource resource) {
        startWriting();
        while (status().reserves().rooms().stream().noneMatch(Room::deservesWarning)) {
            s.world.sleep(100);
            requireTimeLeft();
        }
        assertThat(status().ready()).isTrue();
        awaitShortage(resource);
    }

    /** A refusal may pass, when accepted input turns out to need less than it might have. */
    private void awaitShortage(Resource resource) {
        long since = s.world.millis();
        for (int batches = -1; s.world.millis() - since < SETTLE_MILLIS; s.world.sleep(500)) {
            requireTimeLeft();
            if (status().ready() || batches != s.clients.batches()) {
                since = s.world.millis();
                batches = s.clients.batches();
            }
        }
        assertThat(status().reserves().shortage().resource()).isEqualTo(resource);
        assertThat(status().blockedBy())
                .containsIgnoringCase("short of " + resource)
                .containsPattern("Node \\d");
    }

    private void requireTimeLeft() {
        assertThat(s.world.millis()).as(() -> "Not full yet: " + status()).isLessThan(MAX_FILL_MILLIS);
    }

    private void startWriting() {
        writer = s.world.fork(() -> {
            while (writing) {
                writeWindow();
            }
        });
    }

    private void writeWindow() {
        s.submit(nextWindow, BATCH_RECORDS);
        s.close(nextWindow);
        nextWindow++;
        s.world.sleep(300);
    }

    private void assertWritesGoOn() {
        long window = nextWindow;
        s.await("write", () -> nextWindow > window + 3);
        writing = false;
        s.await("stop writing", writer::isDone);
        s.clients.verify(3);
    }

    private void restartWithPages(List<Integer> nodes, long bytes) {
        nodes.forEach(s.cluster::crash);
        s.cluster.setPageBytes(bytes);
        nodes.forEach(s.cluster::start);
        s.world.sleep(SETTLE_MILLIS);
    }

    private boolean hasPlacedAll(ClusterStatus status) {
        return status.nodes().stream()
                                .filter(node -> node.state() == NodeState.UP)
                                .mapToInt(ClusterStatus.NodeStatus::partitions)
                                .sum()
                        == s.partitions
                && status.nodes().stream().anyMatch(node -> node.state() == NodeState.DOWN);
    }

    /** A machine that is not among the nodes knows nothing. */
    private ClusterStatus status() {
        return Stream.generate(s.clients::status)
                .limit(MAX_STATUS_CALLS)
                .filter(status -> status.coordinator() != null)
                .findFirst()
                .orElseGet(s.clients::status);
    }

    private long now() {
        return Machine.START_MILLIS + s.world.millis();
    }
}
