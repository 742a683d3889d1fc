package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.ComponentsJob;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.RingReader.History;
import dev.windlass.components.read.RingReader.Merge;
import dev.windlass.components.testing.Graphs;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Oracle.Component;
import dev.windlass.engine.local.WindowRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What paths and histories say about time, against the links sorted by time. The runner keeps no raw links. */
class EarliestLinkTest {
    private static final int WINDOWS = 6;
    private static final long WINDOW_MILLIS = 60_000;
    private static final AccountId ANN = AccountId.parse("ann");
    private static final AccountId BOB = AccountId.parse("bob");
    private static final AccountId DEV = AccountId.parse("dev");

    static Stream<Arguments> partitionsRemaindersPassesAndSeeds() {
        return Stream.of(1, 3, 16)
                .flatMap(partitions -> Stream.of(0, 40, 100_000)
                        .flatMap(remainder -> Stream.of(1, 2, 7)
                                .flatMap(passes -> IntStream.range(0, 4)
                                        .mapToObj(seed -> Arguments.of(partitions, remainder, passes, seed)))));
    }

    @ParameterizedTest
    @MethodSource("partitionsRemaindersPassesAndSeeds")
    void pathsAndHistoriesAgreeWithTheLinksSortedByTime(int partitions, int remainder, int passes, int seed) {
        Random random = new Random(List.of(partitions, remainder, passes, seed).hashCode());
        List<List<Link>> windows = shuffledWindowsWithRepeats(random);
        ByTime byTime = new ByTime(windows);
        try (Harness harness = new Harness(new Contraction(remainder), Contraction::reader, partitions, seed == 0)) {
            windows.forEach(links -> harness.runInPasses(links, passes));
            for (int window = 0; window < WINDOWS; window++) {
                List<AccountId> ids = List.copyOf(harness.expected(window).keySet());
                for (int sample = 0; sample < Math.min(12, ids.size()); sample++) {
                    AccountId account = ids.get(random.nextInt(ids.size()));
                    AccountId label = harness.expected(window).get(account).label();
                    assertPath(harness, window, account, label, byTime);
                    assertHistory(harness, window, account, 1 + random.nextInt(20), byTime);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aPairIsShownWithItsEarliestLinkWhicheverArrivesFirst(int passes) {
        Link morning = new Link(ANN, DEV, 9_000, "device");
        Link noon = new Link(BOB, DEV, 12_000, "device");
        Link evening = new Link(DEV, ANN, 18_000, "transfer");
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, 3)) {
            harness.runInPasses(List.of(evening, noon, morning), passes);

            assertThat(reader(harness, 0).path(ANN, BOB).links()).containsExactly(morning, noon);
            assertThat(reader(harness, 0).history(ANN, 5).orElseThrow().merges())
                    .extracting(Merge::link)
                    .containsExactly(noon, morning);
        }
    }

    @Test
    void aRingThatOnlyAnEarlyPassMadeIsNoPart() {
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, 3)) {
            harness.run(Stream.concat(Graphs.star(100, 20).stream(), Graphs.star(10, 2).stream())
                    .toList());
            Link lowersTheLabel = new Link(AccountId.of(1), AccountId.of(11), 60_000, "");
            Link bridge = new Link(AccountId.of(1), AccountId.of(101), 60_001, "");
            harness.runInPasses(List.of(lowersTheLabel, bridge), 2);

            assertThat(reader(harness, 1)
                            .history(AccountId.of(1), 2)
                            .orElseThrow()
                            .merges())
                    .containsExactly(
                            new Merge(1, AccountId.of(1), 1, bridge),
                            new Merge(1, AccountId.of(10), 3, lowersTheLabel));
        }
    }

    @Test
    void onePairThatFillsAWindowCostsAFewMessagesForEachPartition() {
        int partitions = 16;
        try (Harness harness = new Harness(ComponentsJob.CONTRACTION, partitions)) {
            WindowRun run = harness.run(LongStream.range(0, 50_000)
                    .mapToObj(index -> new Link(ANN, DEV, 50_000 - index, ""))
                    .toList());

            assertThat(run.messages()).isLessThanOrEqualTo(10L * partitions);
            assertThat(reader(harness, 0).path(ANN, DEV).links()).containsExactly(new Link(ANN, DEV, 1, ""));
        }
    }

    /** Pairs come up to four times, either way round, with other kinds, and at times that may tie. */
    private static List<List<Link>> shuffledWindowsWithRepeats(Random random) {
        int distinctTimes = random.nextBoolean() ? 4 : (int) WINDOW_MILLIS;
        List<List<Link>> windows = new ArrayList<>();
        for (List<Link> pairs : Graphs.randomWindows(random.nextLong(), WINDOWS)) {
            List<Link> links = new ArrayList<>();
            for (Link pair : pairs) {
                for (int copy = Math.max(0, random.nextInt(6) - 2); copy >= 0; copy--) {
                    long time = windows.size() * WINDOW_MILLIS + random.nextInt(distinctTimes);
                    links.add(
                            random.nextBoolean()
                                    ? new Link(pair.src(), pair.dst(), time, pair.kind())
                                    : new Link(pair.dst(), pair.src(), time, "copy " + copy));
                }
            }
            Collections.shuffle(links, random);
            windows.add(links);
        }
        return windows;
    }

    private static void assertPath(Harness harness, int window, AccountId from, AccountId to, ByTime byTime) {
        RingReader.Path path = reader(harness, window).path(from, to);
        assertThat(path.earliest()).isTrue();
        assertThat(path.links()).allMatch(byTime::isEarliest);
        if (!from.equals(to)) {
            int newest =
                    (int) (path.links().stream().mapToLong(Link::time).max().orElseThrow() / WINDOW_MILLIS);
            assertThat(ringBefore(harness, newest, from))
                    .as("the newest link is in the window that first linked them")
                    .isNotEqualTo(ringBefore(harness, newest, to));
        }
    }

    private static void assertHistory(Harness harness, int window, AccountId account, int limit, ByTime byTime) {
        History whole =
                reader(harness, window).history(account, RingReader.MAX_MERGES).orElseThrow();
        History cut = reader(harness, window).history(account, limit).orElseThrow();
        for (History history : List.of(whole, cut)) {
            assertThat(history.earliest()).isTrue();
            assertThat(history.merges())
                    .isSortedAccordingTo(
                            Comparator.comparingLong(merge -> -merge.link().time()));
            assertThat(history.merges()).extracting(Merge::label).doesNotHaveDuplicates();
            assertThat(history.merges()).extracting(Merge::link).doesNotHaveDuplicates();
            for (Merge merge : history.merges()) {
                Link link = merge.link();
                assertThat(link).matches(byTime::isEarliest);
                assertThat(link.time() / WINDOW_MILLIS).isEqualTo(merge.window());
                assertThat(Stream.of(link.src(), link.dst()).map(end -> ringBefore(harness, (int) merge.window(), end)))
                        .containsOnlyOnce(new Component(merge.label(), merge.size()));
            }
        }
        assertThat(whole.merges().stream().mapToLong(Merge::size).sum() < whole.size() - 1)
                .isEqualTo(whole.more());
        assertThat(cut.more()).isEqualTo(whole.merges().size() > limit);
        assertThat(cut.merges().stream().map(Merge::window))
                .as("a limit keeps the latest windows")
                .containsExactlyElementsOf(
                        whole.merges().stream().limit(limit).map(Merge::window).toList());
    }

    /** Returns an account's ring in the window before, or the account alone if it is new. */
    private static Component ringBefore(Harness harness, int window, AccountId account) {
        return harness.expected(window - 1).getOrDefault(account, new Component(account, 1));
    }

    private static RingReader reader(Harness harness, int window) {
        return (RingReader) harness.reader(window);
    }

    private static final class ByTime {
        private final Set<Link> earliest = new HashSet<>();

        ByTime(List<List<Link>> windows) {
            Map<Set<AccountId>, Long> firstTimes = new HashMap<>();
            windows.stream()
                    .flatMap(List::stream)
                    .sorted(Comparator.comparingLong(Link::time))
                    .forEachOrdered(link -> {
                        Set<AccountId> pair = Set.copyOf(List.of(link.src(), link.dst()));
                        if (firstTimes.computeIfAbsent(pair, _ -> link.time()) == link.time()) {
                            earliest.add(link);
                        }
                    });
        }

        /** Tells whether a link was sent just so, and no link of its pair has an earlier time. */
        boolean isEarliest(Link link) {
            return earliest.contains(link);
        }
    }
}
