package dev.windlass.checker.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a read returned. Accounts and labels are the checker's account numbers. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Result {
    /** The reply was a 404 for the window. */
    record NotPublished() implements Result {}

    /** The reply was a 410: the window is no longer kept. */
    record Gone() implements Result {}

    /** A 404 that names a window: at least one of the accounts had not been seen by then. */
    record Unseen(int[] accounts) implements Result {}

    record Summary(
            long startMs,
            long endMs,
            long links,
            long accounts,
            long components,
            long retractions,
            long totalRetractions)
            implements Result {}

    /** The merges and the splits of a window that refused to give its merges alone. */
    record Relabelled(Labelled merges, int[] splitAccounts, int[] splitLabels) implements Result {}

    /**
     * Accounts with their labels and sizes. {@code full} lists those that the reply marked as over their cap, and is null for a kind
     * of reply that has no such mark.
     */
    record Labelled(int[] accounts, int[] labels, long[] sizes, int @Nullable [] full) implements Result {
        public Labelled(int[] accounts, int[] labels, long[] sizes) {
            this(accounts, labels, sizes, null);
        }
    }

    /** An export that ended as if whole. */
    record Export(Digest digest) implements Result {}

    /** The first pages of a component's members; all of them if {@code complete}. */
    record Members(int account, int label, long size, int[] members, boolean complete) implements Result {}

    /**
     * The first pages of an account's distinct links; all of them if {@code whole}.
     *
     * @param kind the only one that was asked for, if any
     * @param firstPage how many links that had
     */
    record OwnLinks(int account, @Nullable String kind, List<Sighted> links, int firstPage, boolean whole)
            implements Result {}

    record Sighted(
            int neighbour,
            String kind,
            long firstMs,
            @Nullable Long lastMs,
            @Nullable Boolean binds) {
        /** Creates one for a reply that has no field {@code binds}, which means that the link binds. */
        public Sighted(int neighbour, String kind, long firstMs, @Nullable Long lastMs) {
            this(neighbour, kind, firstMs, lastMs, null);
        }

        public boolean matches(@Nullable String wantedKind) {
            return wantedKind == null || wantedKind.equals(kind);
        }
    }

    record Top(boolean byGrowth, int limit, int maxSize, List<Ranked> components) implements Result {}

    record Ranked(int label, long size, long growth) {}

    record Path(
            int from, int to, boolean connected, @Nullable List<Hop> links, boolean earliest, List<Integer> unseen)
            implements Result {}

    /** The limits that a search was given. An empty list of kinds means all. A shortest path ignores the hops and the limit. */
    record Search(List<String> kinds, int maxDegree, int hops, int limit) {}

    /** What is near some accounts: one account for a call of {@code /near}, or several for {@code /near-each}. */
    record Near(Search search, List<Surroundings> found) implements Result {}

    /**
     * What is near one account.
     *
     * @param tagged how many have the checker's tag at each distance, or nothing if none has
     * @param accounts null if they were only counted
     */
    record Surroundings(
            int start,
            int reached,
            boolean complete,
            List<Integer> tagged,
            @Nullable List<Nearby> accounts) {}

    record Nearby(
            int account,
            int hops,
            boolean busy,
            boolean tagged,
            @Nullable Hop via) {}

    /** The reply to a search for a shortest path. {@code connected} and {@code links} are null if the search gave up. */
    record ShortestPath(
            Search search,
            int from,
            int to,
            @Nullable Boolean connected,
            @Nullable List<Hop> links,
            List<Integer> unseen)
            implements Result {}

    /** What the retraction of some accounts and pairs would leave. {@code links} is null if there are too many to count. */
    record Preview(
            List<Integer> accounts,
            List<Pair> pairs,
            @Nullable Integer links,
            boolean complete,
            List<Piece> pieces,
            long rest)
            implements Result {}

    /** The links between two accounts, of one kind or else of all. */
    record Pair(int src, int dst, @Nullable String kind) {}

    record Piece(int label, long size) {}

    /** How an account's ring came to be, newest merge first. */
    record RingHistory(
            int account,
            int label,
            long size,
            @Nullable Long formedWindow,
            List<Joined> merges,
            boolean more,
            boolean earliest)
            implements Result {}

    record Joined(long window, int label, @Nullable Long size, Hop link) {}

    /**
     * One window's view of the checker's tag.
     *
     * @param lookedUp the counts of some accounts' rings
     * @param top the labels that rank first, with their counts
     * @param members all with the tag in the ring of the first of those
     */
    record Tagged(List<TagCount> lookedUp, int limit, int maxSize, List<TagCount> top, List<Integer> members)
            implements Result {}

    record TagCount(int account, long count) {}

    record Busiest(int limit, long links, List<Counted> accounts) implements Result {}

    record Counted(int account, long links) {}

    /** What the watchlist's stream said of one window. It is empty for a window that the stream passed over. */
    record Changes(List<Change> changes) implements Result {}

    record Change(int account, int label, long size, int previousLabel, long previousSize) {}

    record Hop(int src, int dst, long timeMs, String kind) {
        public long hash() {
            return Digest.link(src, dst, timeMs, kind);
        }
    }
}
