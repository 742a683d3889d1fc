package dev.windlass.components.contraction.stages;

import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.Superstep;

/** A stage that does all its work in its first superstep, and sends no messages that it has to wait for. */
@FunctionalInterface
public interface LocalStage extends Loop {
    @Override
    default void step(Superstep step) {}

    /** Returns a loop that runs {@code first} and then {@code loop}, both starting in the same superstep. */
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
