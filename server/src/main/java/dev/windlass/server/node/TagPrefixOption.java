package dev.windlass.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.server.jobs.JobSpec;
import dev.windlass.text.Prefixes;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The prefixes that give ids a tag. They are a parameter of the job, which checks them, so a backup has them too. */
final class TagPrefixOption {
    static final String NAME = "--tag-prefix";
    private static final String PARAMETER = "tag-prefixes";
    static final String CHOICE = Choice.PARAMETER + PARAMETER;

    /**
     * Has each ring count its ids of one type, such as customers, with no call for each id. It is off because only the
     * user knows the prefixes, and tagging every account took a fifth more memory. Turn it on for a new cluster if
     * reads need those counts. See journal/decisions/reads/tags.md.
     */
    @Option(
            names = NAME,
            paramLabel = "NAME=PREFIX",
            description = "Gives each id that starts so the tag NAME. May be repeated. Fixed.")
    private List<String> rules = new ArrayList<>();

    /** Returns a job's prefixes in words. */
    static String of(JobSpec job) {
        return job.builtIn().isPresent() ? job.parameters().getOrDefault(PARAMETER, "(none)") : "(none)";
    }

    JobSpec over(JobSpec job, Map<String, @Nullable String> alsoGiven) {
        if (rules.isEmpty()) {
            return job;
        }
        if (alsoGiven.containsKey(PARAMETER)) {
            throw new IllegalArgumentException("Give %s or %s, not both".formatted(NAME, CHOICE));
        }
        rules.forEach(rule -> Prefixes.requireOne(NAME, rule.substring(rule.indexOf('=') + 1)));
        rules.forEach(rule -> Prefixes.requireNoStar(NAME, rule));
        SortedMap<String, String> parameters = new TreeMap<>(job.parameters());
        parameters.put(
                PARAMETER,
                rules.stream()
                        .distinct()
                        .sorted()
                        .map(rule -> URLEncoder.encode(rule, UTF_8)
                                .replace("+", "%20")
                                .replace("%3D", "=")
                                .replace("%3A", ":"))
                        .collect(Collectors.joining(",")));
        return new JobSpec(job.name(), job.jar(), parameters);
    }
}
