package dev.windlass.files;

import dev.windlass.api.Keys;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/**
 * The type that each id has had, in bounded memory. Past the bound only the smallest hashes of ids are kept, so that a
 * share of the ids is still followed through all rows. For any thread.
 */
final class IdTypes {
    private static final int MOST_IDS =
            (int) Math.min(1_500_000, Runtime.getRuntime().maxMemory() / 800);

    private final Long2IntMap types = new Long2IntOpenHashMap();
    private volatile long largest = Long.MAX_VALUE;

    /** Tells whether this is the only type that the id is known to have had. */
    boolean add(String id, String type) {
        byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
        long hash = Keys.hash(utf8, 0, utf8.length) >>> 1;
        return hash > largest || add(hash, type.toLowerCase(Locale.ROOT).hashCode());
    }

    private synchronized boolean add(long id, int type) {
        boolean isOnly = types.computeIfAbsent(id, (long _) -> type) == type;
        if (types.size() > MOST_IDS) {
            long half = largest / 2;
            largest = half;
            types.keySet().removeIf((long kept) -> kept > half);
        }
        return isOnly;
    }
}
