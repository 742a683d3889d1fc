package dev.windlass.components.contraction.near;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is near an account.
 *
 * @param reached how many accounts the search has found, with the start. It is 0 if the account does not exist.
 * @param complete whether those are all accounts within the hops, or a limit has stopped the search
 * @param tags for each tag that any of them has, sorted by name, how many have it at each distance. Distances beyond the array have
 *     none.
 * @param accounts those accounts, the nearest first, or an empty list if they were only to be counted
 */
public record Surroundings(int reached, boolean complete, Map<String, int[]> tags, List<Account> accounts) {
    static final Surroundings UNSEEN = new Surroundings(0, true, Map.of(), List.of());

    /**
     * An account that the search has found. {@code via} is the link to it from an account that is one hop nearer, and is null for
     * the start.
     */
    public record Account(
            AccountId id,
            int hops,
            boolean busy,
            List<String> tags,
            @Nullable Link via,
            boolean viaBinds) {}
}
