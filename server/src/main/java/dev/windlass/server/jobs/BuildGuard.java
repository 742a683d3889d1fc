package dev.windlass.server.jobs;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Declaration;
import dev.windlass.api.Finish;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps two builds of a job from being mixed in one run of a loop, whether on two nodes or by resuming a loop that
 * the older build saved. Either fails the attempt. The next attempt starts from the last published window, and so
 * succeeds once all nodes agree.
 */
record BuildGuard(Loop loop, long build) implements Loop {
    private static final Aggregate LOWEST = Aggregate.min("windlass.lowest-build");
    private static final Aggregate HIGHEST = Aggregate.max("windlass.highest-build");

    static JobPlan around(JobPlan plan, long build) {
        List<Declaration> declarations = new ArrayList<>(List.of(LOWEST, HIGHEST));
        declarations.addAll(plan.declarations());
        List<JobPlan.Stage> stages = plan.stages().stream()
                .map(stage ->
                        stage.withLoop(context -> new BuildGuard(stage.loop().create(context), build)))
                .toList();
        return new JobPlan(plan.input(), stages, List.copyOf(declarations), build);
    }

    @Override
    public void prepare(Rows batch) {
        loop.prepare(batch);
    }

    @Override
    public void entry(Superstep step) {
        announce(step);
        loop.entry(step);
    }

    @Override
    public void step(Superstep step) {
        check(step);
        announce(step);
        loop.step(step);
    }

    @Override
    public void finish(Finish finish) {
        check(finish);
        loop.finish(finish);
    }

    @Override
    public void finishLater(LoopContext later, Finish finish) {
        loop.finishLater(later, finish);
    }

    private void announce(Superstep step) {
        step.contribute(LOWEST, build);
        step.contribute(HIGHEST, build);
    }

    /**
     * Throws unless the last superstep ran with this build everywhere. Aggregates are saved with a loop, so this
     * also sees which build saved it.
     */
    private void check(LoopPhase phase) {
        if (phase.aggregated(LOWEST) != build || phase.aggregated(HIGHEST) != build) {
            throw new IllegalStateException(
                    "The last superstep ran with another jar or other parameters. All nodes must have the same");
        }
    }
}
