package dev.windlass.engine.protocol;

import dev.windlass.api.JobPlan;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Rows;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The context of a loop in a cluster that may still have nodes of 0.5.0. */
record UpgradingContext(LoopContext context) implements LoopContext {
    /** Returns a plan whose loops get such a context if they begin during the upgrade. */
    static JobPlan during(BooleanSupplier isUpgrading, JobPlan plan) {
        List<JobPlan.Stage> stages = plan.stages().stream()
                .map(stage -> stage.withLoop(
                        usual -> stage.loop().create(isUpgrading.getAsBoolean() ? new UpgradingContext(usual) : usual)))
                .toList();
        return new JobPlan(plan.input(), stages, plan.declarations(), plan.build());
    }

    @Override
    public boolean isUpgrading() {
        return true;
    }

    @Override
    public long window() {
        return context.window();
    }

    @Override
    public long windowMillis() {
        return context.windowMillis();
    }

    @Override
    public int pass() {
        return context.pass();
    }

    @Override
    public int partition() {
        return context.partition();
    }

    @Override
    public int partitions() {
        return context.partitions();
    }

    @Override
    public Rows rows(String name, int width) {
        return context.rows(name, width);
    }

    @Override
    public KeyedRows keyedRows(String name, int width) {
        return context.keyedRows(name, width);
    }
}
