package dev.windlass.engine.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.windlass.engine.platform.Disk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForecastTest {
    private static final long MIB = 1 << 20;
    private static final int PARTITIONS = 40;
    private static final List<Integer> FIVE = List.of(0, 1, 2, 3, 4);

    @Test
    void aNodeNeedsItsOwnPartitionsItsShareOfTwoLostNodesAndWhatPendingInputMayBecome() {
        Map<Integer, Usage> live = nodes(5, _ -> usage(0, 0, 0, 0));

        assertThat(memoryNeed(layout(5, MIB), live, 0)).isEqualTo(14 * MIB);
        assertThat(memoryNeed(layout(5, MIB), live, 5 * MIB)).isCloseTo(21 * MIB, within(1L));
    }

    @Test
    void aNodeThatIsDownCallsForNoFurtherReserve() {
        assertThat(memoryNeed(layout(4, MIB), nodes(4, _ -> usage(0, 0, 0, 0)), 0))
                .isEqualTo(14 * MIB);
    }

    @Test
    void theLargestPartitionsAreTheOnesThatMayCome() {
        List<Footprint> skewed = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Footprint(partition, partition == 0 ? 20 * MIB : MIB, 0))
                .toList();
        Map<Integer, Usage> others = nodes(5, _ -> usage(0, 0, 0, 0));
        others.remove(0);

        assertThat(memoryNeed(new Layout(skewed, owners(5), FIVE), others, 0)).isEqualTo(33 * MIB);
    }

    @Test
    void aNodeThatReturnsWithoutPartitionsDoesNotRaiseTheNeed() {
        List<Footprint> uneven = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Footprint(partition, partition < PARTITIONS / 2 ? 3 * MIB : MIB, 0))
                .toList();
        Map<Integer, Usage> live = nodes(5, _ -> usage(0, 0, 0, 0));

        assertThat(memoryNeed(new Layout(uneven, owners(4), FIVE), live, 0))
                .isEqualTo(memoryNeed(new Layout(uneven, owners(5), FIVE), live, 0))
                .isEqualTo(34 * MIB);
    }

    @Test
    void emptyPartitionsThatWouldFillAHeapNeitherFitNorLeaveRoom() {
        List<Integer> all = IntStream.range(0, 1_000).boxed().toList();
        List<Footprint> empty =
                all.stream().map(partition -> new Footprint(partition, 0, 0)).toList();
        int[] owners = all.stream().mapToInt(partition -> partition % 5).toArray();
        Loads loads = Loads.of(empty, Map.of(0, 100 * MIB), Map.of(0, 120 * MIB), owners, 0);

        assertThat(loads.fit(0, all.subList(0, 200))).isTrue();
        assertThat(loads.fit(0, all.subList(0, 334))).isFalse();
        assertThat(MemoryForecast.of(new Layout(empty, owners, FIVE), nodes(5, _ -> usage(0, 0, 0, 0)), 0)
                        .orElseThrow()
                        .inputBytes())
                .isZero();
    }

    @Test
    void freedRowsAreRoomForTheNextWindowButNotForTheJob() {
        List<Footprint> emptied = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Footprint(partition, 13 * MIB, 0, 0, 0, 0, 12 * MIB))
                .toList();
        Layout layout = new Layout(emptied, owners(5), FIVE);
        Map<Integer, Usage> live = nodes(5, _ -> usage(0, 0, 0, 0));

        assertThat(MemoryForecast.forNextWindow(layout, live, 0, 0, forecast -> forecast)
                        .orElseThrow()
                        .inputBytes())
                .isPositive();
        assertThat(MemoryForecast.forJob(layout, live, 0).orElseThrow().room().share())
                .isGreaterThan(1);
    }

    @Test
    void theNextWindowMayUseTheRoomOfLaterOnesAsFarAsTheNodesCouldHoldBoth() {
        Map<Integer, Usage> live = nodes(5, _ -> usage(0, 0, 0, 0));

        assertThat(nextWindowInput(live, 80 * MIB, 0)).isZero();
        assertThat(nextWindowInput(live, 80 * MIB, 80 * MIB)).isCloseTo(35 * MIB, within(1L));
        assertThat(nextWindowInput(live, 115 * MIB, 115 * MIB)).isZero();
    }

    @Test
    void disksAreFullOnceTheOthersCouldNotTakeALostNodesCopies() {
        assertThat(diskInput(node -> usage(node, 350, 650, 0))).isPositive();
        assertThat(diskInput(node -> usage(node, 280, 720, 0))).isZero();
    }

    @Test
    void withZonesTheReserveIsForTheLargestOne() {
        Layout plain = layout(5, MIB);
        Layout zoned =
                new Layout(plain.footprints(), owners(5), FIVE, List.of(List.of(0, 3), List.of(1, 4), List.of(2)));
        Map<Integer, Usage> live = nodes(5, node -> usage(node, 400, 600, 0));

        assertThat(memoryNeed(zoned, live, 0)).isEqualTo(14 * MIB);
        assertThat(DiskForecast.of(plain, live, true, 0).inputBytes()).isPositive();
        assertThat(DiskForecast.of(zoned, live, true, 0).inputBytes()).isZero();
        assertThat(DiskForecast.of(zoned, nodes(5, node -> usage(node, 500, 500, 0)), true, 0)
                        .inputBytes())
                .isPositive();
    }

    @Test
    void inputNeedsMoreDiskOnceAJobKeepsSets() {
        List<Footprint> withSets = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Footprint(partition, 0, 0, 0, 0, 1, 0))
                .toList();
        IntFunction<Usage> usage = node -> usage(node, 1_000, 0, 0);

        assertThat(DiskForecast.of(new Layout(withSets, owners(5), FIVE), nodes(5, usage), true, 0)
                        .inputBytes())
                .isLessThan(diskInput(usage) * 4 / 5);
    }

    @Test
    void cachesCountAsRoom() {
        assertThat(diskInput(node -> usage(node, 100, 500, 400)))
                .isEqualTo(diskInput(node -> usage(node, 500, 500, 0)));
    }

    @Test
    void writesNeedThreeDisksWithRoom() {
        assertThat(diskInput(node -> usage(node, node < 2 ? 0 : 1_000, 10, 0))).isPositive();
        assertThat(diskInput(node -> usage(node, node < 3 ? 0 : 1_000_000, 10, 0)))
                .isZero();
    }

    @Test
    void threeDisksWithRoomTakeWritesButLeaveNoneToLose() {
        IntFunction<Usage> three = node -> usage(node, node < 2 ? 0 : 1_000_000, 10, 0);
        IntFunction<Usage> four = node -> usage(node, node < 1 ? 0 : 1_000_000, 10, 0);

        assertThat(diskInput(three)).isPositive();
        assertThat(DiskForecast.afterAnyLoss(layout(5, 0), nodes(5, three), true, 0)
                        .share())
                .isEqualTo(1);
        assertThat(DiskForecast.afterAnyLoss(layout(5, 0), nodes(5, four), true, 0)
                        .deservesWarning())
                .isFalse();
    }

    @Test
    void nodesOnOneDiskShareItsRoom() {
        assertThat(diskInput(_ -> usage(7, 2_500, 500, 0))).isEqualTo(diskInput(node -> usage(node, 500, 500, 0)));
    }

    private static long memoryNeed(Layout layout, Map<Integer, Usage> live, long pendingBytes) {
        return MemoryForecast.of(layout, live, pendingBytes)
                .orElseThrow()
                .room()
                .neededBytes();
    }

    private static long nextWindowInput(Map<Integer, Usage> live, long pendingBytes, long laterBytes) {
        return MemoryForecast.forNextWindow(layout(5, MIB), live, pendingBytes, laterBytes, forecast -> forecast)
                .orElseThrow()
                .inputBytes();
    }

    private static long diskInput(IntFunction<Usage> usage) {
        return DiskForecast.of(layout(5, 0), nodes(5, usage), true, 0).inputBytes();
    }

    /** The cluster has five nodes, of which the first few own the partitions. */
    private static Layout layout(int ownerCount, long partitionBytes) {
        List<Footprint> footprints = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Footprint(partition, partitionBytes, 0))
                .toList();
        return new Layout(footprints, owners(ownerCount), FIVE);
    }

    private static int[] owners(int count) {
        return IntStream.range(0, PARTITIONS)
                .map(partition -> partition % count)
                .toArray();
    }

    private static Map<Integer, Usage> nodes(int count, IntFunction<Usage> usage) {
        Map<Integer, Usage> live = new TreeMap<>();
        IntStream.range(0, count).forEach(node -> live.put(node, usage.apply(node)));
        return live;
    }

    private static Usage usage(long device, long freeMib, long ledgerMib, long cacheMib) {
        return new Usage(
                100 * MIB,
                List.of(),
                new Disk.Space(device, freeMib * MIB, ledgerMib * MIB, cacheMib * MIB),
                0,
                0,
                0,
                0,
                0,
                0);
    }
}
