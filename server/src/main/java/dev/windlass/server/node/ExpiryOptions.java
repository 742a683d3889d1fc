package dev.windlass.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.server.jobs.JobSpec;
import dev.windlass.text.Durations;
import dev.windlass.text.Excerpts;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** When links expire. These are parameters of the job, which checks them, so a backup has them too. */
final class ExpiryOptions {
    static final String NAME = "--expire";
    private static final String NEVER = "never";

    /** A list, quotes or spaces around it would give a kind that no link has, and leave the kind that was meant to {@code *}. */
    private static final Pattern ONE_RULE = Pattern.compile("(?!\\s)(\\*|[^=,;|*'\"]*)(?<!\\s)=[^=]*");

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

    JobSpec over(JobSpec job) {
        SortedMap<String, String> parameters = new TreeMap<>(job.parameters());
        if (rules.equals(List.of(NEVER))) {
            parameters.remove("expire");
        } else if (!rules.isEmpty()) {
            parameters.put(
                    "expire",
                    rules.stream()
                            .map(ExpiryOptions::encode)
                            .distinct()
                            .sorted()
                            .collect(Collectors.joining(",")));
        }
        if (every != null) {
            parameters.put("expire-every", Long.toString(every.toMillis()));
        }
        return new JobSpec(job.name(), job.jar(), parameters);
    }

    /** Tells whether a rule from the command line takes the place of one from a file. */
    static boolean replaces(String given, String inFile) {
        return given.equals(NEVER) || inFile.equals(NEVER) || inFile.startsWith(given.split("=", 2)[0] + "=");
    }

    private static String encode(String rule) {
        if (!ONE_RULE.matcher(rule).matches()) {
            throw new IllegalArgumentException(
                    "%s takes one KIND=AGE, such as device=90d, and not %s. Repeat the option for each kind"
                            .formatted(NAME, Excerpts.quote(rule)));
        }
        int sign = rule.indexOf('=');
        return URLEncoder.encode(rule.substring(0, sign), UTF_8)
                        .replace("+", "%20")
                        .replace("*", "%2A") + "="
                + Durations.parse(rule.substring(sign + 1)).toMillis();
    }
}
