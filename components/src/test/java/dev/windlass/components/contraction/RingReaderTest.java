package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Members;
import dev.windlass.components.read.RingReader.Merge;
import dev.windlass.components.read.RingReader.Order;
import dev.windlass.components.read.RingReader.Path;
import dev.windlass.components.read.RingReader.Ring;
import dev.windlass.components.testing.Graphs;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Oracle.Component;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RingReaderTest {
    private static final int WINDOWS = 10;

    /** With no remainder all hooks come from proposals, with a large one all from the solver, and between from both. */
    static Stream<Arguments> partitionsRemaindersAndSeeds() {
        return Stream.of(1, 3, 64)
                .flatMap(partitions -> Stream.of(0, 40, 100_000)
                        .flatMap(remainder ->
                                IntStream.range(0, 7).mapToObj(seed -> Arguments.of(partitions, remainder, seed))));
    }

    @ParameterizedTest
    @MethodSource("partitionsRemaindersAndSeeds")
    void everyReadOfEveryWindowAgreesWithTheOracle(int partitions, int remainder, int seed) {
        Random random = new Random(seed);
        List<List<Link>> windows = Graphs.randomWindows(1_000L * partitions + 10L * remainder + seed, WINDOWS);
        try (Harness harness =
                new Harness(Contraction.withRemainder(remainder), Contraction::reader, partitions, seed == 0)) {
            int passes = Math.max(1, seed - 2);
            windows.forEach(links -> harness.runInPasses(links, passes));
            Set<Link> accepted = new HashSet<>();
            for (int window = 0; window < WINDOWS; window++) {
                accepted.addAll(windows.get(window));
                harness.assertExact(window);
                assertMerges(harness, window);
                assertTop(harness, window, 1 + random.nextInt(30), random.nextBoolean() ? 5 : Long.MAX_VALUE);
                List<AccountId> ids = List.copyOf(harness.expected(window).keySet());
                for (int sample = 0; sample < Math.min(5, ids.size()); sample++) {
                    AccountId account = ids.get(random.nextInt(ids.size()));
                    List<AccountId> members = assertMembers(harness, window, account, 1 + random.nextInt(60));
                    assertPath(harness, window, account, members.get(random.nextInt(members.size())), accepted);
                    assertPath(harness, window, account, ids.get(random.nextInt(ids.size())), accepted);
                    assertHistory(harness, window, account, windows);
                }
            }
        }
    }

    @Test
    void aPathOverTheLimitHasNoLinksButIsStillConnected() {
        List<Link> chain = Graphs.chain(LongStream.range(0, 30_000).boxed().toList());
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, 8)) {
            harness.run(chain);
            RingReader reader = reader(harness, 0);

            assertThat(reader.path(AccountId.of(0), AccountId.of(10_000)).links())
                    .isEqualTo(chain.subList(0, 10_000));
            assertThat(reader.path(AccountId.of(0), AccountId.of(10_001))).isEqualTo(new Path(true, null, true));
            assertThat(reader.path(AccountId.of(0), AccountId.of(-1)))
                    .isEqualTo(new Path(false, List.of(), true, List.of(AccountId.of(-1))));
        }
    }

    @Test
    void aRingsHistoryNamesWhatMergedIntoItAndByWhichLink() {
        Link bridge = new Link(AccountId.of(1), AccountId.of(102), 120_000, "device");
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, 3)) {
            harness.run(Graphs.star(0, 1));
            harness.run(Graphs.star(100, 5));
            harness.run(List.of(bridge));

            assertThat(reader(harness, 2).history(AccountId.of(0), 1))
                    .contains(new History(
                            AccountId.of(0), 8, 1L, List.of(new Merge(2, AccountId.of(0), 2L, bridge)), true, true));
            assertThat(reader(harness, 0).history(AccountId.of(100), 1)).isEmpty();
        }
    }

    @Test
    void refusesABadLimitAndACursorFromElsewhere() {
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, 3)) {
            harness.run(Stream.concat(Graphs.star(0, 9).stream(), Graphs.star(100, 9).stream())
                    .toList());
            harness.run(List.of());
            RingReader reader = reader(harness, 0);
            AccountId account = AccountId.of(0);
            String next = reader.members(account, 2, null).orElseThrow().next();

            assertThatIllegalArgumentException().isThrownBy(() -> reader.members(AccountId.of(100), 2, next));
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> reader(harness, 1).members(account, 2, next));
            for (String cursor : List.of("", "?", next.substring(4))) {
                assertThatIllegalArgumentException()
                        .isThrownBy(() -> reader.members(account, 2, cursor))
                        .withMessageContaining("cursor");
            }
            assertThatIllegalArgumentException().isThrownBy(() -> reader.members(account, 0, null));
            assertThatIllegalArgumentException().isThrownBy(() -> reader.top(Order.SIZE, 1_001, 5));
        }
    }

    private static RingReader reader(Harness harness, int window) {
        return (RingReader) harness.reader(window);
    }

    private static void assertMerges(Harness harness, int window) {
        Map<AccountId, Component> before = harness.expected(window - 1);
        Map<AccountId, Component> expected = new HashMap<>(harness.expected(window));
        expected.entrySet().removeIf(entry -> {
            Component old = before.get(entry.getKey());
            return old != null
                    && (!old.label().equals(entry.getKey())
                            || entry.getValue().label().equals(entry.getKey()));
        });
        Map<AccountId, Component> merges = new HashMap<>();
        Harness.collect(reader(harness, window).merges(), merges);
        assertThat(merges).isEqualTo(expected);
    }

    private static void assertTop(Harness harness, int window, int limit, long maxSize) {
        Map<Component, Long> largestParts = new HashMap<>();
        harness.expected(window).forEach((account, component) -> {
            Component old = harness.expected(window - 1).get(account);
            largestParts.merge(component, old == null ? 0 : old.size(), Math::max);
        });
        List<Ring> rings = new ArrayList<>();
        largestParts.forEach(
                (ring, part) -> rings.add(new Ring(ring.label(), ring.size(), ring.size() - part, Map.of())));
        rings.removeIf(ring -> ring.size() > maxSize);
        for (Order order : Order.values()) {
            ToLongFunction<Ring> measure = order == Order.SIZE ? Ring::size : Ring::growth;
            List<Ring> top = reader(harness, window).top(order, limit, maxSize);
            assertThat(top).doesNotHaveDuplicates().isSubsetOf(rings);
            assertThat(top.stream().map(measure::applyAsLong))
                    .containsExactlyElementsOf(rings.stream()
                            .map(measure::applyAsLong)
                            .filter(value -> value > 0)
                            .sorted(Comparator.reverseOrder())
                            .limit(limit)
                            .toList());
        }
    }

    private static List<AccountId> assertMembers(Harness harness, int window, AccountId account, int limit) {
        Map<AccountId, Component> expected = harness.expected(window);
        Component ring = expected.get(account);
        List<AccountId> members = new ArrayList<>();
        String cursor = null;
        do {
            Members page =
                    reader(harness, window).members(account, limit, cursor).orElseThrow();
            assertThat(new Component(page.label(), page.size())).isEqualTo(ring);
            assertThat(page.members().size()).isPositive().isEqualTo(Math.min(limit, ring.size() - members.size()));
            IntStream.range(0, page.members().size())
                    .forEach(index -> members.add(page.members().get(index)));
            cursor = page.next();
        } while (cursor != null);
        assertThat(Set.copyOf(members)).hasSize((int) ring.size()).allMatch(id -> ring.equals(expected.get(id)));
        return members;
    }

    private static void assertPath(Harness harness, int window, AccountId from, AccountId to, Set<Link> accepted) {
        Path path = reader(harness, window).path(from, to);
        Map<AccountId, Component> expected = harness.expected(window);
        assertThat(path.connected()).isEqualTo(expected.get(from).equals(expected.get(to)));
        AccountId reached = from;
        for (Link link : path.links()) {
            assertThat(accepted.contains(link)).isTrue();
            assertThat(reached).isIn(link.src(), link.dst());
            reached = reached.equals(link.src()) ? link.dst() : link.src();
        }
        assertThat(path.links()).doesNotHaveDuplicates();
        assertThat(reached).isEqualTo(path.connected() ? to : from);
    }

    private static void assertHistory(Harness harness, int window, AccountId account, List<List<Link>> windows) {
        History history =
                reader(harness, window).history(account, RingReader.MAX_MERGES).orElseThrow();
        Component ring = harness.expected(window).get(account);
        assertThat(new Component(history.label(), history.size())).isEqualTo(ring);
        assertThat(history.merges()).isSortedAccordingTo(Comparator.comparingLong(merge -> -merge.window()));
        if (!history.more()) {
            assertThat(history.merges().stream().mapToLong(Merge::size).sum()).isEqualTo(ring.size() - 1);
        }
        for (Merge merge : history.merges()) {
            assertThat(merge.window()).isBetween(history.formedWindow(), (long) window);
            assertThat(windows.get((int) merge.window()).contains(merge.link())).isTrue();
            Map<AccountId, Component> before = harness.expected((int) merge.window() - 1);
            assertThat(Stream.of(merge.link().src(), merge.link().dst())
                            .map(end -> before.getOrDefault(end, new Component(end, 1))))
                    .containsOnlyOnce(new Component(merge.label(), merge.size()));
        }
    }
}
