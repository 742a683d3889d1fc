package dev.windlass.api;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A job in the form that the engine runs: a chain of loops. Every other operator is lowered to these.
 *
 * @param input the format of the source
 * @param build differs between two versions of the job's code or parameters, which never share a window
 */
public record JobPlan(Format<?> input, List<Stage> stages, List<Declaration> declarations, long build) {
    public JobPlan(Format<?> input, List<Stage> stages, List<Declaration> declarations) {
        this(input, stages, declarations, 0);
    }

    /** One loop, and the maps and filters that lead up to it. */
    public record Stage(UnaryOperator<Rows> transform, Loop.Factory loop, boolean incremental, StateUse stateUse) {
        public Stage(UnaryOperator<Rows> transform, Loop.Factory loop, boolean incremental) {
            this(transform, loop, incremental, StateUse.THROUGHOUT);
        }

        public Stage withLoop(Loop.Factory other) {
            return new Stage(transform, other, incremental, stateUse);
        }
    }

    public static JobPlan of(Job job, Map<String, String> parameters) {
        Dataflow flow = new Dataflow(parameters);
        job.define(flow);
        JobPlan plan = flow.plan();
        plan.declared(Aggregate.class).forEach(Aggregate::requireSteadyIdentity);
        return plan;
    }

    /** Returns the number of fields in a row of the source. */
    public int inputWidth() {
        return input.width();
    }

    /** Tells whether a window may be run in {@linkplain Stream.Windowed#iterateIncrementally several passes}. */
    public boolean isIncremental() {
        return stages.size() == 1 && stages.getFirst().incremental();
    }

    /** Tells whether a pass may also finish {@linkplain LaterWindow later windows}. */
    public boolean sharesLoops() {
        return isIncremental()
                && !overlapsWindows()
                && declared(Aggregate.class).stream()
                        .anyMatch(each -> each.name().equals(LaterWindow.SHARING.name()));
    }

    /**
     * Tells whether the job may ask for a pass {@linkplain Finish#awaitClose after a window's close}, even if earlier passes have
     * taken all its input.
     */
    public boolean awaitsClose() {
        return declarations.contains(Finish.AWAITING_CLOSE);
    }

    /** Tells whether a window's first loop may start before the previous window has finished. */
    public boolean overlapsWindows() {
        return stages.getFirst().stateUse() != StateUse.THROUGHOUT;
    }

    /** Returns the declarations of one kind, in the order in which the job made them. */
    public <T extends Declaration> List<T> declared(Class<T> kind) {
        return declarations.stream().filter(kind::isInstance).map(kind::cast).toList();
    }
}
