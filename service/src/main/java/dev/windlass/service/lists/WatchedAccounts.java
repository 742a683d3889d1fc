package dev.windlass.service.lists;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.stored.ListFullException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The accounts of one watchlist, in flat arrays that never change.
 *
 * @param stays a row for each time that an account was added, in that order: the account, its first window, and the first
 *     window in which it was no longer watched
 * @param forgottenFrom the first window of any stay that has been dropped to make room
 * @param forgottenUntil the window after the last of those
 */
public record WatchedAccounts(Rows stays, long forgottenFrom, long forgottenUntil) {
    public static final int MAX_ACCOUNTS = 10_000;

    /** How many removed accounts a list remembers, so that their earlier changes can still be read. */
    static final int MAX_REMOVED = MAX_ACCOUNTS;

    static final StoredFormat<WatchedAccounts> FORMAT =
            new StoredFormat<>("watchlist", WatchedAccounts.class, "WatchedAccounts");

    private static final int ACCOUNT = 0;
    private static final int FROM = 1;
    private static final int UNTIL = 2;
    private static final int WIDTH = 3;
    private static final long STILL_WATCHED = Long.MAX_VALUE;

    /** Stands for the first window of a change until that has been fixed: see {@link Watchlists}. */
    static final long UNDATED = STILL_WATCHED - 1;

    /** The fields of a row, and the offset of its text. */
    static final int BYTES_PER_STAY = WIDTH * Long.BYTES + Integer.BYTES;

    static final WatchedAccounts NONE = new WatchedAccounts(new Rows(WIDTH));

    private WatchedAccounts(Rows stays) {
        this(stays, 0, 0);
    }

    static WatchedAccounts of(WatchlistIndex.Inline list) {
        Rows stays = new Rows(WIDTH, list.accounts().size());
        list.accounts().forEach(watched -> addStay(stays, AccountId.parse(watched.account()), watched.fromWindow()));
        return new WatchedAccounts(stays);
    }

    /** Leaves out the removed accounts. */
    WatchlistIndex.Inline inline(String name) {
        return new WatchlistIndex.Inline(
                name,
                rows(this::isWatched)
                        .mapToObj(
                                row -> new WatchlistIndex.Watched(accountOf(row).toString(), stays.get(row, FROM)))
                        .toList());
    }

    public int size() {
        return (int) rows(this::isWatched).count();
    }

    /** Returns the accounts that are on the list now. */
    public AccountIds current() {
        return accountsOf(this::isWatched);
    }

    /** Returns the accounts that were on the list in a window. */
    public AccountIds watchedIn(long window) {
        return accountsOf(row -> stays.get(row, FROM) <= window && window < stays.get(row, UNTIL));
    }

    /** Returns the first window from one on in which any account is watched, or {@link Long#MAX_VALUE}. */
    public long firstWatchedFrom(long window) {
        return rows(row -> stays.get(row, UNTIL) > window)
                .mapToLong(row -> Math.max(window, stays.get(row, FROM)))
                .reduce(window < forgottenUntil ? Math.max(window, forgottenFrom) : Long.MAX_VALUE, Math::min);
    }

    /** Tells whether {@link #watchedIn} may lack some of a window's accounts. */
    public boolean hasForgotten(long window) {
        return forgottenFrom <= window && window < forgottenUntil;
    }

    /** An account that is on the list already keeps its first window. Returns this very object if all are. */
    WatchedAccounts with(Set<AccountId> accounts) {
        Set<AccountId> added = new LinkedHashSet<>(accounts);
        rows(this::isWatched).forEach(row -> added.remove(accountOf(row)));
        if (added.isEmpty()) {
            return this;
        }
        ListFullException.requireAtMost(MAX_ACCOUNTS, size() + added.size(), "A watchlist", "accounts");
        Rows more = new Rows(WIDTH, stays.size() + added.size());
        more.addRange(stays, 0, stays.size());
        added.forEach(account -> addStay(more, account, UNDATED));
        return new WatchedAccounts(more, forgottenFrom, forgottenUntil);
    }

    /** Returns this very object if none of the accounts is on the list. */
    WatchedAccounts without(Set<AccountId> accounts) {
        int[] removed =
                rows(row -> isWatched(row) && accounts.contains(accountOf(row))).toArray();
        if (removed.length == 0) {
            return this;
        }
        Rows ended = new Rows(WIDTH, stays.size());
        ended.addRange(stays, 0, stays.size());
        IntStream.of(removed).forEach(row -> ended.set(row, UNTIL, UNDATED));
        return new WatchedAccounts(ended, forgottenFrom, forgottenUntil).withFewRemoved();
    }

    /**
     * Returns the accounts that are on the list now, each read again from its spelling, for a cluster that goes on from an earlier
     * window. All of them are watched from {@code nextWindow} on, if not before.
     *
     * @throws IllegalArgumentException if they could not have been stored here
     */
    WatchedAccounts restoredAt(long nextWindow) {
        if (stays.width() != WIDTH || size() > MAX_ACCOUNTS) {
            throw new IllegalArgumentException("The watchlist is damaged");
        }
        Rows checked = new Rows(WIDTH, size());
        rows(this::isWatched)
                .forEach(row -> addStay(
                        checked,
                        AccountId.parse(accountOf(row).toString()),
                        Math.min(nextWindow, stays.get(row, FROM))));
        return new WatchedAccounts(checked);
    }

    /** Gives the latest change its window. It changes the rows, so it is only for those that have just been read. */
    WatchedAccounts datedAt(long window) {
        for (int row = 0; row < stays.size(); row++) {
            for (int field = FROM; field <= UNTIL; field++) {
                if (stays.get(row, field) == UNDATED) {
                    stays.set(row, field, window);
                }
            }
        }
        return this;
    }

    /** Forgets the stays that cover no window, and all but the latest removals. */
    private WatchedAccounts withFewRemoved() {
        List<Integer> removed = rows(row -> !isWatched(row) && stays.get(row, FROM) < stays.get(row, UNTIL))
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(row -> stays.get(row, UNTIL))
                        .reversed())
                .toList();
        Set<Integer> remembered = removed.stream().limit(MAX_REMOVED).collect(Collectors.toSet());
        long from = forgottenFrom;
        long until = forgottenUntil;
        for (int row : removed.subList(remembered.size(), removed.size())) {
            from = until == 0 ? stays.get(row, FROM) : Math.min(from, stays.get(row, FROM));
            until = Math.max(until, stays.get(row, UNTIL));
        }
        Rows kept = new Rows(WIDTH, size() + remembered.size());
        rows(row -> isWatched(row) || remembered.contains(row)).forEach(row -> kept.addCopy(stays, row));
        return new WatchedAccounts(kept, from, until);
    }

    private static void addStay(Rows stays, AccountId account, long fromWindow) {
        RowView id = AccountIds.of(account).rows();
        stays.add(account.key(), fromWindow, STILL_WATCHED);
        stays.appendBytesOf(id, 0);
    }

    private AccountIds accountsOf(IntPredicate wanted) {
        AccountIds accounts = new AccountIds(stays.size());
        rows(wanted).forEach(row -> accounts.addFrom(stays, row, ACCOUNT));
        return accounts;
    }

    private IntStream rows(IntPredicate wanted) {
        return IntStream.range(0, stays.size()).filter(wanted);
    }

    private boolean isWatched(int row) {
        return stays.get(row, UNTIL) == STILL_WATCHED;
    }

    private AccountId accountOf(int row) {
        return AccountId.read(stays, row, ACCOUNT);
    }
}
