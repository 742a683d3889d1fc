package dev.windlass.components.contraction;

import dev.windlass.api.Keys;
import dev.windlass.components.contraction.store.Handle;

/**
 * A small cache of the highest rank that one partition has seen in each account's {@link Handle}, in this pass or
 * earlier ones. An attached account does not know how large its parent's ring has grown, so without this a huge ring's
 * root would often be taken for the lower end of an edge.
 */
final class KnownRanks {
    private static final int PLACES = 256;

    private final long[] highest = new long[PLACES];

    /**
     * Returns the handle with the highest rank that is known for the same account, and remembers the given one if it is
     * higher.
     */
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
