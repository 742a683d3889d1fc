package dev.windlass.server.backup;

import java.util.List;

/**
 * The lists in a backup's description. The names in the nested records are part of the stored form.
 *
 * @param inFiles the names of the watchlists that are too large for it
 */
public record SavedLists(
        List<String> denyList,
        List<String> denyPrefixes,
        List<DenyDate> denyDates,
        List<Watchlist> watchlists,
        List<Owner> owners,
        List<String> inFiles) {
    public static final SavedLists NONE =
            new SavedLists(List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

    /** Says that links of these entries of the deny-list may have been accepted if they are dated before {@code from}. */
    public record DenyDate(long from, List<String> accounts, List<String> prefixes) {}

    public record Watchlist(String name, List<Watched> accounts) {}

    public record Watched(String account, long fromWindow) {}

    public record Owner(String list, String token) {}
}
