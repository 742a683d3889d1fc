package dev.windlass.components.contraction;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.stages.ForwardingPhase;
import java.util.List;

/** Lets a test look at each partition's state while a job runs, or spoil it. */
interface LoopWatcher {
    /** Is called at the end of each pass, and of each later window that has shared it. */
    void afterFinish(LoopContext context, Finish finish);

    /** Is called after each superstep but a pass's first. */
    default void afterStep(LoopContext context, Superstep step) {}

    default void afterLog(String line) {}

    default JobPlan watching(JobPlan plan) {
        JobPlan.Stage usual = plan.stages().getFirst();
        JobPlan.Stage stage = usual.withLoop(context -> new Watched(usual.loop().create(context), context, this));
        return new JobPlan(plan.input(), List.of(stage), plan.declarations());
    }

    record Watched(Loop loop, LoopContext context, LoopWatcher watcher) implements Loop {
        @Override
        public void prepare(Rows batch) {
            loop.prepare(batch);
        }

        @Override
        public void entry(Superstep step) {
            loop.entry(logging(step));
        }

        @Override
        public void step(Superstep step) {
            loop.step(logging(step));
            watcher.afterStep(context, step);
        }

        @Override
        public void finish(Finish finish) {
            loop.finish(finish);
            watcher.afterFinish(context, finish);
        }

        @Override
        public void finishLater(LoopContext later, Finish finish) {
            loop.finishLater(later, finish);
            watcher.afterFinish(later, finish);
        }

        private Superstep logging(Superstep step) {
            return new ForwardingPhase(step) {
                @Override
                public void log(String line) {
                    super.log(line);
                    watcher.afterLog(line);
                }
            };
        }
    }
}
