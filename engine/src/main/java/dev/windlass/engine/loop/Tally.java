package dev.windlass.engine.loop;

import java.util.List;

/**
 * What rides on a barrier.
 *
 * @param loops one for each window that ran the superstep, oldest first
 * @param cutWanted whether some node asks for the oldest loop to be saved before the next superstep
 * @param usedCache whether the oldest loop has used the cache, which no cut holds
 */
public record Tally(List<LoopTally> loops, boolean cutWanted, boolean usedCache) {
    public Tally withCutWanted(boolean wanted) {
        return new Tally(loops, wanted, usedCache);
    }
}
