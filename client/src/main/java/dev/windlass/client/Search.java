package dev.windlass.client;

import java.util.List;

/**
 * How far a search over the links goes. Start from {@link #DEFAULT}.
 *
 * @param hops how many links it goes outwards, from 0 to 100
 * @param kinds the kinds of link that it follows, or an empty list for all. The empty string stands for links without a kind.
 * @param maxDegree it does not go on from an account with more neighbours than this, from 0 to 10,000
 * @param limit the most accounts that it finds, from 1 to 10,000
 */
public record Search(int hops, List<String> kinds, int maxDegree, int limit) {
    public static final Search DEFAULT = new Search(2, List.of(), 1_000, 1_000);

    public Search {
        kinds = List.copyOf(kinds);
    }

    public Search withHops(int count) {
        return new Search(count, kinds, maxDegree, limit);
    }

    public Search withKinds(List<String> followed) {
        return new Search(hops, followed, maxDegree, limit);
    }

    public Search withMaxDegree(int neighbours) {
        return new Search(hops, kinds, neighbours, limit);
    }

    public Search withLimit(int accounts) {
        return new Search(hops, kinds, maxDegree, accounts);
    }

    /** Returns the call with the parameters {@code max_degree} and {@code kind} added, which say which links to follow. */
    Call following(Call call) {
        Call extended = call.with("max_degree", maxDegree);
        for (String kind : kinds) {
            extended = extended.with("kind", kind);
        }
        return extended;
    }
}
