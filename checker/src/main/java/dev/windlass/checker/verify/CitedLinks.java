package dev.windlass.checker.verify;

import dev.windlass.checker.history.Result;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;

/**
 * The links that paths and histories cite, and what the replay has shown of them so far.
 *
 * <p>Links are replayed in order of time, and of those with one time the cited ones come first. If each of those joins two components, then
 * one rule for ties explains all that was cited, in every read. The check need not know the rule. One that is first cited later may
 * have taken the place of a retracted one, and so comes after that.
 */
final class CitedLinks {
    private static final long NEVER = Long.MAX_VALUE;

    /** For each, the first window in which it was said to be the earliest. */
    private final Long2LongMap cited = new Long2LongOpenHashMap();

    private final LongSet accepted = new LongOpenHashSet();
    private final LongSet joined = new LongOpenHashSet();

    // The links of the window that is being replayed.
    private final IntArrayList srcs = new IntArrayList();
    private final IntArrayList dsts = new IntArrayList();
    private final LongArrayList timesMs = new LongArrayList();
    private final LongArrayList hashes = new LongArrayList();

    /** Comes before the replay. */
    void cite(Result.Hop link, long window, boolean earliest) {
        cited.mergeLong(link.hash(), earliest ? window : NEVER, Math::min);
    }

    /** Takes a link of the next window, in any order. */
    void add(int src, int dst, long timeMs, long hash) {
        srcs.add(src);
        dsts.add(dst);
        timesMs.add(timeMs);
        hashes.add(hash);
    }

    /** Adds the window's links to the components. */
    void replayInto(Components truth) {
        int[] order = IntStream.range(0, hashes.size()).toArray();
        long[] ties =
                hashes.longStream().map(hash -> cited.getOrDefault(hash, NEVER)).toArray();
        LongArrays.radixSortIndirect(order, timesMs.toLongArray(), ties, false);
        for (int link : order) {
            boolean joins = truth.link(srcs.getInt(link), dsts.getInt(link));
            if (cited.containsKey(hashes.getLong(link))) {
                accepted.add(hashes.getLong(link));
                if (joins) {
                    joined.add(hashes.getLong(link));
                }
            }
        }
        srcs.clear();
        dsts.clear();
        timesMs.clear();
        hashes.clear();
    }

    /** Forgets all links, so that only those that are replayed again count as accepted. */
    void clear() {
        accepted.clear();
    }

    boolean wasAccepted(Result.Hop link) {
        return accepted.contains(link.hash());
    }

    boolean hasJoined(Result.Hop link) {
        return joined.contains(link.hash());
    }
}
