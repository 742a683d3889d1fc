package dev.windlass.server.lists;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.components.link.AccountId;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.http.User;
import dev.windlass.server.lists.Watchlists.Watched;
import dev.windlass.server.lists.Watchlists.Watchlist;
import dev.windlass.server.support.MemoryMetadata;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starts from a list in format 1, which had no owners. */
class WatchlistsTest {
    private static final User ANN = new User("ann", false);
    private static final User ADMIN = new User("root", true);
    private static final Watchlist OLD = new Watchlist("old", List.of(new Watched("7", 2)));

    /** That list alone, as release 0.2.0 stored it. */
    private static final String FORMAT_1 = "01010100000001030000006f6c64010000000101000000370200000000000000";

    private final MemoryMetadata metadata = new MemoryMetadata();
    private final Watchlists watchlists = new Watchlists(metadata);

    @BeforeEach
    void storeFormat1() {
        byte[] stored = HexFormat.of().parseHex(FORMAT_1);
        assertThat(metadata.compareAndSet("server.watchlists", Metadata.ABSENT, stored))
                .isCompletedWithValue(true);
    }

    @Test
    void anybodyAddsToAListWithoutAnOwnerButGainsNoRightToIt() {
        watchlists.add(ANN, "old", Set.of(AccountId.of(8)), 3);

        assertThatThrownBy(() -> watchlists.remove(ANN, "old", Set.of(AccountId.of(7)), 3))
                .hasMessageContaining("has no owner");
        assertThatThrownBy(() -> watchlists.delete(ANN, "old")).hasMessageContaining("has no owner");
        assertThat(new Watchlists(metadata).read())
                .isEqualTo(new Watchlists.All(
                        List.of(new Watchlist("old", List.of(new Watched("7", 2), new Watched("8", 3)))), List.of()));
    }

    @Test
    void removedAccountsAreBoundedAndGiveWayToWatchedOnes() {
        Set<AccountId> first = longIds("a", 6_000);
        watchlists.add(ANN, "big", first, 1);

        assertThat(watchlists.remove(ANN, "big", first, 2).removedFrom("big")).hasSize(Watchlists.MAX_REMOVED);

        Watchlists.All full = watchlists.add(ANN, "big", longIds("b", 6_500), 2);
        assertThat(full.find("big").orElseThrow().accounts()).hasSize(6_500);
        assertThat(full.removed()).isEmpty();
    }

    @Test
    void aNewListDoesNotInheritTheRemovalsOfADeletedOne() {
        watchlists.remove(ADMIN, "old", Set.of(AccountId.of(7)), 3);
        watchlists.delete(ADMIN, "old");

        assertThat(watchlists.add(ANN, "old", Set.of(AccountId.of(8)), 4).removed())
                .isEmpty();
    }

    @Test
    void aListThatIsHandedOverIsItsOwnersOnEveryNode() {
        watchlists.handOver(ADMIN, "old", "ann");

        Watchlists elsewhere = new Watchlists(metadata.fromAnotherNode());
        assertThat(elsewhere.read().lists()).containsExactly(OLD);
        elsewhere.delete(ANN, "old");
        assertThat(watchlists.read()).isEqualTo(Watchlists.All.NONE);
    }

    private static Set<AccountId> longIds(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> AccountId.parse(prefix.repeat(120) + id))
                .collect(toSet());
    }
}
