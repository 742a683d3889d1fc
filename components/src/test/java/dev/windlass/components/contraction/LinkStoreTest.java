package dev.windlass.components.contraction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.LinkReader;
import dev.windlass.components.read.LinkReader.DistinctLink;
import dev.windlass.components.testing.Graphs;
import dev.windlass.components.testing.Harness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkStoreTest {
    private static final AccountId HUB = AccountId.of(0);

    /** Each account's links, by neighbour and kind. */
    private final Map<AccountId, Map<List<Object>, DistinctLink>> expected = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"1,1,16384,false", "2,7,16384,true", "3,7,0,true", "4,3,40,false", "5,20,0,false", "6,20,16384,false"})
    void everyAccountHasItsDistinctLinksInEveryWindow(long seed, int partitions, int remainder, boolean restore) {
        Random random = new Random(seed);
        List<List<Link>> windows = Graphs.randomWindows(seed, 8);
        try (Harness harness = harness(partitions, remainder, restore)) {
            windows.forEach(links -> harness.runInPasses(links, 1 + random.nextInt(3)));

            for (int window = 0; window < windows.size(); window++) {
                windows.get(window).forEach(this::expect);
                LinkReader reader = Contraction.linkReader(harness.open(window));
                expected.keySet().forEach(account -> assertLinks(reader, account, null, 1 + random.nextInt(40)));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0,1", "0,7", "0,5000", "100000,3", "100000,700"})
    void hubsAreListedWholeWithAndWithoutAKind(int remainder, int limit) {
        Random random = new Random(limit);
        try (Harness harness = harness(12, remainder, false)) {
            for (int window = 0; window < 3; window++) {
                long start = window * 60_000L + 1;
                // The hubs meet each other too, and in the last window are not busy.
                List<Link> links = IntStream.range(0, window < 2 ? 3_000 : 20)
                        .mapToObj(_ -> new Link(
                                AccountId.of(random.nextInt(3)),
                                AccountId.of(random.nextInt(random.nextBoolean() ? 4 : 900)),
                                start + random.nextInt(50_000),
                                random.nextInt(20) == 0 ? "rare" : random.nextBoolean() ? "card" : ""))
                        .map(link -> random.nextBoolean()
                                ? link
                                : new Link(link.dst(), link.src(), link.time(), link.kind()))
                        .toList();
                links.forEach(this::expect);
                harness.runInPasses(links, 2);
            }

            LinkReader reader = Contraction.linkReader(harness.open(2));
            for (String kind : new String[] {null, "", "rare", "other"}) {
                IntStream.range(0, 6).forEach(account -> assertLinks(reader, AccountId.of(account), kind, limit));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0", "1000000"})
    void aHubSwampsNoPartitionInALargePassOrASmallOne(int remainder) {
        try (Harness harness = harness(16, remainder, false)) {
            harness.run(Graphs.star(0, 60_000));

            // Nothing joins now, so the store is all the work.
            Harness.assertBalanced(harness.run(Graphs.star(0, 60_000)));
        }
    }

    @Test
    void aHubsLinksAreCountedInParts() {
        try (Harness harness = harness(5, 0, false)) {
            harness.run(Graphs.star(0, 300_000));
            LinkReader reader = Contraction.linkReader(harness.open(0));
            LinkReader.Count first = reader.count(HUB, null).orElseThrow();

            assertThat(reader.count(HUB, first.next())).contains(new LinkReader.Count(300_000 - first.links(), null));
            assertThat(reader.count(AccountId.of(1), null)).contains(new LinkReader.Count(1, null));
            assertThat(reader.count(AccountId.of(-1), null)).isEmpty();
        }
    }

    @Test
    void aCursorBelongsToOneAccountKindAndWindow() {
        try (Harness harness = harness(3, 0, false)) {
            harness.run(Graphs.star(0, 5));
            harness.run(List.of());
            LinkReader reader = Contraction.linkReader(harness.open(0));
            String cursor = reader.links(HUB, null, 2, null).orElseThrow().next();

            assertThat(reader.links(AccountId.of(6), null, 2, null)).isEmpty();
            assertThatThrownBy(() -> reader.links(AccountId.of(1), null, 2, cursor))
                    .hasMessageContaining("cursor");
            assertThatThrownBy(() -> reader.links(HUB, "", 2, cursor)).hasMessageContaining("cursor");
            assertThatThrownBy(() -> reader.links(HUB, null, 2, "?")).hasMessageContaining("cursor");
            assertThatThrownBy(() -> Contraction.linkReader(harness.open(1)).links(HUB, null, 2, cursor))
                    .hasMessageContaining("cursor");
        }
    }

    private static Harness harness(int partitions, int remainder, boolean restore) {
        return new Harness(Contraction.withRemainder(remainder), Contraction::reader, partitions, restore);
    }

    private void expect(Link link) {
        expect(link.src(), new DistinctLink(link.dst(), link.kind(), link.time(), link.time(), /* binds= */ true));
        expect(link.dst(), new DistinctLink(link.src(), link.kind(), link.time(), link.time(), /* binds= */ true));
    }

    private void expect(AccountId account, DistinctLink seen) {
        expected.computeIfAbsent(account, _ -> new HashMap<>())
                .merge(
                        List.of(seen.neighbour(), seen.kind()),
                        seen,
                        (old, _) -> new DistinctLink(
                                old.neighbour(),
                                old.kind(),
                                Math.min(old.time(), seen.time()),
                                Math.max(old.lastTime(), seen.time()),
                                /* binds= */ true));
    }

    private void assertLinks(LinkReader reader, AccountId account, String kind, int limit) {
        List<DistinctLink> found = new ArrayList<>();
        String cursor = null;
        do {
            LinkReader.Page page = reader.links(account, kind, limit, cursor).orElseThrow();
            assertThat(page.complete()).isTrue();
            if (page.next() != null) {
                assertThat(page.links()).hasSize(limit);
            } else if (cursor != null) {
                assertThat(page.links()).isNotEmpty();
            }
            found.addAll(page.links());
            cursor = page.next();
        } while (cursor != null);
        List<DistinctLink> wanted = expected.get(account).values().stream()
                .filter(link -> kind == null || Objects.equals(kind, link.kind()))
                .toList();
        assertThat(found).as("the links of %s", account).hasSameSizeAs(wanted);
        assertThat(new HashSet<>(found)).isEqualTo(new HashSet<>(wanted));
    }
}
