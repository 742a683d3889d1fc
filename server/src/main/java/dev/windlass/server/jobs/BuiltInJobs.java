package dev.windlass.server.jobs;

import dev.windlass.api.Job;
import java.util.SequencedMap;

/** Jobs that come with the release, and read their input themselves. A jar names its own in {@code META-INF/services}. */
public interface BuiltInJobs {
    /** Returns the jobs by name. The first is what a new cluster runs unless it is told otherwise. */
    SequencedMap<String, Job> byName();

    /** Returns the message for a client that sends records to such a job, which says where its input goes instead. */
    String whereInputGoes();
}
