package dev.windlass.service.lists;

import dev.windlass.components.link.AccountId;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.http.User;
import dev.windlass.server.stored.ListFullException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every watchlist's name and owner, and where its accounts are. It is one stored value, so the number of lists is exact, and a list
 * cannot change hands between the check of its owner and its change. Its records are part of the stored format and of backups.
 *
 * @param lists those that came from an earlier release or a backup, and have not changed since
 * @param owners a list has none if it was made without a token, or stored in format 1
 * @param sweeps how often unused ledgers have been deleted: see {@link Watchlists}
 */
public record WatchlistIndex(List<Inline> lists, List<Owner> owners, List<InLedger> inLedgers, long sweeps) {
    public static final int MAX_LISTS = 1_000;
    public static final WatchlistIndex EMPTY = new WatchlistIndex(List.of(), List.of(), List.of(), 0);

    static final StoredFormat<WatchlistIndex> FORMAT =
            new StoredFormat<>("record of all watchlists", WatchlistIndex.class, "Watchlists");

    /** Where a list's accounts are. */
    public sealed interface Place {
        String name();

        int size();

        /** Tells the list from others that have had its name. It is 0 for one from an earlier release or a backup. */
        default long birth() {
            return 0;
        }
    }

    /** The accounts themselves, in the order in which they were added. */
    public record Inline(String name, List<Watched> accounts) implements Place {
        @Override
        public int size() {
            return accounts.size();
        }
    }

    /** An account that is watched from a window on. */
    public record Watched(String account, long fromWindow) {}

    /**
     * A ledger that holds {@link WatchedAccounts}, in so many bytes.
     *
     * @param changedFrom the first window in which the change that wrote it holds, or {@link WatchedAccounts#UNDATED}
     */
    public record InLedger(String name, long ledger, int bytes, int accounts, long birth, long changedFrom)
            implements Place {
        InLedger datedAt(long window) {
            return new InLedger(name, ledger, bytes, accounts, birth, window);
        }

        @Override
        public int size() {
            return accounts;
        }
    }

    /** The name of the token that a list belongs to. */
    public record Owner(String list, String token) {}

    /** All that the index says of one list. */
    public record Entry(Place place, @Nullable String owner) {}

    /** Returns the lists in the order of their names. */
    public List<Entry> entries() {
        Map<String, String> tokens = new HashMap<>();
        owners.forEach(owner -> tokens.put(owner.list(), owner.token()));
        return places().sorted(Comparator.comparing(Place::name))
                .map(place -> new Entry(place, tokens.get(place.name())))
                .toList();
    }

    public Optional<Entry> find(String name) {
        Optional<Owner> owner =
                owners.stream().filter(each -> each.list().equals(name)).findAny();
        return places().filter(place -> place.name().equals(name))
                .findAny()
                .map(place -> new Entry(place, owner.map(Owner::token).orElse(null)));
    }

    /** Throws {@link IllegalArgumentException} for lists that could not have been made here. */
    public void check() {
        for (Inline list : lists) {
            Watchlists.checkName(list.name());
            list.accounts().forEach(watched -> AccountId.parse(watched.account()));
            ListFullException.requireAtMost(WatchedAccounts.MAX_ACCOUNTS, list.size(), "A watchlist", "accounts");
        }
        owners.forEach(owner -> User.checkName(owner.token()));
    }

    void requireRoomFor(String name) {
        int others = (int) places().filter(place -> !place.name().equals(name)).count();
        ListFullException.requireAtMost(MAX_LISTS, others + 1, "A cluster", "watchlists");
    }

    /** Adds a list, in place of any with its name. */
    WatchlistIndex with(Entry entry) {
        Place place = entry.place();
        requireRoomFor(place.name());
        WatchlistIndex others = without(place.name());
        return new WatchlistIndex(
                place instanceof Inline inline ? plus(others.lists, inline) : others.lists,
                entry.owner() == null ? others.owners : plus(others.owners, new Owner(place.name(), entry.owner())),
                place instanceof InLedger inLedger ? plus(others.inLedgers, inLedger) : others.inLedgers,
                sweeps);
    }

    WatchlistIndex without(String name) {
        return new WatchlistIndex(
                minus(lists, Inline::name, name),
                minus(owners, Owner::list, name),
                minus(inLedgers, InLedger::name, name),
                sweeps);
    }

    WatchlistIndex swept() {
        return new WatchlistIndex(lists, owners, inLedgers, sweeps + 1);
    }

    private Stream<Place> places() {
        return Stream.concat(lists.stream(), inLedgers.stream());
    }

    private static <T> List<T> plus(List<T> items, T last) {
        return Stream.concat(items.stream(), Stream.of(last)).toList();
    }

    private static <T> List<T> minus(List<T> items, Function<T, String> nameOf, String name) {
        return items.stream().filter(item -> !nameOf.apply(item).equals(name)).toList();
    }
}
