package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Keys;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.tags.TagPrefixes;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkRows;
import dev.windlass.components.link.RowType;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.read.TaggedLabels;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Kruskal;
import dev.windlass.components.testing.Oracle;
import dev.windlass.components.testing.Oracle.Component;
import dev.windlass.engine.local.LocalRunner;
import dev.windlass.engine.local.WindowRun;
import dev.windlass.engine.loop.PassHeadroom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows that share a loop, against the oracles and against a twin that runs each by itself. */
class BacklogTest {
    private static final long WINDOW_MILLIS = 60_000;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowReadsAsIfItHadRunAlone(int seed) {
        Random random = new Random(seed);
        Contraction job =
                Contraction.withRemainder(List.of(8, 30, 100, 300, 100_000).get(seed % 5));
        int partitions = 1 + seed % 7;
        List<AccountId> ids = IntStream.range(0, seed % 2 == 0 ? 60 : 250)
                .mapToObj(number -> AccountId.parse(List.of("", "card:", "name").get(number % 3) + number))
                .toList();
        List<List<Link>> links = new ArrayList<>();
        try (LocalRunner shared = runner(job, partitions);
                LocalRunner twin = runner(Contraction.withRemainder(0), partitions)) {
            // With so little heap, the solver has room for only some of the windows.
            long heapBytes = seed % 3 == 0 ? 60_000 / partitions : Long.MAX_VALUE;
            shared.setSpare(new PassHeadroom(Long.MAX_VALUE, Long.MAX_VALUE, heapBytes, _ -> 0, /* isBehind= */ false));
            for (int round = 0; round < 4; round++) {
                SortedMap<Long, List<Rows>> backlog = new TreeMap<>();
                for (int count = 1 + random.nextInt(7); count > 0; count--) {
                    if (random.nextInt(5) == 0) {
                        links.add(List.of());
                    }
                    long window = links.size();
                    links.add(new ArrayList<>());
                    backlog.put(window, randomInput(random, ids, window, links.getLast()));
                    twin.runInPasses(window, List.of(backlog.get(window)), BacklogTest::isOrdered);
                }
                shared.runBacklog(backlog, BacklogTest::isOrdered);
            }

            Oracle oracle = new Oracle();
            List<Map<AccountId, Component>> expected = new ArrayList<>();
            links.forEach(window -> {
                oracle.addAll(window);
                expected.add(oracle.components());
            });
            Kruskal kruskal = new Kruskal(links, window -> window < 0 ? Map.of() : expected.get(window));
            for (int window = 0; window < links.size(); window++) {
                List<AccountId> sample =
                        random.ints(8, 0, ids.size()).mapToObj(ids::get).toList();
                assertRight(Contraction.reader(shared.open(window)), window, expected.get(window), kruskal, sample);
                assertThat(reads(shared.open(window), ids, sample)).isEqualTo(reads(twin.open(window), ids, sample));
            }
        }
    }

    /** Accounts that have gone come back in later windows, and those take in retractions of their own. */
    @ParameterizedTest
    @MethodSource("seeds")
    void retractionsTakeEffectExactlyInAClusterThatIsBehind(int seed) {
        Random random = new Random(Keys.mix(seed));
        Contraction job = Contraction.withRemainder(seed % 2 == 0 ? 200 : 100_000)
                .with(new Effort(Effort.LEAST_SMALL_RING, seed % 3 == 0 ? 400 : 100_000, 200));
        List<AccountId> ids = IntStream.range(0, 20 + random.nextInt(100))
                .mapToObj(number -> AccountId.parse((number % 3 == 0 ? "card:" : "") + number))
                .toList();
        try (RetractingRun run = new RetractingRun(job, Harness.REPEATABLE.withPartitions(1 + seed % 5))) {
            run.runner.setSpare(new PassHeadroom(
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    Long.MAX_VALUE,
                    _ -> seed % 4 == 0 ? 0 : 1_000,
                    /* isBehind= */ true));
            List<WindowRun> runs = new ArrayList<>();
            while (run.window() < 20) {
                for (int count = 2 + random.nextInt(3); count > 0; count--) {
                    SplitTest.addRandomInput(run, ids, random);
                    run.fallBehind();
                }
                runs.addAll(run.catchUp());
            }
            run.runner.setSpare(PassHeadroom.UNLIMITED);
            while (run.hasPending()) {
                assertThat(run.window()).isLessThan(200);
                run.close(40);
            }

            assertThat(runs).anyMatch(each -> each.supersteps() == 0);
            IntStream.range(0, run.window()).forEach(window -> SplitChecks.assertExact(run, window, random));
        }
    }

    @Test
    void twoHundredWindowsTakeTheSuperstepsOfOne() {
        SortedMap<Long, List<Rows>> backlog = new TreeMap<>();
        for (long window = 0; window < 200; window++) {
            Rows links = new Rows(LinkRows.WIDTH);
            LinkRows.add(links, window, window + 1, window * WINDOW_MILLIS);
            backlog.put(window, List.of(links));
        }
        try (LocalRunner runner = runner(new Contraction(), 16)) {
            List<WindowRun> runs = runner.runBacklog(backlog, BacklogTest::isOrdered);

            assertThat(runs.stream().mapToInt(WindowRun::supersteps).sum()).isEqualTo(4);
            assertThat(IntStream.range(0, 200))
                    .allMatch(window -> Contraction.reader(runner.open(window)).accounts() == window + 2);
        }
    }

    /** The solver has room for 1,000 edges. */
    @ParameterizedTest
    @ValueSource(ints = {300, 600, 1_500})
    void windowsThatTheSolverHasNoRoomForAreNotLookedUpAgainAndAgain(int linksPerWindow) {
        SortedMap<Long, List<Rows>> backlog = new TreeMap<>();
        for (long window = 0; window < 20; window++) {
            List<Rows> batches =
                    Stream.generate(() -> new Rows(LinkRows.WIDTH)).limit(16).toList();
            for (int link = 0; link < linksPerWindow; link++) {
                long src = 2 * (window * linksPerWindow + link);
                LinkRows.add(batches.get(link % 16), src, src + 1, window * WINDOW_MILLIS);
            }
            backlog.put(window, batches);
        }
        try (LocalRunner runner = runner(Contraction.withRemainder(4_000), 16)) {
            runner.setSpare(
                    new PassHeadroom(Long.MAX_VALUE, Long.MAX_VALUE, 1_000_000 / 16, _ -> 0, /* isBehind= */ true));
            long alone = runner.run(0, backlog.pollFirstEntry().getValue()).messages();

            List<WindowRun> runs = runner.runBacklog(backlog, _ -> false);

            assertThat(runs.stream().mapToLong(WindowRun::messages).sum()).isLessThan(runs.size() * alone * 5 / 4);
        }
    }

    private static void assertRight(
            RingReader reader,
            int window,
            Map<AccountId, Component> expected,
            Kruskal kruskal,
            List<AccountId> sample) {
        Map<AccountId, Component> exported = new HashMap<>();
        Harness.collect(reader.labels(0, 1), exported);
        assertThat(exported).isEqualTo(expected);
        sample.stream().filter(expected::containsKey).forEach(account -> {
            AccountId label = expected.get(account).label();
            assertThat(reader.path(account, label).links()).isEqualTo(kruskal.path(account, label));
            assertThat(reader.history(account, 40)).contains(kruskal.history(window, account, 40));
        });
    }

    private static List<Object> reads(PublishedWindow window, List<AccountId> ids, List<AccountId> sample) {
        RingReader reader = Contraction.reader(window);
        TaggedLabels found = reader.lookupWithTags(AccountIds.of(ids.toArray(AccountId[]::new)));
        Map<AccountId, Component> merges = new HashMap<>();
        Harness.collect(reader.merges(), merges);
        List<Object> reads = new ArrayList<>(
                List.of(reader.accounts(), reader.components(), reader.links(1_000), found.tags(), merges));
        for (RingReader.Order order : RingReader.Order.values()) {
            reads.add(Set.copyOf(reader.top(order, RingReader.MAX_RINGS, Long.MAX_VALUE)));
        }
        for (AccountId account : sample) {
            reads.add(reader.members(account, 1_000, null)
                    .map(page -> Set.copyOf(IntStream.range(0, page.members().size())
                            .mapToObj(page.members()::get)
                            .toList())));
            reads.add(Contraction.linkReader(window)
                    .links(account, null, 1_000, null)
                    .map(page -> Set.copyOf(page.links())));
        }
        return reads;
    }

    /** The first batch has links, which it also adds to a list. Some windows have a hub, and some accounts link only to themselves. */
    private static List<Rows> randomInput(Random random, List<AccountId> ids, long window, List<Link> links) {
        Supplier<AccountId> any = () -> ids.get(random.nextInt(ids.size()));
        boolean hasHub = random.nextInt(4) == 0;
        List<Rows> batches = new ArrayList<>();
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            if (!batches.isEmpty() && random.nextInt(3) == 0) {
                AccountId[] changed =
                        Stream.generate(any).limit(1 + random.nextInt(12)).toArray(AccountId[]::new);
                batches.add(TagRows.of(
                        random.nextBoolean() ? "card" : "fraud", random.nextInt(3) > 0, AccountIds.of(changed)));
                continue;
            }
            batches.add(new Rows(LinkRows.WIDTH));
            for (int row = random.nextInt(14); row >= 0; row--) {
                AccountId src = hasHub ? ids.getFirst() : any.get();
                links.add(new Link(
                        src,
                        random.nextInt(8) == 0 ? src : any.get(),
                        window * WINDOW_MILLIS + random.nextInt(50),
                        random.nextBoolean() ? "" : "device"));
                Link.FORMAT.write(links.getLast(), batches.getLast());
            }
        }
        return batches;
    }

    private static boolean isOrdered(Rows batch) {
        return RowType.linksOf(batch).isEmpty();
    }

    private static LocalRunner runner(Contraction job, int partitions) {
        return new LocalRunner(
                JobPlan.of(job, Map.of(TagPrefixes.PARAMETER, "card=card:")),
                Harness.REPEATABLE.withPartitions(partitions));
    }
}
