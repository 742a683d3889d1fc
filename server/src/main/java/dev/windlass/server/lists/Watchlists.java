package dev.windlass.server.lists;

import dev.windlass.components.link.AccountId;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.http.User;
import dev.windlass.server.text.Excerpts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Named lists of accounts to watch. All are one stored value, so a change is whole, the limits are exact, and a list
 * cannot change hands between the check of its owner and its change.
 */
public final class Watchlists {
    public static final int MAX_LISTS = 1_000;
    public static final int MAX_ACCOUNTS = 10_000;

    /** How many removals each list remembers. */
    static final int MAX_REMOVED = 1_000;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]{1,64}");
    private static final StoredFormat<All> FORMAT =
            new StoredFormat<>("record of all watchlists", All.class, "Watchlists");

    /** A list, with its accounts in the order in which they were added. Part of the stored format. */
    public record Watchlist(String name, List<Watched> accounts) {}

    /** An account that is watched from a window on. Part of the stored format. */
    public record Watched(String account, long fromWindow) {}

    /** An account that was on a list from one window up to, but not including, another. Part of the stored format. */
    public record Removed(String list, String account, long fromWindow, long untilWindow) {}

    /** The name of the token that a list belongs to. Part of the stored format. */
    public record Owner(String list, String token) {}

    /**
     * The lists at one moment, in the order of their names. Part of the stored format.
     *
     * @param owners apart from the lists, so that those which have none take no more room than in format 1
     * @param removed oldest first. They serve only to read earlier windows again, which a backup does not hold.
     */
    public record All(List<Watchlist> lists, List<Owner> owners, List<Removed> removed) {
        public static final All NONE = new All(List.of(), List.of());

        public All(List<Watchlist> lists, List<Owner> owners) {
            this(lists, owners, List.of());
        }

        public List<Removed> removedFrom(String name) {
            return removed.stream().filter(entry -> entry.list().equals(name)).toList();
        }

        public Optional<Watchlist> find(String name) {
            return lists.stream().filter(list -> list.name().equals(name)).findFirst();
        }

        /** A list has no owner if it was made without a token, or stored in format 1. */
        public Optional<String> ownerOf(String name) {
            return owners.stream()
                    .filter(owner -> owner.list().equals(name))
                    .map(Owner::token)
                    .findFirst();
        }

        private All with(Watchlist list, Optional<String> owner) {
            All others = without(list.name());
            ListFullException.requireAtMost(MAX_LISTS, others.lists.size() + 1, "A cluster", "watchlists");
            return new All(
                    Stream.concat(others.lists.stream(), Stream.of(list))
                            .sorted(Comparator.comparing(Watchlist::name))
                            .toList(),
                    Stream.concat(others.owners.stream(), owner.map(token -> new Owner(list.name(), token)).stream())
                            .sorted(Comparator.comparing(Owner::list))
                            .toList(),
                    removed);
        }

        private All withRemoved(String name, List<Removed> more) {
            List<Removed> all =
                    Stream.concat(removedFrom(name).stream(), more.stream()).toList();
            Stream<Removed> newest = all.stream().skip(Math.max(0, all.size() - MAX_REMOVED));
            return more.isEmpty()
                    ? this
                    : new All(
                            lists,
                            owners,
                            Stream.concat(without(name).removed.stream(), newest)
                                    .toList());
        }

        private All without(String name) {
            return new All(
                    lists.stream().filter(list -> !list.name().equals(name)).toList(),
                    owners.stream().filter(owner -> !owner.list().equals(name)).toList(),
                    removed.stream().filter(entry -> !entry.list().equals(name)).toList());
        }

        private void requireOwner(String name, User user) {
            Optional<String> owner = ownerOf(name);
            if (!user.isAdmin()
                    && owner.filter(token -> token.equals(user.name())).isEmpty()) {
                throw new NotOwnerException("The watchlist %s %s, so this change needs the role admin"
                        .formatted(
                                name, owner.map(token -> "belongs to " + token).orElse("has no owner")));
            }
        }
    }

    private final StoredValue<All> value;

    public Watchlists(Metadata metadata) {
        this.value = new StoredValue<>(metadata, "server.watchlists", FORMAT, All.NONE);
    }

    /** Returns a name that is valid, and throws {@link IllegalArgumentException} for any other. */
    public static String checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a watchlist's name has 1 to 64 ASCII letters, digits, - and _, unlike " + Excerpts.quote(name));
        }
        return name;
    }

    /** Throws {@link IllegalArgumentException} for lists that could not have been made here. */
    public static void check(All all) {
        for (Watchlist list : all.lists()) {
            checkName(list.name());
            list.accounts().forEach(watched -> AccountId.parse(watched.account()));
            ListFullException.requireAtMost(MAX_ACCOUNTS, list.accounts().size(), "A watchlist", "accounts");
        }
        all.owners().forEach(owner -> User.checkName(owner.token()));
    }

    public All read() {
        return value.read();
    }

    /**
     * Creates the list, as the user's own, if there is none. Anybody may add to a list that has no owner, since that
     * loses nothing. An account that is on it already keeps its first window.
     */
    public All add(User user, String name, Set<AccountId> accounts, long fromWindow) {
        return update(all -> {
            Optional<Watchlist> found = all.find(name);
            if (all.ownerOf(name).isPresent()) {
                all.requireOwner(name, user);
            }
            Map<String, Watched> watched =
                    byAccount(found.map(Watchlist::accounts).orElse(List.of()));
            accounts.forEach(id -> watched.putIfAbsent(id.toString(), new Watched(id.toString(), fromWindow)));
            ListFullException.requireAtMost(MAX_ACCOUNTS, watched.size(), "A watchlist", "accounts");
            return all.with(
                    new Watchlist(name, List.copyOf(watched.values())),
                    found.isPresent() ? all.ownerOf(name) : Optional.ofNullable(user.name()));
        });
    }

    /** Remembers when the accounts were watched, so that their changes before {@code untilWindow} can still be read. */
    public All remove(User user, String name, Set<AccountId> accounts, long untilWindow) {
        return changeIfPresent(user, name, (all, list) -> {
            Map<String, Watched> watched = byAccount(list.accounts());
            List<Removed> removed = new ArrayList<>();
            for (AccountId id : accounts) {
                Watched entry = watched.remove(id.toString());
                if (entry != null && entry.fromWindow() < untilWindow) {
                    removed.add(new Removed(name, entry.account(), entry.fromWindow(), untilWindow));
                }
            }
            return all.with(new Watchlist(name, List.copyOf(watched.values())), all.ownerOf(name))
                    .withRemoved(name, removed);
        });
    }

    public All handOver(User user, String name, String token) {
        return changeIfPresent(user, name, (all, list) -> all.with(list, Optional.of(token)));
    }

    public void delete(User user, String name) {
        var _ = changeIfPresent(user, name, (all, _) -> all.without(name));
    }

    /** Stores whole lists with their owners, in place of any with the same names. */
    public void putAll(All added) {
        var _ = update(stored -> {
            All all = stored;
            for (Watchlist list : added.lists()) {
                all = all.with(list, added.ownerOf(list.name()));
            }
            return all;
        });
    }

    private All changeIfPresent(User user, String name, BiFunction<All, Watchlist, All> change) {
        return update(all -> all.find(name)
                .map(list -> {
                    all.requireOwner(name, user);
                    return change.apply(all, list);
                })
                .orElse(all));
    }

    /** Removed accounts give way to watched ones, so removing always makes room. */
    private All update(UnaryOperator<All> change) {
        try {
            return value.update(change);
        } catch (ListFullException _) {
            return value.update(all -> {
                All changed = change.apply(all);
                return new All(changed.lists(), changed.owners());
            });
        }
    }

    private static Map<String, Watched> byAccount(List<Watched> accounts) {
        Map<String, Watched> watched = new LinkedHashMap<>();
        accounts.forEach(entry -> watched.put(entry.account(), entry));
        return watched;
    }
}
