package dev.windlass.server.jobs;

import dev.windlass.api.Job;
import java.util.SequencedMap;

/** Jobs that come with the release, and read their input themselves. A jar names its own in {@code META-INF/services}. */
public interface BuiltInJobs {
    /** The first is what a new cluster runs unless it is told otherwise. */
    SequencedMap<String, Job> byName();

    /** Returns what a client is told that sends such a job records. */
    String whereInputGoes();
}
