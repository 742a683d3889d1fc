package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.query.ForestReader;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.Labels;
import dev.windlass.components.read.RingReader;
import dev.windlass.components.testing.Harness;
import dev.windlass.components.testing.Oracle.Component;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares every read of one window with what is left in it. */
record SplitChecks(RingReader reader, RetractingRun.Truth before, RetractingRun.Truth now) {
    static void assertExact(RetractingRun run, int window, Random random) {
        SplitChecks checks = new SplitChecks(
                new ForestReader(
                        new CountingWindow(run.runner.open(window), window % 2 == 0 ? 1_000 : 1 << 30),
                        random.nextBoolean() ? 5 : 1_000),
                run.truth(window - 1),
                run.truth(window));
        try {
            checks.assertLabels(run.links.stream()
                    .flatMap(link -> Stream.of(link.src(), link.dst()))
                    .distinct()
                    .toList());
            checks.assertChanges();
            checks.assertRankings();
            for (List<AccountId> members : checks.membersByLabel().values()) {
                AccountId any = members.get(random.nextInt(members.size()));
                checks.assertMembers(any, members, random);
                checks.assertPathsAndHistory(any, members, random);
                checks.assertFormedWindow(members, run, window);
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("In window " + window + ": " + e, e);
        }
    }

    /** Checks only a window's labels and sizes, which is much quicker than all checks. */
    static void assertLabels(RetractingRun run, int window) {
        new SplitChecks(Contraction.reader(run.runner.open(window)), run.truth(window - 1), run.truth(window))
                .assertLabels(List.of());
    }

    private Map<AccountId, List<AccountId>> membersByLabel() {
        return now.rings().keySet().stream()
                .collect(Collectors.groupingBy(
                        account -> now.rings().get(account).label()));
    }

    private void assertLabels(List<AccountId> all) {
        Map<AccountId, Component> exported = new HashMap<>();
        Harness.collect(reader.labels(0, 1), exported);
        assertSame(exported, now.rings(), "the export");
        assertThat(reader.accounts()).isEqualTo(now.rings().size());
        assertThat(reader.components()).isEqualTo(membersByLabel().size());
        AccountIds asked = AccountIds.of(all.toArray(AccountId[]::new));
        for (Labels found :
                List.of(reader.lookup(asked), reader.lookupAsync(asked).join().labels())) {
            for (int index = 0; index < all.size(); index++) {
                long size = found.sizes()[index];
                assertThat(size == 0 ? null : new Component(found.labels().get(index), size))
                        .isEqualTo(now.rings().get(all.get(index)));
            }
        }
    }

    private void assertChanges() {
        Map<AccountId, Component> merges = new HashMap<>();
        Map<AccountId, Component> splits = new HashMap<>();
        Harness.collect(reader.merges(), merges);
        Harness.collect(reader.splits(), splits);
        Map<AccountId, AccountId> labels = new HashMap<>();
        merges.forEach((old, ring) -> {
            assertThat(ring).isEqualTo(now.rings().get(ring.label()));
            assertThat(before.rings().getOrDefault(old, new Component(old, 1)).label())
                    .isEqualTo(old);
            labels.put(old, ring.label());
        });
        before.rings()
                .forEach((account, ring) -> labels.put(
                        account, merges.getOrDefault(ring.label(), ring).label()));
        splits.forEach((account, ring) -> {
            AccountId byMerges = ring.size() == 0 ? labels.remove(account) : labels.put(account, ring.label());
            assertThat(byMerges).as("what a split replaces").isNotNull();
            if (ring.size() > 0) {
                assertThat(byMerges).isNotEqualTo(ring.label());
                assertThat(shareOf(account, byMerges))
                        .as("the heir's share")
                        .isGreaterThanOrEqualTo(shareOf(account, ring.label()));
            }
        });
        assertSame(
                labels,
                now.rings().entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, each -> each.getValue().label())),
                "the changes");
    }

    /** Returns how many accounts of one's old ring have a label now. */
    private long shareOf(AccountId account, AccountId label) {
        return now.rings().entrySet().stream()
                .filter(each -> each.getValue().label().equals(label)
                        && before.rings().get(account).equals(before.rings().get(each.getKey())))
                .count();
    }

    private void assertRankings() {
        List<RingReader.Ring> rings = reader.top(RingReader.Order.SIZE, RingReader.MAX_RINGS, Long.MAX_VALUE);
        assertThat(rings.stream().map(ring -> new Component(ring.label(), ring.size())))
                .containsExactlyInAnyOrderElementsOf(Set.copyOf(now.rings().values()));
        Map<AccountId, List<AccountId>> members = membersByLabel();
        for (RingReader.Ring ring : rings) {
            assertThat(ring.tags().getOrDefault(RetractingRun.TAG, 0L))
                    .as("tags")
                    .isEqualTo(members.get(ring.label()).stream()
                            .filter(now.tagged()::contains)
                            .count());
            assertThat(ring.growth()).as("growth").isEqualTo(ring.size() - largestPartOf(members.get(ring.label())));
        }
        assertThat(reader.top(RingReader.Order.GROWTH, RingReader.MAX_RINGS, Long.MAX_VALUE))
                .containsExactlyInAnyOrderElementsOf(
                        rings.stream().filter(ring -> ring.growth() > 0).toList());
        assertThat(reader.top(RingReader.Order.GROWTH, 2, Long.MAX_VALUE).stream()
                        .map(RingReader.Ring::growth)
                        .toList())
                .isEqualTo(rings.stream()
                        .map(RingReader.Ring::growth)
                        .filter(growth -> growth > 0)
                        .sorted(Comparator.reverseOrder())
                        .limit(2)
                        .toList());
        assertThat(reader.topByTag(RetractingRun.TAG, RingReader.MAX_RINGS, Long.MAX_VALUE))
                .containsExactlyInAnyOrderElementsOf(
                        rings.stream().filter(ring -> !ring.tags().isEmpty()).toList());
    }

    private long largestPartOf(List<AccountId> members) {
        return members.stream()
                .map(before.rings()::get)
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    private void assertMembers(AccountId any, List<AccountId> members, Random random) {
        int limit = 1 + random.nextInt(members.size());
        assertThat(list(limit, cursor -> reader.members(any, limit, cursor)))
                .isEqualTo(members.stream().sorted().toList());
        assertThat(list(limit, cursor -> reader.membersWithTag(any, RetractingRun.TAG, limit, cursor)))
                .isEqualTo(
                        members.stream().filter(now.tagged()::contains).sorted().toList());
    }

    private void assertPathsAndHistory(AccountId any, List<AccountId> members, Random random) {
        for (int path = 0; path < Math.min(4, members.size() - 1); path++) {
            var _ = assertPath(any, members.get(random.nextInt(members.size())));
        }
        RingReader.History history = reader.history(any, random.nextBoolean() ? 3 : RingReader.MAX_MERGES)
                .orElseThrow();
        for (RingReader.Merge merge : history.merges()) {
            assertLeft(merge.link(), history.earliest());
            assertThat(Stream.of(merge.label(), merge.link().src()).map(now.rings()::get))
                    .containsOnly(now.rings().get(any));
        }
        assertThat(history.merges().stream().mapToLong(RingReader.Merge::size).sum())
                .as("sizes in the history")
                .isLessThan(members.size());
    }

    /**
     * Checks a ring's {@code formedWindow}. It must be a window in which one of the ring's members was new, and was linked only to
     * other new accounts.
     */
    private void assertFormedWindow(List<AccountId> members, RetractingRun run, int window) {
        Long formed = reader.history(members.getFirst(), 1).orElseThrow().formedWindow();
        if (formed == null) {
            return;
        }
        Set<AccountId> older = run.truth(formed.intValue() - 1).rings().keySet();
        Set<AccountId> metOlder = now.links().stream()
                .filter(link -> link.time() / RetractingRun.WINDOW_MILLIS == formed)
                .filter(link -> older.contains(link.src()) || older.contains(link.dst()))
                .flatMap(link -> Stream.of(link.src(), link.dst()))
                .collect(Collectors.toSet());
        assertThat(members.stream()
                        .filter(member -> !metOlder.contains(member))
                        .map(member -> firstWindowOfStay(member, run, window)))
                .as("the windows in which the members of %s were new", members)
                .contains(formed);
    }

    private static long firstWindowOfStay(AccountId account, RetractingRun run, int window) {
        int first = window;
        while (run.truth(first - 1).rings().containsKey(account)) {
            first--;
        }
        return first;
    }

    /** Checks that the path between two accounts is a chain of remaining links that passes no account twice, and returns it. */
    RingReader.Path assertPath(AccountId from, AccountId to) {
        RingReader.Path path = reader.path(from, to);
        AccountId at = from;
        Set<AccountId> passed = new HashSet<>(Set.of(from));
        for (Link link : Objects.requireNonNull(path.links())) {
            assertLeft(link, path.earliest());
            assertThat(at).isIn(link.src(), link.dst());
            at = at.equals(link.src()) ? link.dst() : link.src();
            assertThat(passed.add(at)).as("%s is passed once", at).isTrue();
        }
        assertThat(at).isEqualTo(to);
        return path;
    }

    private void assertLeft(Link link, boolean asSent) {
        assertThat(now.links().contains(link)
                        || (!asSent
                                && now.links().contains(new Link(link.dst(), link.src(), link.time(), link.kind()))))
                .as("%s is left", link)
                .isTrue();
    }

    private static <T> void assertSame(Map<AccountId, T> found, Map<AccountId, T> expected, String what) {
        assertThat(Stream.concat(found.keySet().stream(), expected.keySet().stream())
                        .distinct()
                        .filter(account -> !Objects.equals(found.get(account), expected.get(account)))
                        .map(account -> account + " has " + found.get(account) + ", not " + expected.get(account))
                        .limit(3))
                .as(what)
                .isEmpty();
    }

    private static List<AccountId> list(int limit, Function<@Nullable String, Optional<RingReader.Members>> pages) {
        List<AccountId> listed = new ArrayList<>();
        String cursor = null;
        do {
            RingReader.Members page = pages.apply(cursor).orElseThrow();
            assertThat(page.members().size()).isLessThanOrEqualTo(limit);
            IntStream.range(0, page.members().size())
                    .mapToObj(page.members()::get)
                    .forEach(listed::add);
            cursor = page.next();
        } while (cursor != null);
        return listed.stream().sorted().toList();
    }
}
