package dev.windlass.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.server.jobs.JobSpec;
import dev.windlass.text.Excerpts;
import dev.windlass.text.KindLists;
import dev.windlass.text.Prefixes;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that say which links make rings. They are passed on as parameters of the job, which checks them, so a backup keeps
 * them too.
 */
public final class BindingOptions {
    private static final String KINDS = "--bind-kinds";
    private static final String CAP = "--cap";
    private static final String KINDS_PARAMETER = "bind-kinds";
    private static final String CAPS_PARAMETER = "caps";

    /** The names of the {@link Choice}s, or stored settings, that these options set. */
    static final List<String> CHOICES = List.of(Choice.PARAMETER + KINDS_PARAMETER, Choice.PARAMETER + CAPS_PARAMETER);

    /**
     * Keeps links of weak kinds, such as payments, from joining everybody into one ring. It is off because only the
     * user knows which kinds mean something. Turn it on for a new cluster whose largest ring would hold most accounts.
     * See journal/decisions/state/links-that-bind.md.
     */
    @Option(
            names = KINDS,
            paramLabel = "K[,K...]",
            description =
                    "Only links of these kinds make rings. An empty K is links without a kind. Fixed. Default: all.")
    private List<String> kindLists = new ArrayList<>();

    /**
     * Keeps an id that many share, such as a public terminal, from joining their rings. It is off because the right cap
     * depends on the data, and it takes 1.2 to 1.5 times the processor time. Turn it on for a new cluster whose largest
     * ring would hold most accounts. See journal/decisions/state/links-that-bind.md.
     */
    @Option(
            names = CAP,
            paramLabel = "PREFIX=N",
            description = "Once an id that starts so has over N neighbours, its new links make no rings."
                    + " * is all other ids. May be repeated. Fixed.")
    private List<String> caps = new ArrayList<>();

    public boolean hasCaps() {
        return !caps.isEmpty();
    }

    public boolean areGiven() {
        return hasCaps() || !kindLists.isEmpty();
    }

    /**
     * Returns the job with these options added as its parameters. Throws an {@link IllegalArgumentException} if they are not valid
     * for it.
     */
    public JobSpec over(JobSpec job, Map<String, @Nullable String> alsoGiven) {
        if (!areGiven()) {
            return job;
        }
        if (!job.name().equals(JobSpec.usual().name())) {
            throw new IllegalArgumentException("%s and %s need the job %s, and not %s"
                    .formatted(KINDS, CAP, JobSpec.usual().name(), job.name()));
        }
        SortedMap<String, String> parameters = new TreeMap<>(job.parameters());
        if (!kindLists.isEmpty()) {
            requireNotGiven(KINDS, KINDS_PARAMETER, alsoGiven);
            parameters.put(KINDS_PARAMETER, encode(KindLists.parse(KINDS, kindLists).stream()));
        }
        if (hasCaps()) {
            requireNotGiven(CAP, CAPS_PARAMETER, alsoGiven);
            parameters.put(CAPS_PARAMETER, encode(caps.stream().map(BindingOptions::plainCap)));
        }
        return new JobSpec(job.name(), job.jar(), parameters);
    }

    /** Maps {@code --bind-kinds} and {@code --cap} to a job's values for them, as text to show to a user. */
    static SortedMap<String, String> of(JobSpec job) {
        return new TreeMap<>(
                Map.of(KINDS, inWords(job, KINDS_PARAMETER, "(all)"), CAP, inWords(job, CAPS_PARAMETER, "(none)")));
    }

    /**
     * Throws an {@link IllegalArgumentException} if these options are combined with {@code --link-store off}, since they need the
     * stored links.
     */
    static void requireLinkStore(Settings settings) {
        Map<String, String> parameters = settings.job().parameters();
        if (settings.lacksLinkStore()
                && (parameters.containsKey(KINDS_PARAMETER) || parameters.containsKey(CAPS_PARAMETER))) {
            throw new IllegalArgumentException("%s and %s cannot be used with --link-store off".formatted(KINDS, CAP));
        }
    }

    private static String inWords(JobSpec job, String parameter, String otherwise) {
        String value = job.builtIn().isPresent() ? job.parameters().get(parameter) : null;
        return value == null
                ? otherwise
                : "'" + URLDecoder.decode(value.replace("+", "%2B").replace("%2C", "\\,"), UTF_8) + "'";
    }

    private static void requireNotGiven(String option, String parameter, Map<String, @Nullable String> alsoGiven) {
        if (alsoGiven.containsKey(parameter)) {
            throw new IllegalArgumentException(
                    "Give %s or %s, not both".formatted(option, Choice.PARAMETER + parameter));
        }
    }

    /**
     * Checks a rule {@code PREFIX=N}, and returns it without leading zeros in the number, since nodes and backups compare rules as
     * text.
     */
    private static String plainCap(String rule) {
        int sign = rule.lastIndexOf('=');
        if (sign <= 0 || !rule.substring(sign + 1).matches("[0-9]{1,9}")) {
            throw new IllegalArgumentException(
                    "%s takes one PREFIX=N, as in device:=10, and not %s".formatted(CAP, Excerpts.quote(rule)));
        }
        Prefixes.requireOne(CAP, rule);
        if (!rule.substring(0, sign).equals("*")) {
            Prefixes.requireNoStar(CAP, rule);
        }
        return rule.substring(0, sign + 1) + Integer.parseInt(rule.substring(sign + 1));
    }

    private static String encode(Stream<String> values) {
        return values.distinct()
                .sorted()
                .map(value -> URLEncoder.encode(value, UTF_8)
                        .replace("+", "%20")
                        .replace("%3D", "=")
                        .replace("%3A", ":"))
                .collect(Collectors.joining(","));
    }
}
