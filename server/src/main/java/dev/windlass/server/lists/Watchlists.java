package dev.windlass.server.lists;

import dev.windlass.components.link.AccountId;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.text.Excerpts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Named lists of accounts to watch. All are one stored value, so a change is whole and the limits are exact. */
public final class Watchlists {
    public static final int MAX_LISTS = 1_000;
    public static final int MAX_ACCOUNTS = 10_000;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]{1,64}");
    private static final StoredFormat<Stored> FORMAT = new StoredFormat<>("record of all watchlists", Stored.class, 1);

    /** A list, with its accounts in the order in which they were added. Part of the stored format. */
    public record Watchlist(String name, List<Watched> accounts) {}

    /** An account that is watched from a window on. Part of the stored format. */
    public record Watched(String account, long fromWindow) {}

    private record Stored(List<Watchlist> lists) {
        Optional<Watchlist> find(String name) {
            return lists.stream().filter(list -> list.name().equals(name)).findFirst();
        }

        Stored with(Consumer<Map<String, Watchlist>> edit) {
            Map<String, Watchlist> byName = new TreeMap<>();
            lists.forEach(list -> byName.put(list.name(), list));
            edit.accept(byName);
            ListFullException.requireAtMost(MAX_LISTS, byName.size(), "A cluster", "watchlists");
            return new Stored(List.copyOf(byName.values()));
        }
    }

    private final StoredValue<Stored> value;

    public Watchlists(Metadata metadata) {
        this.value = new StoredValue<>(metadata, "server.watchlists", FORMAT, new Stored(List.of()));
    }

    /** Returns a name that is valid, and throws {@link IllegalArgumentException} for any other. */
    public static String checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a watchlist's name has 1 to 64 ASCII letters, digits, - and _, unlike " + Excerpts.quote(name));
        }
        return name;
    }

    /** Throws {@link IllegalArgumentException} for a list that could not have been made here. */
    public static void check(Watchlist list) {
        checkName(list.name());
        list.accounts().forEach(watched -> AccountId.parse(watched.account()));
        ListFullException.requireAtMost(MAX_ACCOUNTS, list.accounts().size(), "A watchlist", "accounts");
    }

    /** Returns all lists, in the order of their names. */
    public List<Watchlist> all() {
        return value.read().lists();
    }

    public Optional<Watchlist> find(String name) {
        return value.read().find(name);
    }

    /** Creates the list if there is none. An account that is on it already keeps its first window. */
    public Watchlist add(String name, Set<AccountId> accounts, long fromWindow) {
        return change(name, found -> {
                    Map<String, Watched> watched =
                            byAccount(found.map(Watchlist::accounts).orElse(List.of()));
                    accounts.forEach(id -> watched.putIfAbsent(id.toString(), new Watched(id.toString(), fromWindow)));
                    ListFullException.requireAtMost(MAX_ACCOUNTS, watched.size(), "A watchlist", "accounts");
                    return Optional.of(new Watchlist(name, List.copyOf(watched.values())));
                })
                .orElseThrow();
    }

    /** Returns the list as it is now, or nothing if there is none. */
    public Optional<Watchlist> remove(String name, Set<AccountId> accounts) {
        return change(
                name,
                found -> found.map(list -> {
                    Map<String, Watched> watched = byAccount(list.accounts());
                    accounts.forEach(id -> watched.remove(id.toString()));
                    return new Watchlist(name, List.copyOf(watched.values()));
                }));
    }

    /** Stores whole lists, in place of any with the same names. */
    public void putAll(List<Watchlist> added) {
        var _ = value.update(stored -> stored.with(lists -> added.forEach(list -> lists.put(list.name(), list))));
    }

    public void delete(String name) {
        var _ = change(name, _ -> Optional.empty());
    }

    private Optional<Watchlist> change(String name, UnaryOperator<Optional<Watchlist>> edit) {
        return value.update(stored -> stored.with(lists ->
                        edit.apply(Optional.ofNullable(lists.remove(name))).ifPresent(list -> lists.put(name, list))))
                .find(name);
    }

    private static Map<String, Watched> byAccount(List<Watched> accounts) {
        Map<String, Watched> watched = new LinkedHashMap<>();
        accounts.forEach(entry -> watched.put(entry.account(), entry));
        return watched;
    }
}
