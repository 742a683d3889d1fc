package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.split.Setbacks;
import dev.windlass.components.contraction.store.Register;

/**
 * Replaces the {@link RetractingPass} while the work for removals {@linkplain Setbacks rests}. It only takes in the window's input, and
 * keeps a copy for a running rebuild. So it cannot fail for anything that a removal does.
 */
final class RestingPass implements Loop {
    private final Loop links;

    RestingPass(LoopContext context, PassPlan plan) {
        links = plan.loopOf(PassPlan.Stage.LINKS, context);
    }

    @Override
    public void entry(Superstep step) {
        links.entry(step);
    }

    @Override
    public void step(Superstep step) {
        links.step(step);
    }

    @Override
    public void finish(Finish finish) {
        links.finish(finish);
        finish.wakeAt(Register.RESTS_UNTIL.get(finish));
    }

    @Override
    public void finishLater(LoopContext later, Finish finish) {
        links.finishLater(later, finish);
        finish.wakeAt(Register.RESTS_UNTIL.get(finish));
    }
}
