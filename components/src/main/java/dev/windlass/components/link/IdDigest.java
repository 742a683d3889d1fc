package dev.windlass.components.link;

import java.util.Comparator;

/**
 * An id's 64-bit key, and a second hash. For a retracted id that is a hash of its text, or 0 for an integer. For a stamped change of a tag it
 * is a hash of the whole change.
 */
public record IdDigest(long key, long secondHash) {
    public static final Comparator<IdDigest> ORDER =
            Comparator.comparingLong(IdDigest::key).thenComparingLong(IdDigest::secondHash);
}
