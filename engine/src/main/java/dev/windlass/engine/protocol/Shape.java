package dev.windlass.engine.protocol;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.JobPlan;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.TableSpec;
import dev.windlass.engine.EngineSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What cannot change once a cluster holds data, except that a job may gain archives, sets, and tables that may start empty.
 *
 * @param state the job's tables and archives, each with its width, and its sets
 */
public record Shape(int partitions, long windowMillis, int inputWidth, List<String> state) {
    public static Shape of(EngineSettings settings, JobPlan job) {
        List<String> state = new ArrayList<>();
        job.declared(TableSpec.class).forEach(table -> state.add(entry(table)));
        job.declared(ArchiveSpec.class).forEach(archive -> state.add(entry(archive)));
        job.declared(SetsSpec.class).forEach(sets -> state.add(entry(sets)));
        return new Shape(
                settings.partitions(),
                settings.window().toMillis(),
                job.inputWidth(),
                state.stream().sorted().toList());
    }

    /** Returns the shape that data of this one has once a job has opened it: what it lacks and may gain starts empty. */
    public Shape withGainsOf(JobPlan job) {
        Stream<String> gained = Stream.concat(
                Stream.concat(
                        job.declared(ArchiveSpec.class).stream().map(Shape::entry),
                        job.declared(SetsSpec.class).stream().map(Shape::entry)),
                job.declared(TableSpec.class).stream()
                        .filter(TableSpec::mayStartEmpty)
                        .map(Shape::entry));
        return new Shape(
                partitions,
                windowMillis,
                inputWidth,
                Stream.concat(state.stream(), gained).distinct().sorted().toList());
    }

    /** Stops a node that would misread the cluster's data. */
    public void requireSameAs(Shape stored) {
        if (!state.equals(stored.state)) {
            throw new IllegalStateException("A cluster's job cannot change its input or its stores. This one adds "
                    + stateNotIn(stored) + " and lacks " + stored.stateNotIn(this)
                    + ". Start the earlier job again, or run this one on a new cluster");
        }
        if (!equals(stored)) {
            throw new IllegalStateException("The cluster was created with " + stored.describe()
                    + ", but this node was started with " + describe());
        }
    }

    private List<String> stateNotIn(Shape other) {
        return state.stream().filter(part -> !other.state.contains(part)).toList();
    }

    public String describe() {
        return partitions + " partitions, windows of " + windowMillis + " ms, and a job with " + inputWidth
                + " input fields and the state " + state;
    }

    private static String entry(TableSpec table) {
        return table.name() + "[" + table.width() + "]";
    }

    private static String entry(SetsSpec sets) {
        return sets.name() + "{}";
    }

    private static String entry(ArchiveSpec archive) {
        return archive.name() + "[" + archive.width() + "]";
    }
}
