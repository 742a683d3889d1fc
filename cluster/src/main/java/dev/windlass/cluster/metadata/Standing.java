package dev.windlass.cluster.metadata;

/**
 * What a voter tells a peer that is at the boot gate.
 *
 * @param position where the whole part of its history ends, or 0 for an empty disk
 * @param reached a position that its disk is known to have held once
 * @param promisedEpoch it follows no leader of an earlier epoch
 * @param active whether it leads or follows, so that a write may be under way
 */
record Standing(int voter, long position, long reached, long promisedEpoch, boolean active) {
    /** Tells whether this voter may have lost writes, as far as can be seen. A disk that was rolled back looks sound. */
    boolean suspect() {
        return position == 0 || position < reached;
    }
}
