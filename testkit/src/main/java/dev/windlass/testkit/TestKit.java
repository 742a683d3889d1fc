package dev.windlass.testkit;

import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.engine.local.LocalRunner;
import java.util.HashMap;
import java.util.Map;

/** How a job is run in a test. It is immutable, so one can start many runs. */
public final class TestKit {
    /** Low enough that a loop that never ends fails its test within a second or so. */
    private static final int DEFAULT_MAX_SUPERSTEPS = 10_000;

    private final Job job;
    private final Map<String, String> parameters;
    private final LocalRunner.Options options;

    private TestKit(Job job, Map<String, String> parameters, LocalRunner.Options options) {
        this.job = job;
        this.parameters = parameters;
        this.options = options;
    }

    /** Starts from 8 partitions, no crashes, and a limit of 10,000 supersteps. */
    public static TestKit of(Job job) {
        return new TestKit(job, Map.of(), LocalRunner.Options.defaults().withMaxSupersteps(DEFAULT_MAX_SUPERSTEPS));
    }

    public TestKit withParameter(String name, Object value) {
        Map<String, String> all = new HashMap<>(parameters);
        all.put(name, value.toString());
        return new TestKit(job, all, options);
    }

    public TestKit withPartitions(int count) {
        return new TestKit(job, parameters, options.withPartitions(count));
    }

    public TestKit withMaxSupersteps(int limit) {
        return new TestKit(job, parameters, options.withMaxSupersteps(limit));
    }

    /**
     * Has every loop saved before each of its steps, thrown away with all of its window's changes, and restored from the
     * saved bytes. A job whose results then differ keeps something outside its state.
     */
    public TestKit withCrashAtEverySuperstep(boolean crash) {
        return new TestKit(job, parameters, options.withRestoreAtEverySuperstep(crash));
    }

    /** Defines the job, and returns a run with no windows yet. */
    public TestRun start() {
        return new TestRun(JobPlan.of(job, parameters), options);
    }
}
