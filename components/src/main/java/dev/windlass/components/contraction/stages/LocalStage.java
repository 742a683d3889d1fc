package dev.windlass.components.contraction.stages;

import dev.windlass.api.Loop;
import dev.windlass.api.Superstep;

/** A stage that is all entry. */
@FunctionalInterface
public interface LocalStage extends Loop {
    @Override
    default void step(Superstep step) {}
}
