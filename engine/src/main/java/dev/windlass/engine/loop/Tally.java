package dev.windlass.engine.loop;

import java.util.List;

/**
 * What each node adds to a superstep's barrier, and every node gets summed.
 *
 * @param loops one for each window that ran the superstep, oldest first
 * @param cutWanted whether some node asks for the oldest loop to be saved before the next superstep
 * @param usedCache whether the oldest loop has used the cache, which is never saved
 * @param cutFailed whether some node has had no room to save the oldest loop
 */
public record Tally(List<LoopTally> loops, boolean cutWanted, boolean usedCache, boolean cutFailed) {
    public Tally withCut(boolean wanted, boolean failed) {
        return new Tally(loops, wanted, usedCache, failed);
    }

    public long messages() {
        return loops.stream().mapToLong(LoopTally::messages).sum();
    }
}
