package dev.windlass.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
    private static final int LINKS = 24_000;

    @ParameterizedTest
    @EnumSource
    void linksDependOnTheSeedAloneAndStayBelowTheIndexLimit(Workload workload) {
        for (int links : new int[] {1, 7, 1000}) {
            List<TrafficWindow> again = workload.traffic(1, 3, links).windows();
            List<TrafficWindow> windows = workload.traffic(1, 3, links).windows();
            for (int w = 0; w < windows.size(); w++) {
                assertThat(linksOf(windows.get(w)).toArray())
                        .isEqualTo(linksOf(again.get(w)).toArray());
                assertThat(endsOf(windows.get(w)).max().orElseThrow())
                        .isLessThan(windows.get(w).indexLimit());
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void idsAndTheirTextsAreInvertibleAndSortAlike(Ids.Order order) {
        Ids ids = new Ids(order, 5);
        List<Long> sorted =
                LongStream.range(0, 1000).map(ids::id).sorted().boxed().toList();

        assertThat(sorted).allMatch(id -> ids.id(ids.index(id)) == id && Ids.parseText(Ids.text(id)) == id);
        assertThat(sorted.stream().map(Ids::text).toList()).isSorted().allMatch(text -> text.length() == 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void paymentsHaveRepeatsBusyMerchantsSmallRingsAndOneGiant(long seed) {
        Traffic traffic = Workload.PAYMENTS.traffic(seed, 10, LINKS);
        Graph graph = new Graph(traffic, 10);
        List<Long> sizes = graph.sizes();
        long accounts = sizes.stream().mapToLong(Long::longValue).sum();

        assertThat(accounts).isBetween(LINKS * 80L / 24, LINKS * 160L / 24);
        assertThat(sizes.getFirst()).isBetween(accounts / 4, accounts / 2);
        assertThat(sizes.get(1)).isLessThan(100);
        assertThat(traffic.windows().stream()
                        .flatMapToLong(TrafficTest::linksOf)
                        .distinct()
                        .count())
                .isLessThan(10 * LINKS * 4 / 5);
        assertThat(descendingCounts(endsOf(traffic.windows().getLast())).getFirst())
                .isGreaterThan(LINKS / 100);
    }

    @Test
    void aHubHasAnEighthOfTheLinksEachToAnotherNeighbour() {
        TrafficWindow window = Workload.HUB.traffic(1, 2, LINKS).windows().getLast();

        assertThat(descendingCounts(linksOf(window).distinct().map(Link::src)).getFirst())
                .isGreaterThanOrEqualTo(LINKS / 8);
    }

    @Test
    void onlyTheBridgeJoinsTheTwoGiants() {
        List<Shape> shapes = List.of(Shape.PAYMENTS, Shape.HUB, Shape.MERGE, Shape.BURST, Shape.BRIDGE);
        Traffic traffic = Traffic.of(Workload.BRIDGE.ids(1), new Traffic.Preload(100_000, 50_000), shapes, LINKS);
        List<Long> before = new Graph(traffic, 6).sizes();
        List<Long> after = new Graph(traffic, 7).sizes();

        assertThat(before.get(1)).isGreaterThan(50_000);
        assertThat(after.getFirst()).isGreaterThan(before.get(0) + before.get(1));
    }

    @Test
    void mostLinksOfAMergeWindowMerge() {
        Traffic traffic = Workload.MERGE.traffic(1, 5, LINKS);

        assertThat(new Graph(traffic, 5).merges - new Graph(traffic, 4).merges).isGreaterThan(LINKS * 2 / 3);
    }

    @Test
    void aChainIsOneComponent() {
        assertThat(new Graph(Workload.CHAIN_SHUFFLED.traffic(1, 1, 999), 1).sizes())
                .containsExactly(1000L);
    }

    @Test
    void aPreloadNamesItsAccountsAndHalfAreInTheGiant() {
        Traffic traffic = Traffic.of(Workload.PAYMENTS.ids(1), new Traffic.Preload(80_000, 32_000), List.of(), 1);
        List<Long> sizes = new Graph(traffic, 3).sizes();

        assertThat(sizes.stream().mapToLong(Long::longValue).sum()).isEqualTo(80_000);
        assertThat(sizes.getFirst()).isEqualTo(40_000);
    }

    @Test
    void indexesReachPastTwoBillionAndNoFurtherThanAnUnsignedInt() {
        Ids ids = Workload.HUB.ids(1);
        List<Shape> shapes = Workload.HUB.shapes(20);
        Traffic traffic = Traffic.of(ids, new Traffic.Preload(2_000_000_000L, 24_000_000), shapes, 24_000_000);

        assertThat(Link.src(traffic.windows().getLast().link(23_999_992)))
                .isBetween((long) Integer.MAX_VALUE, traffic.indexLimit());
        assertThatThrownBy(() -> Traffic.of(ids, new Traffic.Preload(5_000_000_000L, 24_000_000), shapes, 1))
                .hasMessageContaining("the limit is 4294967296");
    }

    private static LongStream linksOf(TrafficWindow window) {
        return IntStream.range(0, window.links()).mapToLong(window::link);
    }

    private static LongStream endsOf(TrafficWindow window) {
        return linksOf(window).flatMap(link -> LongStream.of(Link.src(link), Link.dst(link)));
    }

    private static List<Long> descendingCounts(LongStream values) {
        Map<Long, Long> counts =
                values.boxed().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        return counts.values().stream().sorted(Comparator.reverseOrder()).toList();
    }

    private static final class Graph {
        private final List<TrafficWindow> windows;
        private final int[] parents;
        private int merges;

        Graph(Traffic traffic, int windowCount) {
            windows = traffic.windows().subList(0, windowCount);
            parents = IntStream.range(0, (int) traffic.indexLimit()).toArray();
            windows.stream().flatMapToLong(TrafficTest::linksOf).forEach(link -> {
                int src = root(Link.src(link));
                int dst = root(Link.dst(link));
                merges += src == dst ? 0 : 1;
                parents[src] = dst;
            });
        }

        List<Long> sizes() {
            return descendingCounts(windows.stream()
                    .flatMapToLong(TrafficTest::endsOf)
                    .distinct()
                    .map(this::root));
        }

        private int root(long account) {
            int current = (int) account;
            while (parents[current] != current) {
                parents[current] = parents[parents[current]];
                current = parents[current];
            }
            return current;
        }
    }
}
