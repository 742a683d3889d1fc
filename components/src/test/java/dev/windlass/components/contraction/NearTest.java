package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.Aggregate;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.near.Follow;
import dev.windlass.components.contraction.near.NearSearch;
import dev.windlass.components.contraction.near.NearSearch.Bounds;
import dev.windlass.components.contraction.near.NearSearch.Start;
import dev.windlass.components.contraction.near.NeighbourQuery;
import dev.windlass.components.contraction.near.PieceSearch;
import dev.windlass.components.contraction.near.RetractionPreview;
import dev.windlass.components.contraction.near.RetractionPreview.Pair;
import dev.windlass.components.contraction.near.RetractionPreview.Piece;
import dev.windlass.components.contraction.near.ShortestPath;
import dev.windlass.components.contraction.near.ShortestPath.Reach;
import dev.windlass.components.contraction.near.Surroundings;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.LinkReader;
import dev.windlass.components.testing.BindingOracle;
import dev.windlass.components.testing.BindingOracle.Distinct;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Oracle;
import dev.windlass.engine.read.PartitionRows;
import dev.windlass.engine.read.RoutedWindow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the search over the link store with a plain one over the links that are left. */
class NearTest {
    private static final List<String> KINDS = List.of("", "card", "device");
    private static final int WINDOWS = 6;
    private static final int ACCOUNTS = 400;
    private static final AccountId UNSEEN = AccountId.parse("never linked");

    /** With so little spare memory, answers are cut short and fewer searches run together, all the time. */
    private static final long TINY_SPARE_BYTES = 40_000;

    /** Each account's neighbours by some kinds, and the first sighting of each kind of link to them. */
    private record Graph(Map<AccountId, Map<AccountId, Map<String, Long>>> links, int maxDegree) {
        static Graph of(Collection<Link> sightings, Follow follow) {
            Graph graph = new Graph(new HashMap<>(), follow.maxDegree());
            for (Link link : sightings) {
                if (!link.src().equals(link.dst())
                        && (follow.kinds().isEmpty() || follow.kinds().contains(link.kind()))) {
                    graph.add(link.src(), link.dst(), link);
                    graph.add(link.dst(), link.src(), link);
                }
            }
            return graph;
        }

        private void add(AccountId from, AccountId to, Link link) {
            links.computeIfAbsent(from, _ -> new HashMap<>())
                    .computeIfAbsent(to, _ -> new HashMap<>())
                    .merge(link.kind(), link.time(), Math::min);
        }

        Map<AccountId, Map<String, Long>> neighbours(AccountId account) {
            return links.getOrDefault(account, Map.of());
        }

        boolean isBusy(AccountId account) {
            return neighbours(account).size() > maxDegree;
        }

        boolean has(Link link) {
            return Objects.equals(
                    neighbours(link.src()).getOrDefault(link.dst(), Map.of()).get(link.kind()), link.time());
        }

        Map<AccountId, Integer> distances(AccountId start, int hops, boolean leavesBusyStart) {
            Map<AccountId, Integer> distances = new HashMap<>(Map.of(start, 0));
            for (Deque<AccountId> open = new ArrayDeque<>(List.of(start)); !open.isEmpty(); ) {
                AccountId account = open.remove();
                int distance = Objects.requireNonNull(distances.get(account));
                if (distance < hops && (!isBusy(account) || (distance == 0 && leavesBusyStart))) {
                    neighbours(account).keySet().stream()
                            .filter(next -> distances.putIfAbsent(next, distance + 1) == null)
                            .forEach(open::add);
                }
            }
            return distances;
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("near.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowIsSearchedAsItWas(int seed) {
        Random random = new Random(seed);
        try (RetractingRun run =
                new RetractingRun(new Contraction(), Harness.REPEATABLE.withPartitions(1 + seed % 5))) {
            fill(run, random);
            for (int trial = 0; trial < 25; trial++) {
                Follow follow = new Follow(
                        KINDS.stream().filter(_ -> random.nextInt(3) == 0).toList(),
                        oneOf(random, 0, 2, 3, 5, 10, 60, 1_000));
                Bounds bounds = new Bounds(follow, oneOf(random, 0, 1, 2, 4, 100), oneOf(random, 1, 4, 30, 1_000));
                List<Start> starts = IntStream.range(0, 12)
                        .mapToObj(i -> new Start(i == 0 ? UNSEEN : anyAccount(random), random.nextInt(WINDOWS)))
                        .toList();
                List<Surroundings> counted = NearSearch.count(open(run, WINDOWS - 1, random), starts, bounds);
                for (int i = 0; i < starts.size(); i++) {
                    Start start = starts.get(i);
                    int window = (int) start.window();
                    Surroundings listed = NearSearch.list(open(run, window, random), start.account(), bounds);
                    assertExact(listed, start.account(), bounds, run.truth(window));
                    assertThat(NearSearch.list(open(run, window, random), start.account(), bounds)
                                    .accounts())
                            .isEqualTo(listed.accounts());
                    assertThat(summaryOf(counted.get(i))).isEqualTo(summaryOf(listed));
                    assertShortest(
                            open(run, window, random), start.account(), anyAccount(random), follow, run.truth(window));
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPathOfLinksThatBindConnectsJustTheAccountsOfARing(int seed) {
        Random random = new Random(seed);
        var rules = new BindingOracle(List.of("", "card"), Map.of("*", 3, "id:", 8), RetractingRun.WINDOW_MILLIS);
        try (RetractingRun run = new RetractingRun(new Contraction(), rules, Harness.REPEATABLE.withPartitions(4))) {
            fill(run, random);
            for (int trial = 0; trial < 200; trial++) {
                int window = random.nextInt(WINDOWS);
                assertShortest(
                        open(run, window, random),
                        anyAccount(random),
                        anyAccount(random),
                        Follow.BINDING,
                        run.truth(window));
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSearchSaysWhichOfItsLinksDoNotBind(int seed) {
        Random random = new Random(seed);
        var rules = new BindingOracle(List.of("", "card"), Map.of("*", 3, "id:", 8), RetractingRun.WINDOW_MILLIS);
        try (RetractingRun run = new RetractingRun(new Contraction(), rules, Harness.REPEATABLE.withPartitions(4))) {
            fill(run, random);
            Follow all = new Follow(List.of(), 1_000);
            Set<Boolean> verdicts = new HashSet<>();
            for (int trial = 0; trial < 30; trial++) {
                int window = random.nextInt(WINDOWS);
                Graph binding = Graph.of(run.truth(window).links(), all);
                AccountId start = anyAccount(random);
                for (var each : NearSearch.list(open(run, window, random), start, new Bounds(all, 3, 200))
                        .accounts()) {
                    assertThat(each.viaBinds()).isEqualTo(each.via() == null || binding.has(each.via()));
                    verdicts.add(each.viaBinds());
                }
                var path =
                        ShortestPath.between(open(run, window, random), start, anyAccount(random), all, Reach.DEFAULT);
                assertThat(path.unbound())
                        .isEqualTo(Objects.requireNonNull(path.links()).stream()
                                .filter(link -> !binding.has(link))
                                .collect(Collectors.toSet()));
            }
            assertThat(verdicts).hasSize(2);
        }
    }

    /** Hub 0 has a few cards among its links, and hub 1 many. Both lie between 2 and 3. */
    @Test
    void linksOfOtherKindsCountTheSameHoweverTheAnswersAreCut() {
        Random random = new Random(1);
        try (RetractingRun run = new RetractingRun(new Contraction(), Harness.REPEATABLE.withPartitions(3))) {
            for (int window = 0; window < 2; window++) {
                long time = window * RetractingRun.WINDOW_MILLIS;
                for (int other = 10 + 3_000 * window; other < 3_010 + 3_000 * window; other++) {
                    run.link(List.of(
                            new Link(account(0), account(other), time, other % 1_000 == 0 ? "card" : "shop"),
                            new Link(account(1), account(other), time, other % 300 == 0 ? "card" : "shop")));
                }
                for (int hub = 0; hub < 2; hub++) {
                    run.link(List.of(new Link(account(hub), account(2 + window), time, "card")));
                }
                run.close(1);
            }
            Follow cards = new Follow(List.of("card"), 10);
            Bounds bounds = new Bounds(cards, 3, 100);
            Set<Boolean> gaveUp = new HashSet<>();
            for (int most = 0; most < 20_000; most += 700) {
                Reach reach = new Reach(100_000, most, 1_000);
                var path = ShortestPath.between(run.runner.open(1), account(2), account(3), cards, reach);
                assertThat(ShortestPath.between(open(run, 1, random), account(2), account(3), cards, reach))
                        .isEqualTo(path);
                assertThat(path.connected()).isNotEqualTo(false);
                gaveUp.add(path.connected() == null);
                assertExact(
                        NearSearch.list(open(run, 1, random), account(2), bounds), account(2), bounds, run.truth(1));
            }
            assertThat(gaveUp).hasSize(2);
            assertShortest(open(run, 1, random), account(2), account(3), cards, run.truth(1));
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPreviewListsWhatWouldBeLeft(int seed) {
        Random random = new Random(seed);
        var rules = seed % 2 == 0
                ? new BindingOracle(List.of(), Map.of(), RetractingRun.WINDOW_MILLIS)
                : new BindingOracle(List.of("", "card"), Map.of("*", 3, "id:", 8), RetractingRun.WINDOW_MILLIS);
        try (RetractingRun run = new RetractingRun(new Contraction(), rules, Harness.REPEATABLE.withPartitions(3))) {
            fill(run, random);
            for (int trial = 0; trial < 60; trial++) {
                int window = random.nextInt(WINDOWS);
                List<AccountId> accounts = Stream.generate(() -> anyAccount(random))
                        .limit(oneOf(random, 0, 0, 1, 3))
                        .toList();
                List<Pair> pairs = Stream.generate(() -> run.links.get(random.nextInt(run.links.size())))
                        .limit(oneOf(random, 0, 1, 2, 40))
                        .map(link -> new Pair(
                                link.dst(), link.src(), random.nextBoolean() ? null : KINDS.get(random.nextInt(2))))
                        .toList();
                assertPreview(
                        run,
                        window,
                        accounts,
                        pairs,
                        random.nextBoolean()
                                ? PieceSearch.Bounds.DEFAULT
                                : new PieceSearch.Bounds(oneOf(random, 5, 40), 4));
            }
        }
    }

    @Test
    void aPreviewLeavesOutAnAccountThatWasRetractedOnceAndWouldLoseItsLastLink() {
        try (RetractingRun run = new RetractingRun(new Contraction(), Harness.REPEATABLE.withPartitions(3))) {
            run.link(1, 2);
            run.link(5, 6);
            run.retractAccount(AccountId.of(1));
            run.retractAccount(AccountId.of(5));
            do {
                run.close(1);
            } while (run.hasPending());
            run.link(1, 3);
            run.link(5, 3);
            run.link(5, 5);
            run.close(1);
            PublishedWindow window = run.runner.open(run.window() - 1L);

            assertThat(RetractionPreview.of(
                            window,
                            Contraction.reader(window),
                            List.of(AccountId.of(3)),
                            List.of(),
                            PieceSearch.Bounds.DEFAULT))
                    .isEqualTo(new RetractionPreview.Outcome(2, List.of(new Piece(AccountId.of(5), 1)), 0));
        }
    }

    @Test
    void aPreviewOfAHubOfAGiantCountsWhatItCannotList() {
        try (Harness harness = new Harness(new Contraction(), Contraction::reader, 4, /* restore= */ false)) {
            harness.run(IntStream.rangeClosed(1, 110_000)
                    .mapToObj(leaf -> new Link(AccountId.of(0), AccountId.of(leaf), 0, ""))
                    .toList());
            PublishedWindow window = harness.open(0);
            Function<Integer, RetractionPreview.Outcome> without = account -> RetractionPreview.of(
                    window, harness.reader(0), List.of(AccountId.of(account)), List.of(), PieceSearch.Bounds.DEFAULT);

            assertThat(without.apply(7))
                    .isEqualTo(new RetractionPreview.Outcome(1, List.of(new Piece(AccountId.of(0), 110_000)), 0));
            RetractionPreview.Outcome withoutHub = without.apply(0);
            assertThat(withoutHub.links()).isNull();
            assertThat(withoutHub.pieces()).hasSize(100_000).allMatch(piece -> piece.size() == 1);
            assertThat(withoutHub.rest()).isEqualTo(10_000);
        }
    }

    private static void assertPreview(
            RetractingRun run, int window, List<AccountId> accounts, List<Pair> pairs, PieceSearch.Bounds bounds) {
        RetractingRun.Truth truth = run.truth(window);
        Predicate<Link> matches = link -> accounts.contains(link.src())
                || accounts.contains(link.dst())
                || pairs.stream()
                        .anyMatch(pair -> Distinct.of(
                                        pair.src(), pair.dst(), Objects.requireNonNullElse(pair.kind(), link.kind()))
                                .equals(Distinct.of(link.src(), link.dst(), link.kind())));
        // Read the links from the store, since the oracle has only those that bind.
        LinkReader stored = Contraction.linkReader(run.runner.open(window));
        Set<Distinct> matched = Stream.concat(accounts.stream(), pairs.stream().map(Pair::src))
                .flatMap(id -> stored.links(id, null, LinkReader.MAX_LINKS, null).stream()
                        .flatMap(page -> page.links().stream())
                        .map(link -> new Link(id, link.neighbour(), 0, link.kind())))
                .filter(matches)
                .map(link -> Distinct.of(link.src(), link.dst(), link.kind()))
                .collect(Collectors.toSet());
        Set<Oracle.Component> touched = matched.stream()
                .flatMap(link -> Stream.of(link.low(), link.high()))
                .map(truth.rings()::get)
                .collect(Collectors.toSet());
        List<AccountId> left = truth.rings().keySet().stream()
                .filter(id -> touched.contains(truth.rings().get(id)) && !accounts.contains(id))
                .toList();
        Oracle after = new Oracle();
        after.addAll(truth.links().stream().filter(matches.negate()).toList());
        after.addAll(left.stream().map(id -> new Link(id, id, 0, "")).toList());
        Predicate<AccountId> vanishes = id -> run.wasRetractedBy(window, id)
                && stored.links(id, null, LinkReader.MAX_LINKS, null).orElseThrow().links().stream()
                        .allMatch(link -> matches.test(new Link(id, link.neighbour(), 0, link.kind())));
        List<Piece> pieces = left.stream()
                .filter(vanishes.negate())
                .map(after.components()::get)
                .distinct()
                .map(ring -> new Piece(ring.label(), ring.size()))
                .toList();

        PublishedWindow opened = run.runner.open(window);
        RetractionPreview.Outcome outcome =
                RetractionPreview.of(opened, Contraction.reader(opened), accounts, pairs, bounds);

        assertThat(outcome.links()).isEqualTo(matched.size());
        assertThat(pieces).containsAll(outcome.pieces());
        assertThat(outcome.pieces())
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(Comparator.comparingLong(piece -> -piece.size()));
        assertThat(outcome.rest()
                        + outcome.pieces().stream().mapToLong(Piece::size).sum())
                .isBetween(pieces.stream().mapToLong(Piece::size).sum(), (long) left.size());
        if (left.size() <= bounds.wholeAccounts()) {
            assertThat(outcome.rest()).isZero();
            assertThat(outcome.pieces()).hasSameSizeAs(pieces);
        } else if (2 * matched.size() * (bounds.smallPiece() + 1) <= 2 * bounds.wholeAccounts()) {
            assertThat(outcome.pieces())
                    .containsAll(pieces.stream()
                            .filter(piece -> piece.size() <= bounds.smallPiece())
                            .toList());
        }
    }

    @Test
    void aHubMayBeAnEndOfAPathHoweverManyLinksItHas() {
        try (RetractingRun run = new RetractingRun(new Contraction(), Harness.REPEATABLE.withPartitions(4))) {
            LongStream.range(10, 3_010).forEach(other -> run.link(0, other));
            LongStream.range(5_000, 8_000).forEach(other -> run.link(1, other));
            run.link(10, 2);
            run.link(2, 5_000);
            run.link(3, 4);
            run.close(1);
            PublishedWindow window = run.runner.open(0);
            Follow follow = new Follow(List.of(), 10);
            Reach small = new Reach(2_000, 1_000_000, 1_000);

            assertThat(path(window, 0, 5_000, follow, small).links()).hasSize(3);
            assertThat(path(window, 5_000, 0, follow, small).links()).hasSize(3);
            assertThat(path(window, 0, 3, follow, small).connected()).isFalse();
            assertThat(path(window, 0, 1, follow, small))
                    .isEqualTo(new ShortestPath.Path(null, null, List.of(), Set.of()));
            assertThat(path(window, 0, 1, follow, Reach.DEFAULT).links()).hasSize(4);
            assertThat(path(window, 0, 1, follow, new Reach(100_000, 1_000_000, 3))
                            .connected())
                    .isNull();
            assertThat(path(window, 0, 1, follow, new Reach(100_000, 2_000, 1_000))
                            .connected())
                    .isNull();
        }
    }

    @Test
    void aSearchThatHasReadAMillionLinksStopsAtAWholeDistance() {
        int clique = 1_420;
        try (Harness harness = new Harness(new Contraction(), Contraction::reader, 4, /* restore= */ false)) {
            List<Link> links = new ArrayList<>();
            for (int one = 0; one < clique; one++) {
                for (int other = 0; other < one; other++) {
                    links.add(new Link(AccountId.of(one), AccountId.of(other), 0, ""));
                }
            }
            links.add(new Link(AccountId.of(1), AccountId.of(-1), 0, ""));
            IntStream.range(0, clique)
                    .forEach(one -> links.add(new Link(AccountId.of(-2), AccountId.of(one), 0, "card")));
            harness.run(links);

            Surroundings near = NearSearch.list(
                    harness.open(0), AccountId.of(0), new Bounds(new Follow(List.of(""), clique - 1), 3, 10_000));

            assertThat(near.complete()).isFalse();
            assertThat(near.accounts()).hasSize(clique).noneMatch(Surroundings.Account::busy);

            Surroundings byCards = NearSearch.list(
                    harness.open(0), AccountId.of(-2), new Bounds(new Follow(List.of("card"), clique), 3, 10_000));

            assertThat(byCards.complete())
                    .as("links that are passed over count too")
                    .isFalse();
            assertThat(byCards.accounts()).hasSize(1 + clique).noneMatch(Surroundings.Account::busy);
        }
    }

    @Test
    void manyLargeSearchesKeepToTheSpareHeap() {
        long spareBytes = 4 << 20;
        Random random = new Random(1);
        try (RetractingRun run = new RetractingRun(new Contraction(), Harness.REPEATABLE.withPartitions(4))) {
            IntStream.range(0, 12_000).forEach(_ -> run.link(random.nextInt(3_000), random.nextInt(3_000)));
            run.close(1);
            CountingWindow window = new CountingWindow(run.runner.open(0), spareBytes);
            List<Start> starts = run.links.stream()
                    .limit(500)
                    .map(link -> new Start(link.src(), 0))
                    .toList();

            List<Surroundings> found =
                    NearSearch.count(window, starts, new Bounds(new Follow(List.of(), 1_000), 10, 2_000));

            assertThat(found).hasSize(500).allMatch(near -> near.reached() == 2_000 && !near.complete());
            assertThat(window.mostBytes()).isBetween(spareBytes / 8, spareBytes);
        }
    }

    private static ShortestPath.Path path(PublishedWindow window, long from, long to, Follow follow, Reach reach) {
        return ShortestPath.between(window, AccountId.of(from), AccountId.of(to), follow, reach);
    }

    /** Sends links with repeats, hubs and several kinds for a pair, and tags and retractions among them. */
    private static void fill(RetractingRun run, Random random) {
        for (int window = 0; window < WINDOWS; window++) {
            for (int link = 0; link < 150; link++) {
                long time = window * RetractingRun.WINDOW_MILLIS + random.nextInt(50);
                String kind = KINDS.get(random.nextInt(KINDS.size()));
                if (random.nextInt(5) == 0 && !run.links.isEmpty()) {
                    Link earlier = run.links.get(random.nextInt(run.links.size()));
                    run.link(List.of(new Link(earlier.dst(), earlier.src(), time, kind)));
                } else {
                    run.link(List.of(new Link(anyAccount(random), account(random.nextInt(ACCOUNTS)), time, kind)));
                }
            }
            for (int change = 0; change < 20; change++) {
                run.tag(anyAccount(random), random.nextInt(4) > 0);
            }
            if (window % 2 == 1) {
                Link link = run.links.get(random.nextInt(run.links.size()));
                run.retractPair(link.src(), link.dst(), random.nextBoolean() ? null : link.kind());
                run.retractAccount(anyAccount(random));
            }
            run.close(1 + random.nextInt(2));
        }
    }

    private static AccountId anyAccount(Random random) {
        return account(random.nextInt(random.nextInt(3) == 0 ? 3 : ACCOUNTS));
    }

    private static AccountId account(int number) {
        return number % 2 == 0 ? AccountId.of(number) : AccountId.parse("id:" + number);
    }

    private static int oneOf(Random random, int... values) {
        return values[random.nextInt(values.length)];
    }

    private static PublishedWindow open(RetractingRun run, int window, Random random) {
        PublishedWindow real = run.runner.open(window);
        return new CountingWindow(
                random.nextBoolean() ? inCompany(real) : real, random.nextBoolean() ? TINY_SPARE_BYTES : 64 << 20);
    }

    /**
     * Wraps a window so that each request is sent together with the previous one and with a copy of itself, as if other searches
     * were under way.
     */
    private static PublishedWindow inCompany(PublishedWindow real) {
        List<Rows> requests = new ArrayList<>();
        return new RoutedWindow(real.window(), real.partitions()) {
            @Override
            protected List<Rows> answer(Query query, List<PartitionRows> shares) {
                Rows own = new Rows(shares.getFirst().rows().width());
                shares.forEach(
                        share -> own.addRange(share.rows(), 0, share.rows().size()));
                requests.add(own);
                Rows earlier = requests.get(Math.max(0, requests.size() - 2));
                // Put this search's request first. Of several questions about one account the first is answered first,
                // so it is sure to advance.
                return NeighbourQuery.askTogether(List.of(own, earlier, own), joined -> real.ask(query, joined))
                        .getFirst();
            }

            @Override
            public long total(Aggregate total) {
                return real.total(total);
            }
        };
    }

    private static List<Object> summaryOf(Surroundings near) {
        return List.of(near.reached(), near.complete(), taggedByDistance(near));
    }

    private static List<Integer> taggedByDistance(Surroundings near) {
        return Arrays.stream(Arrays.copyOf(near.tags().getOrDefault(RetractingRun.TAG, new int[0]), 101))
                .boxed()
                .toList();
    }

    private static void assertExact(Surroundings near, AccountId start, Bounds bounds, RetractingRun.Truth truth) {
        Graph graph = Graph.of(truth.links(), bounds.follow());
        Map<AccountId, Integer> distances =
                truth.rings().containsKey(start) ? graph.distances(start, bounds.hops(), false) : Map.of();
        assertThat(near.complete()).isEqualTo(distances.size() <= bounds.limit());
        assertThat(near.reached()).isEqualTo(Math.min(distances.size(), bounds.limit()));
        assertThat(near.accounts().stream().map(Surroundings.Account::hops))
                .as("every distance but the last is whole")
                .isEqualTo(distances.values().stream()
                        .sorted()
                        .limit(bounds.limit())
                        .toList());
        assertThat(near.accounts().stream().map(Surroundings.Account::id)).doesNotHaveDuplicates();
        int[] tagged = new int[101];
        for (Surroundings.Account account : near.accounts()) {
            assertThat(account.hops()).isEqualTo(distances.get(account.id()));
            boolean isTagged = truth.tagged().contains(account.id());
            tagged[account.hops()] += isTagged ? 1 : 0;
            assertThat(account.tags()).isEqualTo(isTagged ? List.of(RetractingRun.TAG) : List.of());
            if (near.complete()
                    || account.busy()
                    || account.hops() < near.accounts().getLast().hops()) {
                assertThat(account.busy()).isEqualTo(account.hops() < bounds.hops() && graph.isBusy(account.id()));
            }
            Link via = account.via();
            assertThat(via == null).isEqualTo(account.hops() == 0);
            if (via != null) {
                assertThat(via.dst()).isEqualTo(account.id());
                assertThat(distances.get(via.src())).isEqualTo(account.hops() - 1);
                assertThat(graph.has(via) && !graph.isBusy(via.src())).isTrue();
            }
        }
        assertThat(taggedByDistance(near))
                .isEqualTo(Arrays.stream(tagged).boxed().toList());
        assertThat(near.tags()).hasSize(Arrays.stream(tagged).sum() == 0 ? 0 : 1);
    }

    private static void assertShortest(
            PublishedWindow window, AccountId from, AccountId to, Follow follow, RetractingRun.Truth truth) {
        ShortestPath.Path path = ShortestPath.between(window, from, to, follow, Reach.DEFAULT);
        assertThat(path.unseen())
                .isEqualTo(List.of(from, to).stream()
                        .filter(end -> !truth.rings().containsKey(end))
                        .distinct()
                        .toList());
        Graph graph = Graph.of(truth.links(), follow);
        Integer distance = path.unseen().isEmpty()
                ? graph.distances(from, Integer.MAX_VALUE, true).get(to)
                : null;
        assertThat(path.connected()).isEqualTo(distance != null);
        List<Link> links = Objects.requireNonNull(path.links());
        assertThat(links).hasSize(distance == null ? 0 : distance).allMatch(graph::has);
        AccountId at = from;
        for (Link link : links) {
            assertThat(link.src()).isEqualTo(at);
            at = link.dst();
            assertThat(at.equals(to) || !graph.isBusy(at)).isTrue();
        }
        assertThat(at).isEqualTo(distance == null ? from : to);
    }
}
