package dev.windlass.cli.jobs;

import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Superstep;
import dev.windlass.examples.Examples;
import dev.windlass.examples.ShortestPaths;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs {@link Validation} n in window n, so that one cluster can check them all. A file {@code kill} in the nodes' working
 * directory is taken by the owner of the last partition, which then dies in the middle of a loop.
 */
public final class AllValidations implements Job {
    private static final int DEADLY_SUPERSTEP = 3;
    private static final int KILLED = 137;

    @Override
    public void define(Dataflow flow) {
        List<Loop.Factory> loops = new ArrayList<>();
        for (Validation validation : Validation.ALL) {
            // Parts are named by their number, so unused ones in front keep each example's names apart.
            List<Channel> padding = IntStream.range(0, 100 * loops.size())
                    .mapToObj(n -> Channel.byKey("padding" + n, 1))
                    .toList();
            JobPlan plan = JobPlan.of(
                    inner -> {
                        padding.forEach(inner::declare);
                        Examples.BY_NAME.get(validation.job()).define(inner);
                    },
                    validation.parameters());
            plan.declarations().stream().skip(padding.size()).forEach(flow::declare);
            loops.add(plan.stages().getFirst().loop());
        }
        // An unweighted edge is the first fields of a weighted one.
        flow.source(ShortestPaths.WeightedEdge.class)
                .window()
                .iterate(context -> new Mortal(
                        loops.get((int) (context.window() % loops.size())).create(context), context));
    }

    private record Mortal(Loop loop, LoopContext context) implements Loop {
        @Override
        public void entry(Superstep step) {
            loop.entry(step);
        }

        @Override
        public void step(Superstep step) {
            loop.step(step);
            if (step.number() == DEADLY_SUPERSTEP
                    && context.partition() == context.partitions() - 1
                    && Path.of("kill").toFile().delete()) {
                Runtime.getRuntime().halt(KILLED);
            }
        }

        @Override
        public void finish(Finish finish) {
            loop.finish(finish);
        }
    }
}
