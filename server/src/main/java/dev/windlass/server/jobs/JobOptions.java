package dev.windlass.server.jobs;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that go with a job's name. */
public final class JobOptions {
    @Option(names = "--jar", paramLabel = "J", description = "The jar that holds the job's class and its libraries.")
    private @Nullable Path jar;

    @Option(
            names = "--param",
            paramLabel = "NAME=VALUE",
            mapFallbackValue = Option.NULL_VALUE,
            description = "A setting for the job. May be repeated. NAME alone drops one that a cluster has stored.")
    private Map<String, @Nullable String> parameters = new TreeMap<>();

    @Option(
            names = "--max-supersteps",
            paramLabel = "N",
            description = "A loop that needs more fails, and publishes nothing. Default: 1000000.")
    private @Nullable Integer maxSupersteps;

    /** Returns the parameters that were given, with null for one that is to be dropped. */
    public Map<String, @Nullable String> parameters() {
        return parameters;
    }

    public boolean limitsSupersteps() {
        return maxSupersteps != null;
    }

    /** Refuses a name without a value, unless it drops one of a job's parameters. */
    public void requireValues(JobSpec base) {
        parameters.forEach((parameter, value) -> {
            if (value == null && !base.parameters().containsKey(parameter)) {
                throw new CommandFailure("--param " + Excerpts.quote(parameter) + " needs a value, as in NAME=VALUE");
            }
        });
    }

    /** Returns a job with these options, and with those of {@code base} for what was left out. */
    public JobSpec over(JobSpec base, String name) {
        requireValues(base);
        return overStored(base, name);
    }

    /** Like {@link #over}, for options that an earlier start may have had too, and whose parameters are then dropped already. */
    public JobSpec overStored(JobSpec base, String name) {
        SortedMap<String, String> all = new TreeMap<>(base.parameters());
        parameters.forEach((parameter, value) -> all.compute(parameter, (_, _) -> value));
        return new JobSpec(
                name,
                jar == null ? base.jar() : jar.toAbsolutePath().normalize().toString(),
                all);
    }

    public int maxSupersteps(int otherwise) {
        return Objects.requireNonNullElse(maxSupersteps, otherwise);
    }
}
