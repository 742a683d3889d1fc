package dev.windlass.engine.sets;

import dev.windlass.api.Keys;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A Bloom filter over the keys of a {@link Run}, which checks one 64-bit word for each key. The young runs are many, and each has
 * few of the keys, so without it most reads of single keys would fetch their blocks for nothing.
 *
 * <p>A filter is never stored. A run gets one once such reads have cost as much as building it does, so a store that nobody reads
 * has none.
 */
final class KeyFilter {
    /** The most heap for one store's filters. The youngest runs get theirs first. */
    private static final long MAX_STORE_BYTES = 1 << 20;

    /** Only runs of up to this many blocks get a filter. Reading one whole takes a few milliseconds, and larger runs are few. */
    private static final int MAX_BLOCKS = 512;

    /** The keys for each 64-bit word of a filter. About one absent key in forty then passes by mistake. */
    private static final int KEYS_PER_WORD = 7;

    private final long[] words;

    private KeyFilter(int keys) {
        words = new long[1 + keys / KEYS_PER_WORD];
    }

    /**
     * Builds filters for the runs that have been read often enough, and drops those of the oldest runs if all together take too much
     * heap. Any thread may call this.
     */
    static void update(RunStore store, List<Run> byAge) {
        long bytes = 0;
        for (Run run : byAge.reversed()) {
            KeyFilter filter = run.filter;
            if (filter == null
                    && bytes < MAX_STORE_BYTES
                    && run.blocks() <= MAX_BLOCKS
                    && run.keyReads > 2 * run.blocks()) {
                run.keyReads = 0;
                filter = of(store, run);
                run.filter = filter;
            }
            if (filter != null && bytes >= MAX_STORE_BYTES) {
                run.filter = null;
            } else if (filter != null) {
                bytes += filter.heapBytes();
            }
        }
    }

    boolean mayHave(long key) {
        long hash = Keys.mix(key);
        return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
    }

    long heapBytes() {
        return (long) words.length * Long.BYTES;
    }

    /**
     * Builds a run's filter. It reads the run twice, to count the keys and then to add them, since a list of the keys would take
     * heap that no budget allows for.
     */
    private static KeyFilter of(RunStore store, Run run) {
        try (RunStore.Reader reader = store.new Reader(run)) {
            IntFunction<KeysOfBlock> blocks = block -> new KeysOfBlock(reader.read(block, block + 1), new Texts());
            KeyFilter filter = new KeyFilter(IntStream.range(0, run.blocks())
                    .map(block -> blocks.apply(block).keys())
                    .sum());
            IntStream.range(0, run.blocks())
                    .forEach(block -> blocks.apply(block).forEachKey(filter::add));
            return filter;
        }
    }

    private void add(long key) {
        long hash = Keys.mix(key);
        words[wordOf(hash)] |= bitsOf(hash);
    }

    private int wordOf(long hash) {
        return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
    }

    /** Returns a key's four bits in its word. No mask is needed, since Java's shifts use only the low six bits of their distance. */
    private static long bitsOf(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    }
}
