package dev.windlass.cluster.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a voter tells a starting peer about its disk, for the {@link BootGate}.
 *
 * @param position where the undamaged part of its history ends, or 0 for an empty disk
 * @param reached a position that its disk is known to have held once
 * @param promisedEpoch it follows no leader of an earlier epoch
 * @param active whether it leads or follows, so that a write may be under way
 * @param lineage that of its history, at a position near the end, unless it has none or does not tell
 * @param remembers whether its process has passed the gate, and knows from its memory that the disk has not gone
 *     back since
 * @param excused the voters that the {@link OperatorsWord} on its disk names
 */
record Standing(
        int voter,
        long position,
        long reached,
        long promisedEpoch,
        boolean active,
        Lineage.@Nullable Seen lineage,
        boolean remembers,
        List<Integer> excused) {
    /** Tells whether two voters' histories have forked, because one comes from a clone of the cluster. */
    boolean hasPartedFrom(Standing other) {
        return lineage != null && other.lineage != null && lineage.hasPartedFrom(other.lineage);
    }

    /** Tells whether a set of voters is known to have written to this history. */
    boolean showsWriteBy(int electorate) {
        return lineage != null && lineage.lineage().electorate() >= electorate;
    }

    /** Tells whether this voter may have lost writes, as far as can be seen. A disk that was rolled back looks sound. */
    boolean suspect() {
        return position == 0 || position < reached;
    }
}
