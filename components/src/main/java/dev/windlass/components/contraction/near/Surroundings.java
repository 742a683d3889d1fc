package dev.windlass.components.contraction.near;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is near an account.
 *
 * @param reached how many accounts the search has taken, which is 0 if the account is unseen
 * @param complete whether those are all that are in reach
 * @param tags for each tag that any of them has, in the order of names, how many have it at each distance. Further distances have none.
 * @param accounts those accounts, the nearest first, or none if they were only to be counted
 */
public record Surroundings(int reached, boolean complete, Map<String, int[]> tags, List<Account> accounts) {
    static final Surroundings UNSEEN = new Surroundings(0, true, Map.of(), List.of());

    /** {@code via} leads here from an account that is one hop nearer. The start has none. */
    public record Account(
            AccountId id,
            int hops,
            boolean busy,
            List<String> tags,
            @Nullable Link via,
            boolean viaBinds) {}
}
