package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.split.ExpiryRoom;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One pass of the job: the {@link ContractionLoop} alone until the first retraction, and from then on a {@link RetractingPass}. */
final class ComponentsPass implements Loop {
    private final LoopContext context;
    private final Strategy strategy;
    private final boolean expires;
    private final BiFunction<LoopContext, @Nullable Rows, ContractionLoop> contraction;

    /** A flag, set by adding a row: the pass's first superstep has chosen to run as a {@link RetractingPass}. */
    private final Rows staged;

    private @Nullable Loop loop;

    ComponentsPass(
            LoopContext context,
            Strategy strategy,
            boolean expires,
            BiFunction<LoopContext, @Nullable Rows, ContractionLoop> contraction) {
        this.context = context;
        this.strategy = strategy;
        this.expires = expires;
        this.contraction = contraction;
        staged = context.rows("staged", 1);
    }

    @Override
    public void entry(Superstep step) {
        if (RetractingPass.isNeeded(step, context)) {
            staged.add();
        }
        loop().entry(step);
    }

    @Override
    public void step(Superstep step) {
        loop().step(step);
    }

    @Override
    public void finish(Finish finish) {
        loop().finish(finish);
        if (expires) {
            ExpiryRoom.reserve(finish, context.window());
        }
    }

    @Override
    public void finishLater(LoopContext later, Finish finish) {
        loop().finishLater(later, finish);
        if (expires) {
            ExpiryRoom.reserve(finish, later.window());
        }
    }

    private Loop loop() {
        if (loop == null) {
            loop = staged.isEmpty()
                    ? contraction.apply(context, null)
                    : new RetractingPass(context, strategy, contraction);
        }
        return loop;
    }
}
