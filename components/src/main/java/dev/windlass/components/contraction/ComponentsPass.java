package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.caps.BindingRules;
import dev.windlass.components.contraction.caps.DoubtfulAccounts;
import dev.windlass.components.contraction.removal.RetractedIds;
import dev.windlass.components.contraction.split.ExpiryRoom;
import dev.windlass.components.contraction.split.Mending;
import dev.windlass.components.contraction.split.Removed;
import dev.windlass.components.contraction.split.Setbacks;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One pass of the job: the {@link ContractionLoop} alone until the first retraction, and from then on a {@link RetractingPass}, or a {@link RestingPass} after that has failed. */
final class ComponentsPass implements Loop {
    private final LoopContext context;
    private final Strategy strategy;
    private final boolean expires;
    private final boolean hasCaps;
    private final Mending mending;
    private final BiFunction<LoopContext, @Nullable Rows, ContractionLoop> contraction;

    /** Has a row if the pass's first superstep has found work for removals. Its field is 1 if that work rests. */
    private final Rows staged;

    private @Nullable Loop loop;

    ComponentsPass(
            LoopContext context,
            Strategy strategy,
            boolean expires,
            BindingRules rules,
            BiFunction<LoopContext, @Nullable Rows, ContractionLoop> contraction) {
        this.context = context;
        this.strategy = strategy;
        this.expires = expires;
        hasCaps = rules.hasCaps();
        mending = new Mending(context, rules);
        this.contraction = contraction;
        staged = context.rows("staged", 1);
    }

    @Override
    public void entry(Superstep step) {
        mending.entry(step);
        if (hasCaps) {
            DoubtfulAccounts.followReplay(step, context);
        }
        if (RetractingPass.isNeeded(step, context)) {
            staged.add(Setbacks.review(step, context) ? 1 : 0);
        } else if (RetractedIds.hasAny(step)) {
            // Otherwise the first retraction after a move would have to look up every account in one superstep.
            RetractedIds.keepUp(step, context, new Removed(context));
        }
        loop().entry(step);
        Invariants.checkAgreement(step, context);
    }

    @Override
    public void step(Superstep step) {
        mending.step(step);
        loop().step(step);
        if (!staged.isEmpty()) {
            Invariants.checkAgreement(step, context);
        }
    }

    @Override
    public void finish(Finish finish) {
        loop().finish(finish);
        mending.finish(finish);
        Invariants.checkSizes(finish, context);
        Setbacks.publish(finish, context);
        if (expires) {
            ExpiryRoom.reserve(finish, context.window());
        }
    }

    @Override
    public void finishLater(LoopContext later, Finish finish) {
        loop().finishLater(later, finish);
        mending.finishLater(later, finish);
        Invariants.checkSizes(finish, later);
        Setbacks.publish(finish, later);
        if (expires) {
            ExpiryRoom.reserve(finish, later.window());
        }
    }

    private Loop loop() {
        if (loop == null) {
            loop = staged.isEmpty() ? contraction.apply(context, null) : loopBesideRemovals();
        }
        return loop;
    }

    private Loop loopBesideRemovals() {
        return staged.get(0, 0) == 0
                ? new RetractingPass(context, strategy, contraction)
                : new RestingPass(context, new PassPlan(context, strategy, contraction));
    }
}
