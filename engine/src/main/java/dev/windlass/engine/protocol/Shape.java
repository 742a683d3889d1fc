package dev.windlass.engine.protocol;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.JobPlan;
import dev.windlass.api.TableSpec;
import dev.windlass.engine.EngineSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * What cannot change once a cluster holds data.
 *
 * @param state the job's tables and archives, each with its width
 */
public record Shape(int partitions, long windowMillis, int inputWidth, List<String> state) {
    public static Shape of(EngineSettings settings, JobPlan job) {
        List<String> state = new ArrayList<>();
        job.declared(TableSpec.class).forEach(table -> state.add(table.name() + "[" + table.width() + "]"));
        job.declared(ArchiveSpec.class).forEach(archive -> state.add(archive.name() + "[" + archive.width() + "]"));
        return new Shape(
                settings.partitions(),
                settings.window().toMillis(),
                job.inputWidth(),
                state.stream().sorted().toList());
    }

    /** Stops a node that would misread the cluster's data. */
    public void requireSameAs(Shape stored) {
        if (!equals(stored)) {
            throw new IllegalStateException("The cluster was created with " + stored.describe()
                    + ", but this node was started with " + describe());
        }
    }

    public String describe() {
        return partitions + " partitions, windows of " + windowMillis + " ms, and a job with " + inputWidth
                + " input fields and the state " + state;
    }
}
