package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Keys;

/**
 * Belongs to the format of early releases. An {@linkplain OldHooks old hook} stores one link between its pair of
 * accounts, and this archive has any earlier links of that pair. The pair's earliest link is the hook's own, or one of
 * its window's corrections. Nothing is added any more.
 *
 * <p>A correction is stored at the partition of its {@link #pairKey}. Rows are sorted by window, and then by
 * {@link #order}.
 */
public final class Corrections {
    public static final int WINDOW = 0;
    public static final int ORDER = 1;
    public static final int SRC = 2;
    public static final int DST = 3;
    public static final int TIME = 4;

    /**
     * The archive of corrections. A row has the fields above, with the accounts as addresses, and the kind as its
     * bytes.
     */
    public static final ArchiveSpec LINKS = new ArchiveSpec("corrections-v1", TIME + 1);

    private Corrections() {}

    /** Hashes two addresses, with the same result in either order. Different pairs may share a key. */
    public static long pairKey(long account, long other) {
        return Keys.mix(account) + Keys.mix(other);
    }

    /** Returns a correction's sort key within its window: the pass, and then 32 bits of its {@link #pairKey}. */
    public static long order(int pass, long pairKey) {
        return (long) pass << Integer.SIZE | Integer.toUnsignedLong((int) pairKey);
    }

    public static int pass(long order) {
        return (int) (order >>> Integer.SIZE);
    }

    public static boolean isSamePair(long account, long other, long src, long dst) {
        return (account == src && other == dst) || (account == dst && other == src);
    }
}
