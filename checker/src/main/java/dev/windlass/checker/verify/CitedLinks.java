package dev.windlass.checker.verify;

import dev.windlass.checker.history.Result;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;

/**
 * The links that paths and histories cite, and what the replay has shown of them so far.
 *
 * <p>Links are replayed in order of time, and of those with one time the cited ones come first. If each of those joins two components, then
 * one rule for ties explains all that was cited, in every read. The check need not know the rule.
 */
final class CitedLinks {
    private final LongSet cited = new LongOpenHashSet();
    private final LongSet accepted = new LongOpenHashSet();
    private final LongSet joined = new LongOpenHashSet();

    // The links of the window that is being replayed.
    private final IntArrayList srcs = new IntArrayList();
    private final IntArrayList dsts = new IntArrayList();
    private final LongArrayList timesMs = new LongArrayList();
    private final LongArrayList hashes = new LongArrayList();

    /** Comes before the replay. */
    void cite(Result.Hop link) {
        cited.add(link.hash());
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
        long[] keys = IntStream.of(order)
                .mapToLong(link -> 2 * timesMs.getLong(link) + (cited.contains(hashes.getLong(link)) ? 0 : 1))
                .toArray();
        LongArrays.radixSortIndirect(order, keys, false);
        for (int link : order) {
            boolean joins = truth.link(srcs.getInt(link), dsts.getInt(link));
            if (keys[link] % 2 == 0) {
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

    /** Forgets all links, so that only those that are {@linkplain #keep kept} count as accepted. */
    void clear() {
        accepted.clear();
    }

    void keep(long hash) {
        if (cited.contains(hash)) {
            accepted.add(hash);
        }
    }

    boolean wasAccepted(Result.Hop link) {
        return accepted.contains(link.hash());
    }

    boolean hasJoined(Result.Hop link) {
        return joined.contains(link.hash());
    }
}
