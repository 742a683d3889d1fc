package dev.windlass.components.contraction;

/**
 * The highest handles that one partition has seen, in this pass or earlier ones. An attached account does not know how
 * large its parent has grown, so without these a giant's root would often be taken for the lower end of an edge.
 */
final class KnownRanks {
    private final long[] highest = new long[Handle.HASHES];

    /** Returns the highest handle known for the same account. */
    long raise(long handle) {
        int place = Handle.hash(handle);
        long known = highest[place];
        if (handle > known) {
            highest[place] = handle;
            return handle;
        }
        return Handle.isSameAccount(handle, known) ? known : handle;
    }
}
