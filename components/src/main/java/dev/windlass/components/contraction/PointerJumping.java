package dev.windlass.components.contraction;

import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;

/** Points each hooked root at the survivor of its tree. Each round of two supersteps halves the distance left. */
final class PointerJumping {
    private final Hooks hooks;
    private final Climb targets;

    /** Each hook that waits for an answer, and the number of its pointer in {@link #targets}. */
    private final Rows waiting;

    PointerJumping(LoopContext context, Hooks hooks) {
        this.hooks = hooks;
        targets = new Climb(context, "jump-targets");
        waiting = context.rows("jump-waiting", 2);
    }

    /** Takes one superstep's turn, once no more roots will be hooked, and tells whether all here know their survivor. */
    boolean advance(Superstep step) {
        if (!waiting.isEmpty() && !targets.receive(step)) {
            return false;
        }
        for (int row = 0; row < waiting.size(); row++) {
            int target = (int) waiting.get(row, 1);
            long above = targets.handle(target);
            boolean isTop = Handle.address(above) == targets.address(target);
            hooks.setPointer((int) waiting.get(row, 0), isTop ? Handle.ofSurvivor(Handle.address(above)) : above);
        }
        targets.reset(waiting.size() / 2);
        waiting.truncate(0);
        for (int hook = 0; hook < hooks.size(); hook++) {
            if (!Handle.isSurvivor(hooks.pointer(hook))) {
                waiting.add(hook, targets.add(hooks.pointer(hook)));
            }
        }
        Outbox questions = step.outbox(Climb.QUESTIONS);
        for (int target = 0; target < targets.size(); target++) {
            targets.ask(target, questions);
        }
        return waiting.isEmpty();
    }
}
