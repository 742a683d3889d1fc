package dev.windlass.components.contraction.stages;

import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.Superstep;

/** A stage that is all entry. */
@FunctionalInterface
public interface LocalStage extends Loop {
    @Override
    default void step(Superstep step) {}

    /** Returns a loop whose entry begins with a local stage. */
    static Loop before(LocalStage first, Loop loop) {
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                first.entry(step);
                loop.entry(step);
            }

            @Override
            public void step(Superstep step) {
                loop.step(step);
            }

            @Override
            public void finish(Finish finish) {
                loop.finish(finish);
            }
        };
    }
}
