package dev.windlass.engine.loop;

import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.Rows;
import dev.windlass.api.StateUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of the job's loops in one partition and window: its instance, its input and its loop state. */
final class StageRun {
    private final JobPlan.Stage stage;
    private final LoopState state;
    private final List<Rows> input = new ArrayList<>();
    private @Nullable Loop loop;

    StageRun(JobPlan.Stage stage, LoopState state) {
        this.stage = stage;
        this.state = state;
    }

    void prepare(Rows batch) {
        loop().prepare(addInput(batch));
    }

    /** Passes a batch through the maps and filters that precede the loop, and keeps the result as input. */
    Rows addInput(Rows batch) {
        Rows transformed = Objects.requireNonNull(stage.transform().apply(batch));
        input.add(transformed);
        return transformed;
    }

    List<Rows> input() {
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
