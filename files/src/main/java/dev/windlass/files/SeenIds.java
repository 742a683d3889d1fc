package dev.windlass.files;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ids of one kind, in bounded memory: integers by their range, and others by their hashes. Past the bound only the
 * smallest hashes are kept, which are the same share of the ids in every kind. Any thread may add.
 */
final class SeenIds {
    private static final int STRIPES = 64;
    private static final int MOST_IN_A_STRIPE =
            (int) Math.min(24_000, Runtime.getRuntime().maxMemory() / 50_000);

    private final LongAccumulator min = new LongAccumulator(Math::min, Long.MAX_VALUE);
    private final LongAccumulator max = new LongAccumulator(Math::max, Long.MIN_VALUE);
    private final List<Stripe> stripes =
            Stream.generate(Stripe::new).limit(STRIPES).toList();

    private static final class Stripe {
        private final LongSet hashes = new LongOpenHashSet();
        private volatile long largest = Long.MAX_VALUE;

        void add(long hash) {
            if (hash <= largest) {
                synchronized (this) {
                    if (hashes.add(hash) && hashes.size() > MOST_IN_A_STRIPE) {
                        long half = largest / 2;
                        largest = half;
                        hashes.removeIf((long kept) -> kept > half);
                    }
                }
            }
        }
    }

    void addInteger(long id) {
        min.accumulate(id);
        max.accumulate(id);
    }

    void addText(long hash) {
        stripes.get(Math.floorMod(hash, STRIPES)).add(hash >>> 1);
    }

    /** Tells whether an id could be among both, once no more are added. */
    boolean overlaps(SeenIds other) {
        return Math.max(min.get(), other.min.get()) <= Math.min(max.get(), other.max.get())
                || IntStream.range(0, STRIPES)
                        .anyMatch(at ->
                                stripes.get(at).hashes.longStream().anyMatch(other.stripes.get(at).hashes::contains));
    }
}
