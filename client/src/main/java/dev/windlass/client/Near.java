package dev.windlass.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Search} has found near an account.
 *
 * @param complete false if more accounts are in reach. Every distance but the last is then still whole.
 * @param tags for each tag that any of the accounts has, how many have it at each distance from 0
 * @param accounts the nearest first, beginning with the one that was asked about
 */
public record Near(boolean complete, Map<String, List<Integer>> tags, List<Account> accounts) {
    /**
     * An account that the search has reached.
     *
     * @param hops its shortest distance from the start
     * @param busy whether it has too many neighbours for the search to go on from it
     * @param tags the tags of the account itself, not of its ring
     * @param via a link between it and an account that is one hop nearer, or null for the start account
     */
    public record Account(
            String account,
            int hops,
            boolean busy,
            List<String> tags,
            @Nullable FoundLink via) {
        public Account {
            tags = Objects.requireNonNullElse(tags, List.of());
        }
    }
}
