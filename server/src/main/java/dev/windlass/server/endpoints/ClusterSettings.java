package dev.windlass.server.endpoints;

import dev.windlass.server.backup.Description;
import dev.windlass.server.input.IdRule;
import dev.windlass.server.jobs.JobSpec;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The settings that are in force just now, beyond the engine's. The defaults are those of a job that runs without a cluster. */
public interface ClusterSettings {
    /** Settings that no cluster stores. */
    record Constant(JobSpec job, IdRule ids) implements ClusterSettings {}

    JobSpec job();

    IdRule ids();

    /** Says in words where nodes were started with other options than the cluster has stored. */
    default List<String> differences() {
        return List.of();
    }

    /** Returns the job's stored parameters, with any change that a majority of the nodes were started with. */
    default SortedMap<String, String> parametersOfMost() {
        return job().parameters();
    }

    /** Returns those of a job's parameters in which a cluster must agree with its backup. */
    default SortedMap<String, String> fixedAmong(SortedMap<String, String> parameters) {
        return parameters;
    }

    /** Returns the job's parameters for a backup. */
    default SortedMap<String, String> parametersToSave() {
        return job().parameters();
    }

    /** Returns a backup's {@link Description#limits}. */
    default SortedMap<String, Long> limits() {
        return new TreeMap<>();
    }

    /** Tells whether the cluster was created to have a backup restored into it, whether or not that has happened. */
    default boolean isForRestore() {
        return false;
    }

    /** Stores a backup's settings as the cluster's. Options that the nodes were given count as changes to those. */
    default void restore(Description backup) throws InterruptedException {}
}
