package dev.windlass.components.read;

import dev.windlass.components.link.AccountId;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads accounts' own links, as of one published window. A <em>distinct link</em> is a pair, either way round, and a kind. */
public interface LinkReader {
    int MAX_LINKS = 100_000;

    /**
     * Returns up to {@code limit} of an account's distinct links, or nothing if the account is unseen. Pages come in one fixed order.
     *
     * @param kind only links of that kind, which is empty for those without one
     * @param cursor null for the first page, and then the previous page's {@code next}, in the same window
     * @throws IllegalArgumentException for a limit out of range, or a cursor that is not valid
     */
    Optional<Page> links(AccountId account, @Nullable String kind, int limit, @Nullable String cursor);

    /**
     * Some of an account's links.
     *
     * @param next null after the last page
     * @param complete false if the cluster took links before it began to keep them
     */
    record Page(List<DistinctLink> links, @Nullable String next, boolean complete) {}

    /** A link with its first and last sighting. The last is null if the link has been seen again in a later window, which overwrites it. */
    record DistinctLink(
            AccountId neighbour,
            String kind,
            long time,
            @Nullable Long lastTime,
            boolean binds) {}

    /**
     * A count of an account's links, from the given cursor up to the cursor {@code next}, which is null once the last
     * link has been counted.
     */
    record Count(long links, @Nullable String next) {}

    /**
     * Counts up to some hundred thousand of an account's links from a cursor on, which is much quicker than listing them. It returns
     * nothing for an unseen account.
     */
    Optional<Count> count(AccountId account, @Nullable String cursor);

    /** An account that has had more neighbours than its cap allows, and the first window in which it had. */
    record FullAccount(AccountId account, long window) {}

    /** Returns all accounts that have exceeded their caps, in any order. Each page is fetched when it is asked for, and may be empty. */
    Iterator<List<FullAccount>> fullAccounts();

    /** Like {@link #fullAccounts}, for those that may have been full in other windows in the cluster that was backed up. */
    Iterator<List<FullAccount>> doubtfulAccounts();

    /** Tells whether an account is unseen because it was retracted, and not because no link has named it. */
    boolean isRetracted(AccountId account);
}
