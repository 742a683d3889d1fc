package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Keys;

/**
 * The archive of links that are earlier than the one with which an {@linkplain OldHooks old hook} stores their pair of
 * accounts. The pair's earliest link is the hook's own, or one of its window's corrections. Nothing is added any more.
 *
 * <p>A correction is stored at the partition of its {@link #pairKey}. Rows are sorted by window, and then by {@link #order}.
 */
public final class Corrections {
    public static final int WINDOW = 0;
    public static final int ORDER = 1;
    public static final int SRC = 2;
    public static final int DST = 3;
    public static final int TIME = 4;

    /** The fields above, with the accounts as addresses, and the kind as the row's bytes. */
    public static final ArchiveSpec LINKS = new ArchiveSpec("corrections-v1", TIME + 1);

    private Corrections() {}

    /** Hashes two addresses, whichever comes first. Different pairs may share a key. */
    public static long pairKey(long account, long other) {
        return Keys.mix(account) + Keys.mix(other);
    }

    /** Orders by pass, and then by 32 bits of the key. */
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
