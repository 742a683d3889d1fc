package dev.windlass.service.lists;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.fixtures.MemoryLedgers;
import dev.windlass.fixtures.MemoryMetadata;
import dev.windlass.server.http.User;
import dev.windlass.service.lists.WatchlistIndex.Inline;
import dev.windlass.service.lists.WatchlistIndex.Watched;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starts from a list in format 1, which had no owners. */
class WatchlistsTest {
    private static final User ANN = new User("ann", false);
    private static final User ADMIN = new User("root", true);
    private static final LongConsumer ROOM = new LongSummaryStatistics();

    /** That list alone, as release 0.2.0 stored it. */
    private static final String FORMAT_1 = "01010100000001030000006f6c64010000000101000000370200000000000000";

    private final MemoryMetadata metadata = new MemoryMetadata();
    private final MemoryLedgers ledgers = new MemoryLedgers();
    private final Watchlists watchlists = new Watchlists(metadata, ledgers);
    private final Watchlists elsewhere = new Watchlists(metadata.fromAnotherNode(), ledgers);

    @BeforeEach
    void storeFormat1() {
        byte[] stored = HexFormat.of().parseHex(FORMAT_1);
        assertThat(metadata.compareAndSet("server.watchlists", Metadata.ABSENT, stored))
                .isCompletedWithValue(true);
    }

    @Test
    void anybodyAddsToAListWithoutAnOwnerButGainsNoRightToIt() {
        watchlists.add(ANN, "old", ids(8), () -> 3, ROOM);

        assertThatThrownBy(() -> watchlists.remove(ANN, "old", ids(7), () -> 3, ROOM))
                .hasMessageContaining("has no owner");
        assertThatThrownBy(() -> watchlists.delete(ANN, "old")).hasMessageContaining("has no owner");
        assertThat(elsewhere.read("old", ROOM).orElseThrow().owner()).isNull();
        assertThat(List.of(watchedIn("old", 1), watchedIn("old", 2), watchedIn("old", 3)))
                .containsExactly(List.of(), List.of("7"), List.of("7", "8"));
    }

    @Test
    void aFullListOfLongIdsRemembersOnlyItsLatestRemovals() {
        Set<AccountId> first = longIds("a", 10_000);
        watchlists.add(ANN, "big", first, () -> 1, ROOM);
        assertThat(watchedIn("big", 1))
                .isEqualTo(first.stream().map(AccountId::toString).toList());

        watchlists.remove(ANN, "big", first, () -> 2, ROOM);
        watchlists.add(ANN, "big", longIds("b", 10_000), () -> 2, ROOM);
        watchlists.remove(ANN, "big", longIds("b", 1), () -> 3, ROOM);

        assertThat(watchedIn("big", 1)).hasSize(WatchedAccounts.MAX_REMOVED - 1);
        assertThat(watchedIn("big", 2)).hasSize(10_000);
        assertThat(watchedIn("big", 3)).hasSize(9_999);
    }

    @Test
    void aChangeWhoseNodeFailsBeforeDatingItIsDatedOnceByItsFirstReader() {
        LongSupplier fails = () -> {
            throw EngineException.unavailable("No coordinator");
        };
        assertThatThrownBy(() -> watchlists.remove(ADMIN, "old", ids(7), fails, ROOM))
                .isInstanceOf(EngineException.class);

        elsewhere.readDated("old", () -> 6, ROOM);
        watchlists.readDated("old", () -> 9, ROOM);

        assertThat(List.of(watchedIn("old", 5), watchedIn("old", 6))).containsExactly(List.of("7"), List.of());
    }

    @Test
    void aNewListDoesNotInheritTheRemovalsOfADeletedOne() {
        watchlists.remove(ADMIN, "old", ids(7), () -> 3, ROOM);
        watchlists.delete(ADMIN, "old");
        watchlists.add(ANN, "old", ids(8), () -> 4, ROOM);

        assertThat(watchedIn("old", 2)).isEmpty();
    }

    @Test
    void aListThatIsHandedOverIsItsOwnersOnEveryNode() {
        watchlists.handOver(ADMIN, "old", "ann");

        assertThat(elsewhere.index().lists()).containsExactly(new Inline("old", List.of(new Watched("7", 2))));
        elsewhere.delete(ANN, "old");
        assertThat(watchlists.index().entries()).isEmpty();
    }

    @Test
    void aChangeThatIsOvertakenStartsAgainAndMeetsTheNewOwner() {
        ledgers.afterWriting.set(() -> elsewhere.add(ANN, "old", ids(9), () -> 3, ROOM));
        watchlists.add(ANN, "old", ids(8), () -> 3, ROOM);
        assertThat(watchedIn("old", 3)).containsExactly("7", "9", "8");

        ledgers.afterWriting.set(() -> elsewhere.handOver(ADMIN, "old", "bob"));
        assertThatThrownBy(() -> watchlists.add(ANN, "old", ids(10), () -> 3, ROOM))
                .hasMessageContaining("belongs to bob");
        assertThat(ledgers.stored).hasSize(1);
    }

    @Test
    void aReadWhoseLedgerIsReplacedReadsTheNewOneAndALostLedgerIsNoEmptyList() {
        watchlists.add(ANN, "old", ids(8), () -> 3, ROOM);
        ledgers.beforeReading.set(() -> watchlists.add(ANN, "old", ids(9), () -> 3, ROOM));
        assertThat(watchedIn("old", 3)).containsExactly("7", "8", "9");

        ledgers.stored.clear();
        assertThatThrownBy(() -> watchedIn("old", 3)).isInstanceOf(EngineException.class);
    }

    @Test
    void aSweepDeletesWhatAFailedChangeLeftAndBreaksNoChangeUnderWay() {
        ledgers.afterWriting.set(() -> metadata.cutOff = true);
        assertThatThrownBy(() -> watchlists.add(ANN, "old", ids(8), () -> 3, ROOM))
                .isInstanceOf(EngineException.class);
        metadata.cutOff = false;

        ledgers.afterWriting.set(elsewhere::sweep);
        watchlists.add(ANN, "old", ids(9), () -> 3, ROOM);

        assertThat(watchedIn("old", 3)).containsExactly("7", "9");
        assertThat(ledgers.stored).hasSize(1);
    }

    @Test
    void aRecordThatAnEarlierReleaseFilledTakesAThousandLists() {
        List<Watched> accounts = new ArrayList<>();
        longIds("a", 6_800).forEach(id -> accounts.add(new Watched(id.toString(), 1)));
        WatchlistIndex full = new WatchlistIndex(List.of(new Inline("full", accounts)), List.of(), List.of(), 0);
        assertThat(WatchlistIndex.FORMAT.encode(full).length).isBetween(880_000, Metadata.MAX_VALUE_BYTES);
        watchlists.restore(full, () -> 7);

        for (int list = 2; list < WatchlistIndex.MAX_LISTS; list++) {
            watchlists.add(new User("u".repeat(64), false), "n".repeat(60) + list, ids(list), () -> 1, ROOM);
        }

        assertThatThrownBy(() -> watchlists.add(ANN, "more", ids(1), () -> 1, ROOM))
                .hasMessageContaining("1000 watchlists");
        assertThat(watchedIn("full", 1))
                .isEqualTo(accounts.stream().map(Watched::account).toList());
    }

    @Test
    void aSavedListComesBackWithItsOwnerAndFirstWindowsAndNothingElseDoes() {
        watchlists.add(ANN, "anns", ids(1), () -> 5, ROOM);
        byte[] saved = watchlists.save("anns", ROOM).orElseThrow();
        watchlists.delete(ANN, "anns");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> elsewhere.restore(Arrays.copyOf(saved, saved.length - 1), () -> 7, ROOM));
        assertThatIllegalArgumentException().isThrownBy(() -> elsewhere.restore(new byte[0], () -> 7, ROOM));
        assertThat(elsewhere.restore(saved, () -> 7, ROOM)).isEqualTo("anns");
        assertThat(watchlists.read("anns", ROOM).orElseThrow().owner()).isEqualTo("ann");
        assertThat(List.of(watchedIn("anns", 4), watchedIn("anns", 5))).containsExactly(List.of(), List.of("1"));
    }

    @Test
    void aListThatIsDeletedDuringABackupIsNotSaved() {
        watchlists.add(ANN, "anns", ids(1), () -> 5, ROOM);
        elsewhere.delete(ANN, "anns");

        assertThat(watchlists.save("anns", ROOM)).isEmpty();
    }

    @Test
    void aRestoredAccountIsWatchedFromTheWindowAfterTheBackupsAtTheLatest() {
        watchlists.add(ANN, "anns", ids(1), () -> 100, ROOM);
        watchlists.restore(watchlists.save("anns", ROOM).orElseThrow(), () -> 4, ROOM);
        Inline inline = new Inline("inline", List.of(new Watched("1", 100)));
        watchlists.restore(new WatchlistIndex(List.of(inline), List.of(), List.of(), 0), () -> 4);

        assertThat(List.of(watchedIn("anns", 4), watchedIn("inline", 4))).allMatch(List::isEmpty);
        assertThat(List.of(watchedIn("anns", 5), watchedIn("inline", 5))).containsOnly(List.of("1"));
    }

    private List<String> watchedIn(String name, long window) {
        AccountIds accounts =
                elsewhere.read(name, ROOM).orElseThrow().accounts().watchedIn(window);
        return IntStream.range(0, accounts.size())
                .mapToObj(row -> accounts.get(row).toString())
                .toList();
    }

    private static Set<AccountId> ids(long id) {
        return Set.of(AccountId.of(id));
    }

    private static Set<AccountId> longIds(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> AccountId.parse(prefix.repeat(120) + id))
                .collect(toSet());
    }
}
