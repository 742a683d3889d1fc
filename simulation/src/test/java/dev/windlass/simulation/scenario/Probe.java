package dev.windlass.simulation.scenario;

import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.util.List;
import java.util.stream.IntStream;

/** Lets a test act just before the calls that the engine makes on a job's loops. */
final class Probe {
    /** A loop's place in its job and cluster. */
    record Place(int stage, long window, int pass, int partition) {}

    interface Listener<T> {
        void before(Place place, T call);
    }

    Listener<Rows> prepare = (_, _) -> {};
    Listener<Superstep> superstep = (_, _) -> {};
    Listener<Finish> finish = (_, _) -> {};

    JobPlan attachTo(JobPlan plan) {
        List<JobPlan.Stage> stages = IntStream.range(0, plan.stages().size())
                .mapToObj(index -> probed(index, plan.stages().get(index)))
                .toList();
        return new JobPlan(plan.input(), stages, plan.declarations());
    }

    private JobPlan.Stage probed(int index, JobPlan.Stage stage) {
        return stage.withLoop(context -> probed(index, context, stage.loop().create(context)));
    }

    private Loop probed(int stage, LoopContext context, Loop loop) {
        Place place = new Place(stage, context.window(), context.pass(), context.partition());
        return new Loop() {
            @Override
            public void prepare(Rows batch) {
                prepare.before(place, batch);
                loop.prepare(batch);
            }

            @Override
            public void entry(Superstep step) {
                superstep.before(place, step);
                loop.entry(step);
            }

            @Override
            public void step(Superstep step) {
                superstep.before(place, step);
                loop.step(step);
            }

            @Override
            public void finish(Finish last) {
                finish.before(place, last);
                loop.finish(last);
            }
        };
    }
}
