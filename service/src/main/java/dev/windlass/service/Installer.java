package dev.windlass.service;

import dev.windlass.api.Job;
import dev.windlass.components.ComponentsJob;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.JobService;
import dev.windlass.server.jobs.BuiltInJobs;
import dev.windlass.service.endpoints.Components;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Gives every node the components job and its calls. */
public final class Installer implements BuiltInJobs, JobService.Provider {
    /** The built-in jobs by name. The map is built once, since every call looks its cluster's job up. */
    private static final SequencedMap<String, Job> JOBS = Collections.unmodifiableSequencedMap(listJobs());

    @Override
    public SequencedMap<String, Job> byName() {
        return JOBS;
    }

    private static SequencedMap<String, Job> listJobs() {
        SequencedMap<String, Job> jobs = new LinkedHashMap<>();
        for (ComponentsJob job : ComponentsJob.values()) {
            jobs.put(job.jobName(), job);
        }
        jobs.putFirst(ComponentsJob.DEFAULT.jobName(), ComponentsJob.DEFAULT);
        return jobs;
    }

    @Override
    public String whereInputGoes() {
        return "This cluster keeps components, and takes links at /v1/links";
    }

    @Override
    public JobService serve(Backend backend) {
        return new Components(backend);
    }
}
