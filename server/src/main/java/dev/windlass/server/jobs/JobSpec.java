package dev.windlass.server.jobs;

import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.SourceFormat;
import dev.windlass.engine.JobCode;
import dev.windlass.examples.Examples;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.ServiceLoader;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A job as a user names it. The names of the components are part of a cluster's stored settings.
 *
 * @param name a bundled job, or a class that implements {@link Job}
 * @param jar the absolute path of the jar that holds the class, or empty
 */
public record JobSpec(String name, String jar, SortedMap<String, String> parameters) {
    /** The version of the API's layout of a loop's state. A loop that was saved with another version starts again. */
    private static final int LOOP_STATE_VERSION = 2;

    /**
     * The version of the state and the messages of the built-in jobs' loops. Nodes with different versions never share a window. It
     * was 0 up to release 0.6.0.
     */
    private static final int BUILT_IN_LOOP_VERSION = 1;

    private static final SequencedMap<String, BuiltInJobs> BUILT_IN = new LinkedHashMap<>();

    static {
        ServiceLoader.load(BuiltInJobs.class)
                .forEach(jobs -> jobs.byName().keySet().forEach(name -> BUILT_IN.put(name, jobs)));
    }

    public static JobSpec named(String name) {
        return new JobSpec(name, "", new TreeMap<>());
    }

    /** Returns the job of a cluster that names none. */
    public static JobSpec usual() {
        return named(BUILT_IN.sequencedKeySet().getFirst());
    }

    /** Returns the job if it is one of the {@link BuiltInJobs}. */
    public Optional<Job> builtIn() {
        return provider().map(jobs -> jobs.byName().get(name));
    }

    public Optional<BuiltInJobs> provider() {
        return Optional.ofNullable(BUILT_IN.get(name));
    }

    /** Lists the built-in jobs for a command's help. */
    public static final class BuiltInNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return BUILT_IN.keySet().iterator();
        }
    }

    /** Returns the options that give this job's jar and parameters. */
    public List<String> arguments() {
        List<String> arguments = new ArrayList<>(jar.isEmpty() ? List.of() : List.of("--jar", jar));
        parameters.forEach((key, value) -> arguments.add("--param=" + key + "=" + value));
        return arguments;
    }

    /** Runs the job's definition, or throws a {@link CommandFailure} that says what is wrong with it. */
    public JobPlan load() {
        try {
            Job job = builtIn().orElseGet(() -> Examples.BY_NAME.get(name));
            if (!jar.isEmpty() && !Files.isRegularFile(Path.of(jar))) {
                throw new CommandFailure(jar + ": no such jar");
            }
            JobJars jars = new JobJars(jar);
            JobPlan plan = JobPlan.of(job != null ? job : instantiate(jars), parameters);
            if (builtIn().isPresent()) {
                return new JobPlan(plan.input(), plan.stages(), plan.declarations(), BUILT_IN_LOOP_VERSION);
            }
            if (!(plan.input() instanceof SourceFormat)) {
                throw new IllegalArgumentException("Its input must come from source(Class), so that it has columns");
            }
            return BuildGuard.around(plan, build(jars));
        } catch (CommandFailure e) {
            throw e;
        } catch (IllegalArgumentException e) {
            throw new CommandFailure("Cannot start " + name + ". " + e.getMessage(), e);
        } catch (Throwable e) {
            Throwable cause = e instanceof InvocationTargetException wrapper ? wrapper.getTargetException() : e;
            throw new CommandFailure(
                    String.valueOf(
                            JobCode.failure("Cannot start " + name, cause).getMessage()),
                    e);
        }
    }

    private Job instantiate(JobJars jars) throws ReflectiveOperationException {
        Class<?> type;
        try {
            type = Class.forName(name, /* initialize= */ false, jars.newLoader());
        } catch (ClassNotFoundException e) {
            throw new CommandFailure(
                    jar.isEmpty()
                            ? "No job is named %s. Choose an example from %s, or name a class and its --jar"
                                    .formatted(Excerpts.quote(name), Examples.BY_NAME.keySet())
                            : jar + " has no class " + name + ". Name it in full, with its package",
                    e);
        }
        if (!Job.class.isAssignableFrom(type)) {
            throw new CommandFailure(name + " does not implement " + Job.class.getName());
        }
        try {
            return type.asSubclass(Job.class).getConstructor().newInstance();
        } catch (NoSuchMethodException | IllegalAccessException e) {
            throw new CommandFailure(name + " must be public, with a public constructor that takes nothing", e);
        }
    }

    /** Returns a hash of all that decides how the job behaves. */
    private long build(JobJars jars) {
        return jars.hash()
                .putString(parameters.toString())
                .putInt(LOOP_STATE_VERSION)
                .getAsLong();
    }
}
