package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.query.ForestReader;
import dev.windlass.components.contraction.tags.TagPrefixes;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.RingReader.Members;
import dev.windlass.components.read.RingReader.Ring;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Oracle;
import dev.windlass.components.testing.Oracle.Component;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.local.WindowRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TagsTest {
    private static final List<String> TAGS = List.of("card", "fraud", "mule", "sevens");
    private static final String PREFIXES = "card=card:,card=%C3%BC%2C%2B,sevens=7";

    /** What one window must read. */
    private record Expected(
            Map<AccountId, Component> rings, Map<String, Set<AccountId>> carriers, long links, long records) {
        List<AccountId> carriersIn(AccountId label, String tag) {
            return carriers.get(tag).stream()
                    .filter(id -> rings.containsKey(id) && rings.get(id).label().equals(label))
                    .toList();
        }

        Map<String, Long> countsOf(AccountId account) {
            Map<String, Long> counts = new TreeMap<>();
            if (rings.containsKey(account)) {
                TAGS.forEach(tag -> counts.put(
                        tag, (long) carriersIn(rings.get(account).label(), tag).size()));
            }
            counts.values().removeIf(count -> count == 0);
            return counts;
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyKeptWindowCountsRanksAndListsExactly(int seed) {
        Random random = new Random(seed);
        String prefixes = seed % 3 == 0 ? "" : PREFIXES;
        List<AccountId> ids = IntStream.range(0, 150)
                .mapToObj(number ->
                        AccountId.parse(List.of("", "", "card:", "ü,+", "name").get(number % 5) + number))
                .toList();
        Map<String, Set<AccountId>> carriers = new HashMap<>();
        TAGS.forEach(tag -> carriers.put(tag, new HashSet<>()));
        for (String rule : prefixes.isEmpty() ? List.<String>of() : List.of("card=card:", "card=ü,+", "sevens=7")) {
            String[] parts = rule.split("=", 2);
            ids.stream().filter(id -> id.toString().startsWith(parts[1])).forEach(carriers.get(parts[0])::add);
        }
        Oracle oracle = new Oracle();
        List<Expected> windows = new ArrayList<>();
        try (LocalRunner runner = runner(
                seed % 2 == 0 ? Contraction.withRemainder(4) : new Contraction(),
                prefixes,
                1 + seed % 7,
                seed % 4 < 2)) {
            for (int window = 0; window < 8; window++) {
                List<List<Rows>> passes = new ArrayList<>();
                long links = 0;
                for (int pass = random.nextInt(4); pass > 0; pass--) {
                    List<Rows> batches = new ArrayList<>();
                    for (int batch = random.nextInt(6); batch > 0; batch--) {
                        // With few changes a ring soon has more members than there are marks.
                        if (random.nextInt(seed % 5 == 0 ? 6 : 2) == 0) {
                            batches.add(randomChange(random, ids, carriers));
                        } else {
                            batches.add(randomLinks(random, ids, window, oracle));
                            links += batches.getLast().size();
                        }
                    }
                    passes.add(batches);
                }
                run(runner, window, passes);
                Map<String, Set<AccountId>> copy = new HashMap<>();
                carriers.forEach((tag, holders) -> copy.put(tag, Set.copyOf(holders)));
                long records = passes.stream()
                        .flatMap(List::stream)
                        .mapToLong(Rows::size)
                        .sum();
                windows.add(new Expected(oracle.components(), copy, links, records));
            }
            for (int window = 0; window < windows.size(); window++) {
                RingReader reader = new ForestReader(runner.open(window), 5);
                assertCounts(reader, windows.get(window), ids);
                for (String tag : TAGS) {
                    assertRanking(
                            reader, windows.get(window), tag, 1 + random.nextInt(40), random.nextBoolean() ? 3 : 1_000);
                    assertMembers(reader, windows.get(window), tag, 1 + random.nextInt(7));
                }
            }
        }
    }

    @Test
    void joiningTwoTaggedGiantsCostsAsMuchAsJoiningTwoPairs() {
        assertThat(messagesOfBridge(20_000)).isLessThanOrEqualTo(messagesOfBridge(2) + 10);
    }

    @Test
    void aCursorIsOnlyGoodForItsTag() {
        try (LocalRunner runner = runner(new Contraction(), "", 2, false)) {
            run(runner, 0, List.of(List.of(star(0, 4), tagged("a", 0, 4), tagged("b", 0, 4))));
            RingReader reader = Contraction.reader(runner.open(0));
            String next = reader.membersWithTag(AccountId.of(0), "a", 1, null)
                    .orElseThrow()
                    .next();

            assertThat(reader.tagNames()).containsExactly("a", "b");
            assertThatIllegalArgumentException().isThrownBy(() -> reader.membersWithTag(AccountId.of(0), "b", 1, next));
            assertThatIllegalArgumentException().isThrownBy(() -> reader.membersWithTag(AccountId.of(0), "a", 1, "x"));
        }
    }

    @Test
    void theLastTagCountsAndRankingsGoThroughEveryPage() {
        try (LocalRunner runner = runner(new Contraction(), "", 1, false)) {
            List<Rows> batches = new ArrayList<>();
            for (int pair = 0; pair < 1_100; pair++) {
                batches.add(star(10L * pair, 2));
            }
            IntStream.range(0, TagRows.MAX_TAGS).forEach(tag -> batches.add(tagged("t" + tag, 0, 11_000)));
            run(runner, 0, List.of(batches));
            run(runner, 1, List.of(List.of(star(20_000, 3, 1), tagged("t63", 20_000, 3))));

            assertThat(Contraction.reader(runner.open(1)).topByTag("t63", 1, 10))
                    .containsExactly(new Ring(AccountId.of(20_000), 3, 3, Map.of("t63", 3L)));
        }
    }

    private static long messagesOfBridge(int size) {
        try (LocalRunner runner = runner(new Contraction(), "", 8, false)) {
            run(runner, 0, List.of(List.of(star(0, size), star(size, size), tagged("fraud", 0, 2 * size))));
            Rows bridge = new Rows(LinkRows.WIDTH);
            LinkRows.add(bridge, 1, size + 1L, 1);
            long messages = run(runner, 1, List.of(List.of(bridge))).messages();
            assertThat(Contraction.reader(runner.open(1))
                            .lookupWithTags(AccountIds.of(AccountId.of(1)))
                            .tags())
                    .containsExactly(Map.of("fraud", 2L * size));
            return messages;
        }
    }

    private static void assertCounts(RingReader reader, Expected expected, List<AccountId> ids) {
        AccountIds asked = AccountIds.of(ids.toArray(AccountId[]::new));
        for (TaggedLabels found :
                List.of(reader.lookupWithTags(asked), reader.lookupAsync(asked).join())) {
            assertThat(found.tags())
                    .isEqualTo(ids.stream().map(expected::countsOf).toList());
            for (int index = 0; index < ids.size(); index++) {
                long size = found.labels().sizes()[index];
                assertThat(
                                size == 0
                                        ? null
                                        : new Component(found.labels().labels().get(index), size))
                        .isEqualTo(expected.rings().get(ids.get(index)));
            }
        }
        assertThat(reader.accounts()).isEqualTo(expected.rings().size());
        assertThat(reader.links(expected.records())).isEqualTo(expected.links());
    }

    private static void assertRanking(RingReader reader, Expected expected, String tag, int limit, long maxSize) {
        List<Ring> top = reader.topByTag(tag, limit, maxSize);
        assertThat(top.stream().map(ring -> ring.tags().get(tag)))
                .containsExactlyElementsOf(expected.rings().values().stream()
                        .distinct()
                        .filter(ring -> ring.size() <= maxSize)
                        .map(ring ->
                                (long) expected.carriersIn(ring.label(), tag).size())
                        .filter(count -> count > 0)
                        .sorted(Comparator.reverseOrder())
                        .limit(limit)
                        .toList());
        assertThat(top).doesNotHaveDuplicates().isSubsetOf(reader.top(RingReader.Order.SIZE, 1_000, maxSize));
        top.forEach(ring -> assertThat(ring.tags()).isEqualTo(expected.countsOf(ring.label())));
    }

    private static void assertMembers(RingReader reader, Expected expected, String tag, int limit) {
        for (Component ring : Set.copyOf(expected.rings().values())) {
            List<AccountId> listed = new ArrayList<>();
            String cursor = null;
            do {
                Members page =
                        reader.membersWithTag(ring.label(), tag, limit, cursor).orElseThrow();
                assertThat(page.members().size()).isLessThanOrEqualTo(limit);
                IntStream.range(0, page.members().size())
                        .mapToObj(page.members()::get)
                        .forEach(listed::add);
                cursor = page.next();
            } while (cursor != null);
            assertThat(listed).containsExactlyInAnyOrderElementsOf(expected.carriersIn(ring.label(), tag));
        }
    }

    private static Rows randomChange(Random random, List<AccountId> ids, Map<String, Set<AccountId>> carriers) {
        String tag = TAGS.get(random.nextInt(TAGS.size()));
        boolean added = random.nextInt(3) > 0;
        List<AccountId> changed = random.ints(random.nextInt(random.nextBoolean() ? 5 : 60), 0, ids.size())
                .mapToObj(ids::get)
                .toList();
        changed.forEach(added ? carriers.get(tag)::add : carriers.get(tag)::remove);
        return TagRows.of(tag, added, AccountIds.of(changed.toArray(AccountId[]::new)));
    }

    private static Rows randomLinks(Random random, List<AccountId> ids, int window, Oracle oracle) {
        List<Link> links = IntStream.range(0, random.nextInt(20))
                .mapToObj(_ -> {
                    AccountId src = ids.get(random.nextInt(ids.size()));
                    return new Link(
                            src,
                            random.nextInt(8) == 0 ? src : ids.get(random.nextInt(ids.size())),
                            50L * window + random.nextInt(50),
                            "");
                })
                .toList();
        oracle.addAll(links);
        Rows rows = new Rows(LinkRows.WIDTH);
        links.forEach(link -> Link.FORMAT.write(link, rows));
        return rows;
    }

    private static Rows star(long first, int size) {
        return star(first, size, 0);
    }

    private static Rows star(long first, int size, long time) {
        Rows links = new Rows(LinkRows.WIDTH);
        LongStream.range(first + 1, first + size).forEach(other -> LinkRows.add(links, first, other, time));
        return links;
    }

    private static Rows tagged(String tag, long first, int count) {
        AccountIds accounts = new AccountIds();
        LongStream.range(first, first + count).forEach(accounts::add);
        return TagRows.of(tag, /* added= */ true, accounts);
    }

    private static WindowRun run(LocalRunner runner, long window, List<List<Rows>> passes) {
        return runner.runInPasses(
                window, passes, batch -> RowType.linksOf(batch).isEmpty());
    }

    private static LocalRunner runner(Contraction job, String prefixes, int partitions, boolean restores) {
        return new LocalRunner(
                JobPlan.of(job, prefixes.isEmpty() ? Map.of() : Map.of(TagPrefixes.PARAMETER, prefixes)),
                Harness.REPEATABLE.withPartitions(partitions).withRestoreAtEverySuperstep(restores));
    }
}
