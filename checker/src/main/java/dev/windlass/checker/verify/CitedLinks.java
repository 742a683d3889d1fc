package dev.windlass.checker.verify;

import dev.windlass.checker.history.Result;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** The links that paths and histories cite, and what the replay has shown of them so far. */
final class CitedLinks {
    private final LongSet hashesNotReplayed = new LongOpenHashSet();
    private final Long2LongMap earliestMsByPair = new Long2LongOpenHashMap();

    /** Comes before the replay. */
    void cite(Result.Hop link) {
        hashesNotReplayed.add(link.hash());
        earliestMsByPair.put(pair(link.src(), link.dst()), Long.MAX_VALUE);
    }

    void replay(int src, int dst, long timeMs, long hash) {
        hashesNotReplayed.remove(hash);
        long pair = pair(src, dst);
        if (timeMs < earliestMsByPair.getOrDefault(pair, Long.MIN_VALUE)) {
            earliestMsByPair.put(pair, timeMs);
        }
    }

    boolean wasAccepted(Result.Hop link) {
        return !hashesNotReplayed.contains(link.hash());
    }

    /** Returns the earliest time of a cited link's pair, either way round. */
    long earliestMs(Result.Hop link) {
        return earliestMsByPair.get(pair(link.src(), link.dst()));
    }

    private static long pair(int src, int dst) {
        return (long) Math.min(src, dst) << Integer.SIZE | Integer.toUnsignedLong(Math.max(src, dst));
    }
}
