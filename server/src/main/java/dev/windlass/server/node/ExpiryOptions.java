package dev.windlass.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.server.jobs.JobSpec;
import dev.windlass.text.Durations;
import dev.windlass.text.Excerpts;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that say when links expire, and whether their accounts are forgotten with them. They are passed on as parameters of
 * the job, which checks them, so a backup keeps them too.
 */
final class ExpiryOptions {
    static final String NAME = "--expire";
    private static final String AGES_PARAMETER = "expire";
    private static final String EVERY_PARAMETER = "expire-every";
    private static final String FORGETS_PARAMETER = "forget-unlinked";
    static final String AGES = Choice.PARAMETER + AGES_PARAMETER;
    static final String EVERY = Choice.PARAMETER + EVERY_PARAMETER;
    static final String FORGETS = Choice.PARAMETER + FORGETS_PARAMETER;
    private static final String OTHER_KINDS = "*";
    private static final String NEVER = "never";

    /**
     * Matches exactly one rule, {@code KIND=AGE}. A list of rules, or quotes or spaces around one, would be read as a kind that no
     * link has, and the intended kind would fall under {@code *}.
     */
    private static final Pattern ONE_RULE =
            Pattern.compile("(?!\\s|\\\\\\*=)(\\*|(?:\\\\[=,;|*'\"]|[^=,;|*'\"])*)(?<!\\s)=[^=]*");

    private static final Pattern ESCAPE = Pattern.compile("\\\\(?=[=,;|*'\"])");

    /**
     * With it, a graph of steady size takes steady disk, and old links stop gluing rings together. It is off because it changes answers, and
     * only users know the ages. Turn it on for a cluster that is to run for years. See journal/decisions/state/finding-what-expires.md.
     */
    @Option(
            names = NAME,
            paramLabel = "KIND=AGE",
            description =
                    "Retracts each link of that kind once it has not been seen for so long. * is all other kinds. May be repeated. 'never' ends it.")
    private List<String> rules = new ArrayList<>();

    @Option(
            names = "--expire-every",
            paramLabel = "DURATION",
            description = "How often links expire, in the windows' time. Default: 1h.")
    private @Nullable Duration every;

    /**
     * It bounds the memory of ids that are seen only once. It is off because it changes answers: such an id no longer exists,
     * instead of being a ring of one. Turn it on wherever ids come and go. See journal/decisions/state/forgetting-accounts.md.
     */
    @Option(
            names = "--forget-unlinked",
            negatable = true,
            description = "Forget each account whose last link expires, until a link names it again. Default: off.")
    private @Nullable Boolean forgets;

    /** Returns the {@link Choice}s that these options make. */
    Stream<String> named() {
        return Stream.of(rules.isEmpty() ? null : AGES, every == null ? null : EVERY, forgets == null ? null : FORGETS)
                .filter(Objects::nonNull);
    }

    /** Returns a built-in job's parameters without those of these options. */
    static SortedMap<String, String> leftOutOf(SortedMap<String, String> parameters) {
        SortedMap<String, String> others = new TreeMap<>(parameters);
        others.keySet().removeAll(Set.of(AGES_PARAMETER, EVERY_PARAMETER, FORGETS_PARAMETER));
        return others;
    }

    /** Replaces a job's rules. Those of other kinds that were {@code alsoGiven} as parameters stay. */
    JobSpec over(JobSpec job, Map<String, @Nullable String> alsoGiven) {
        SortedMap<String, String> parameters = new TreeMap<>(job.parameters());
        if (every != null) {
            parameters.put(EVERY_PARAMETER, Long.toString(every.toMillis()));
        }
        JobSpec timed = new JobSpec(job.name(), job.jar(), parameters);
        if (forgets != null) {
            timed = withParameter(timed, FORGETS_PARAMETER, forgets ? "true" : null);
        }
        if (rules.isEmpty()) {
            return timed;
        }
        Map<String, Long> ages = new TreeMap<>();
        if (!rules.equals(List.of(NEVER))) {
            rules.forEach(rule -> addRule(rule, ages));
            agesIn(alsoGiven.get(AGES_PARAMETER)).forEach(ages::putIfAbsent);
        }
        return withAges(timed, ages);
    }

    /**
     * Combines two jobs' settings so that the least is removed: each kind gets the longer of its two ages, and accounts are
     * forgotten only if both jobs do that.
     */
    static JobSpec removingLeast(JobSpec job, JobSpec other) {
        if (job.builtIn().isEmpty()) {
            return job;
        }
        JobSpec aged = withLongestAges(job, other);
        return forgets(job) && !forgets(other) ? withParameter(aged, FORGETS_PARAMETER, null) : aged;
    }

    private static boolean forgets(JobSpec job) {
        return Boolean.parseBoolean(job.parameters().get(FORGETS_PARAMETER));
    }

    private static JobSpec withLongestAges(JobSpec job, JobSpec other) {
        String ours = job.parameters().get(AGES_PARAMETER);
        String theirs = other.parameters().get(AGES_PARAMETER);
        if (Objects.equals(ours, theirs)) {
            return job;
        }
        Map<String, Long> one = agesIn(ours);
        Map<String, Long> another = agesIn(theirs);
        Map<String, Long> longest = new TreeMap<>();
        Stream.concat(one.keySet().stream(), another.keySet().stream())
                .forEach(kind -> longest.put(kind, Math.max(ageOf(kind, one), ageOf(kind, another))));
        longest.values().removeIf(age -> age == Long.MAX_VALUE);
        return withAges(job, longest);
    }

    static String agesInWords(@Nullable String parameter) {
        return parameter == null
                ? NAME + " " + NEVER
                : agesIn(parameter).entrySet().stream()
                        .map(rule ->
                                NAME + " " + rule.getKey() + "=" + Durations.format(Duration.ofMillis(rule.getValue())))
                        .collect(Collectors.joining(" "));
    }

    static String periodInWords(@Nullable String parameter) {
        return parameter == null
                ? "no --expire-every"
                : "--expire-every " + Durations.format(Duration.ofMillis(Long.parseLong(parameter)));
    }

    static String forgettingInWords(@Nullable String parameter) {
        return (Boolean.parseBoolean(parameter) ? "--" : "--no-") + FORGETS_PARAMETER;
    }

    /** Tells whether a rule from the command line takes the place of one from a file. */
    static boolean replaces(String given, String inFile) {
        return given.equals(NEVER) || inFile.equals(NEVER) || kindIn(inFile).equals(kindIn(given));
    }

    private static String kindIn(String rule) {
        return ESCAPE.matcher(rule.substring(0, Math.max(0, rule.lastIndexOf('='))))
                .replaceAll("");
    }

    private static void addRule(String rule, Map<String, Long> ages) {
        if (!ONE_RULE.matcher(rule).matches()) {
            throw new IllegalArgumentException(
                    "%s takes one KIND=AGE, such as device=90d, and not %s. Repeat the option for each kind, and put a backslash before any of =,;|*'\" in a kind"
                            .formatted(NAME, Excerpts.quote(rule)));
        }
        String kind = kindIn(rule);
        long age = Durations.parse(rule.substring(rule.lastIndexOf('=') + 1)).toMillis();
        if (ages.computeIfAbsent(kind, _ -> age) != age) {
            throw new IllegalArgumentException(NAME + " gives the kind " + Excerpts.quote(kind) + " two ages");
        }
    }

    private static long ageOf(String kind, Map<String, Long> ages) {
        return ages.getOrDefault(kind, ages.getOrDefault(OTHER_KINDS, Long.MAX_VALUE));
    }

    private static Map<String, Long> agesIn(@Nullable String parameter) {
        Map<String, Long> ages = new TreeMap<>();
        for (String rule : parameter == null ? new String[0] : parameter.split(",", -1)) {
            int sign = rule.lastIndexOf('=');
            if (sign < 0) {
                throw new IllegalArgumentException(AGES + " takes KIND=MILLISECONDS, and not " + Excerpts.quote(rule));
            }
            ages.put(
                    URLDecoder.decode(rule.substring(0, sign).replace("+", "%2B"), UTF_8),
                    Long.parseLong(rule.substring(sign + 1)));
        }
        return ages;
    }

    private static JobSpec withAges(JobSpec job, Map<String, Long> ages) {
        String encoded = ages.entrySet().stream()
                .map(rule -> URLEncoder.encode(rule.getKey(), UTF_8)
                                .replace("+", "%20")
                                .replace("*", "%2A") + "=" + rule.getValue())
                .sorted()
                .collect(Collectors.joining(","));
        return withParameter(job, AGES_PARAMETER, ages.isEmpty() ? null : encoded);
    }

    private static JobSpec withParameter(JobSpec job, String name, @Nullable String value) {
        SortedMap<String, String> parameters = new TreeMap<>(job.parameters());
        parameters.compute(name, (_, _) -> value);
        return new JobSpec(job.name(), job.jar(), parameters);
    }
}
