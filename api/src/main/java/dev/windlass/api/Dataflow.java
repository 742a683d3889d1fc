package dev.windlass.api;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Collects a job's definition: one source, and one chain of operators that follows it. */
public final class Dataflow {
    private final Map<String, String> parameters;
    private final Map<String, Declaration> declarations = new LinkedHashMap<>();
    private final List<JobPlan.Stage> stages = new ArrayList<>();
    private int inputWidth;

    Dataflow(Map<String, String> parameters) {
        this.parameters = Map.copyOf(parameters);
    }

    /** Returns a setting that the job was started with. */
    public Optional<String> parameter(String name) {
        return Optional.ofNullable(parameters.get(name));
    }

    /** Makes channels, aggregates, tables, archives and queries available to the job's loops and readers. */
    public void declare(Declaration... parts) {
        for (Declaration part : parts) {
            Declaration earlier = declarations.putIfAbsent(part.name(), part);
            if (earlier != null && !earlier.equals(part)) {
                throw new IllegalArgumentException("The job declares two things named '" + part.name() + "'");
            }
        }
    }

    /**
     * Returns the records that clients send. Field 0 of each is its time, in milliseconds since 1970. They are spread
     * over the partitions batch by batch, whatever their content.
     */
    public <T> Stream<T> source(Format<T> format) {
        if (inputWidth != 0) {
            throw new IllegalStateException("A job has only one source");
        }
        inputWidth = format.width();
        return new Stream<>(this, 0, format, UnaryOperator.identity());
    }

    void addStage(int position, JobPlan.Stage stage) {
        if (position != stages.size()) {
            throw new IllegalStateException("A stream can feed only one operator: a job is a single chain");
        }
        stages.add(stage);
    }

    JobPlan plan() {
        if (stages.isEmpty()) {
            throw new IllegalStateException("The job does nothing: end its stream with iterate or sink");
        }
        return new JobPlan(inputWidth, List.copyOf(stages), List.copyOf(declarations.values()));
    }
}
