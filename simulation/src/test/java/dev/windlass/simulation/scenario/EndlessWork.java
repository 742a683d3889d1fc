package dev.windlass.simulation.scenario;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Loop;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.Superstep;
import dev.windlass.simulation.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A job whose every pass needs some supersteps, and takes further ones for as long as it has any to spare. */
class EndlessWork implements Workload, Job {
    private final int neededSupersteps;
    private final boolean isUrgent;

    /** How many supersteps had time to spare, and how many of those came after the needed ones. */
    long withTime;

    long further;

    EndlessWork(int neededSupersteps, boolean isUrgent) {
        this.neededSupersteps = neededSupersteps;
        this.isUrgent = isUrgent;
    }

    @Override
    public void define(Dataflow flow) {
        flow.declare(Finish.WAKE, Finish.URGENT_WORK);
        flow.source(Schema.of(Long.class)).window().iterateIncrementally(context -> new Loop() {
            @Override
            public void entry(Superstep step) {
                step(step);
            }

            @Override
            public void step(Superstep step) {
                boolean isNeeded = step.number() < neededSupersteps;
                boolean hasTime = step.headroom().spareSupersteps() > 0;
                if (hasTime && context.partition() == 0) {
                    withTime++;
                    further += isNeeded ? 0 : 1;
                }
                if (isNeeded || hasTime) {
                    step.voteToContinue();
                }
            }

            @Override
            public void finish(Finish finish) {
                finish.wakeAt(context.window());
                finish.publish(Finish.URGENT_WORK, isUrgent ? 1 : 0);
            }
        });
    }

    @Override
    public JobPlan plan() {
        return JobPlan.of(this, Map.of());
    }

    @Override
    public void addRecord(Rows batch, long time, RandomGenerator random) {
        batch.add(time);
    }

    @Override
    public List<String> read(PublishedWindow window) {
        return List.of();
    }

    @Override
    public Workload.Model newModel() {
        return new Workload.Model() {
            @Override
            public void apply(long window, Rows records) {}

            @Override
            public List<String> facts() {
                return List.of();
            }
        };
    }
}
