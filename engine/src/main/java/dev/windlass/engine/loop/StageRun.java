package dev.windlass.engine.loop;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.Rows;
import dev.windlass.api.StateUse;
import org.jspecify.annotations.Nullable;

/** One of the job's loops in one partition and window: its instance, its input and its loop state. */
final class StageRun {
    private final JobPlan.Stage stage;
    private final LoopState state;
    private final LoopInput input;
    private @Nullable Loop loop;

    StageRun(JobPlan.Stage stage, LoopState state) {
        this.stage = stage;
        this.state = state;
        this.input = new LoopInput(stage.transform());
    }

    void prepare(Rows batch) {
        loop().prepare(input.add(batch));
    }

    LoopInput input() {
        return input;
    }

    StateUse stateUse() {
        return stage.stateUse();
    }

    LoopState state() {
        return state;
    }

    /** Creates the instance at its first use, so that a restored one finds its loop state filled in. */
    Loop loop() {
        if (loop == null) {
            loop = stage.loop().create(state);
        }
        return loop;
    }
}
