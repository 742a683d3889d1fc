package dev.windlass.components.contraction;

import dev.windlass.api.Keys;
import dev.windlass.components.contraction.store.Handle;

/**
 * The highest handles that one partition has seen, in this pass or earlier ones. An attached account does not know how
 * large its parent has grown, so without these a giant's root would often be taken for the lower end of an edge.
 */
final class KnownRanks {
    private static final int PLACES = 256;

    private final long[] highest = new long[PLACES];

    /** Returns the highest handle known for the same account. */
    long raise(long handle) {
        int place = (int) Keys.mix(Handle.address(handle)) & (PLACES - 1);
        long known = highest[place];
        if (handle > known) {
            highest[place] = handle;
            return handle;
        }
        return Handle.isSameAccount(handle, known) ? known : handle;
    }
}
