package dev.windlass.engine.loop;

import dev.windlass.engine.EngineException;
import java.util.ArrayList;
import java.util.List;

/**
 * What rides on a barrier.
 *
 * @param loops one for each window that ran the superstep, oldest first
 * @param cutWanted whether some node asks for the oldest loop to be saved before the next superstep
 */
public record Tally(List<LoopTally> loops, boolean cutWanted) {
    public Tally plus(Tally other, Catalog catalog) {
        if (loops.size() != other.loops.size()) {
            throw new EngineException(
                    EngineException.Reason.JOB_FAILED,
                    "The nodes run different loops. All must have the same jar and parameters");
        }
        List<LoopTally> sums = new ArrayList<>(loops.size());
        for (int index = 0; index < loops.size(); index++) {
            sums.add(loops.get(index).plus(other.loops.get(index), catalog));
        }
        return new Tally(sums, cutWanted || other.cutWanted);
    }

    public Tally withCutWanted(boolean wanted) {
        return new Tally(loops, wanted);
    }
}
