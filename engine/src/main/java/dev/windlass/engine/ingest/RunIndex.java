package dev.windlass.engine.ingest;

import dev.windlass.engine.log.Span;
import dev.windlass.engine.wire.StoredFormat;

/**
 * Finds the blocks and the filter of a {@link Run}. Its version is also that of the filter.
 *
 * @param firstHashes each block's least hash, in order
 * @param starts each block's position, and then the one after the last block
 * @param filter where the pieces of the filter are
 */
record RunIndex(long[] firstHashes, long[] starts, int largestBlockBytes, Span filter, long filterBytes) {
    static final StoredFormat<RunIndex> FORMAT =
            new StoredFormat<>("index of verdicts", RunIndex.class, "VerdictIndex");

    /** Returns the blocks that may hold hashes from {@code first} through {@code last}. */
    Span blocksOf(long first, long last) {
        // Keys with one hash may lie on both sides of a block's end.
        int from = Math.max(0, blocksBefore(first, false) - 1);
        return new Span(starts[from], starts[blocksBefore(last, true)]);
    }

    private int blocksBefore(long hash, boolean orAt) {
        int low = 0;
        for (int high = firstHashes.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (firstHashes[middle] < hash || (orAt && firstHashes[middle] == hash)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
