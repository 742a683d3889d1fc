package dev.windlass.server.node;

import static java.util.Objects.requireNonNull;

import dev.windlass.server.backup.Description;
import dev.windlass.server.input.IdRule;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.text.Durations;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A value for one of the {@link Settings} that can change. Both components are part of the stored form.
 *
 * @param option its option, which for a parameter of the job is {@code --param NAME}
 * @param value null for a parameter that is not set, and for raw links that follow {@code --keep}
 */
record Choice(String option, @Nullable String value) {
    static final String GRACE = "--grace";
    static final String FUTURE_WINDOWS = "--future-windows";
    static final String MAX_SUPERSTEPS = "--max-supersteps";
    static final String KEEP = "--keep";
    static final String KEEP_LINKS = "--keep-links";
    static final String LITERAL_IDS = "--literal-ids";
    static final String STRICT_IDS = "--strict-ids";
    static final String ALLOW_ID = "--allow-id";
    static final String JAR = "--jar";
    static final String PARAMETER = "--param ";
    static final String LINK_STORE_PARAMETER = "link-store";
    static final String LINK_STORE = PARAMETER + LINK_STORE_PARAMETER;

    /** The settings that a backup's {@link Description} has among its {@code limits}. */
    static final List<String> LIMITS = List.of(FUTURE_WINDOWS, MAX_SUPERSTEPS, KEEP, KEEP_LINKS);

    static Choice of(String option, Settings settings) {
        return new Choice(option, valuesOf(settings).get(option));
    }

    /** Returns the choices that turn the settings {@code from} into {@code to}. */
    static List<Choice> between(Settings from, Settings to) {
        Map<String, String> before = valuesOf(from);
        Map<String, String> after = valuesOf(to);
        return Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .filter(option -> !Objects.equals(before.get(option), after.get(option)))
                .map(option -> new Choice(option, after.get(option)))
                .toList();
    }

    static List<Choice> allOf(Description backup) {
        Map<String, String> values =
                valuesOf(Duration.ofMillis(backup.graceMillis()), backup.ids(), backup.parameters());
        LIMITS.stream()
                .filter(option -> backup.limits().containsKey(option))
                .forEach(option ->
                        values.put(option, String.valueOf(backup.limits().get(option))));
        return values.entrySet().stream()
                .map(each -> new Choice(each.getKey(), each.getValue()))
                .toList();
    }

    static Settings applyAll(List<Choice> choices, Settings settings) {
        Map<String, String> values = valuesOf(settings);
        choices.forEach(choice -> values.compute(choice.option, (_, _) -> choice.value));
        UnaryOperator<String> valueOf = option -> requireNonNull(values.get(option), option);
        SortedMap<String, String> parameters = new TreeMap<>();
        values.forEach((option, value) -> {
            if (option.startsWith(PARAMETER)) {
                parameters.put(option.substring(PARAMETER.length()), value);
            }
        });
        return new Settings(
                settings.nodes(),
                settings.partitions(),
                settings.window(),
                Durations.parse(valueOf.apply(GRACE)),
                settings.maxRetryWait(),
                settings.clock(),
                new JobSpec(settings.job().name(), valueOf.apply(JAR), parameters),
                Integer.parseInt(valueOf.apply(MAX_SUPERSTEPS)),
                Integer.parseInt(valueOf.apply(FUTURE_WINDOWS)),
                Long.parseLong(valueOf.apply(KEEP)),
                Long.parseLong(values.getOrDefault(KEEP_LINKS, valueOf.apply(KEEP))),
                values.containsKey(KEEP_LINKS),
                new IdRule(
                        Boolean.parseBoolean(valueOf.apply(LITERAL_IDS)),
                        Boolean.parseBoolean(valueOf.apply(STRICT_IDS)),
                        new TreeSet<>(idsIn(valueOf.apply(ALLOW_ID)))));
    }

    boolean isPlainParameter() {
        return option.startsWith(PARAMETER) && !option.equals(LINK_STORE);
    }

    Settings applyTo(Settings settings) {
        return applyAll(List.of(this), settings);
    }

    List<String> arguments() {
        if (option.startsWith(PARAMETER)) {
            return List.of("--param=" + option.substring(PARAMETER.length()) + (value == null ? "" : "=" + value));
        }
        String given = value;
        if (given == null) {
            return List.of();
        }
        return switch (option) {
            case LITERAL_IDS, STRICT_IDS ->
                List.of(Boolean.parseBoolean(given) ? option : "--no" + option.substring(1));
            case ALLOW_ID ->
                idsIn(given).stream().map(id -> ALLOW_ID + "=" + id).toList();
            default -> List.of(option, given);
        };
    }

    /**
     * Returns this setting as an operator would type it, but hides a value that may be secret. Any role may read
     * the result, and a parameter of a user's job may be a secret.
     */
    String inWords(JobSpec job) {
        if (option.startsWith(PARAMETER) && job.builtIn().isEmpty()) {
            return (value == null ? "no " : "one value of ") + option;
        }
        return switch (option) {
            case LINK_STORE -> "--link-store " + Objects.requireNonNullElse(value, "on");
            case KEEP_LINKS -> KEEP_LINKS + " " + Objects.requireNonNullElse(value, "as " + KEEP);
            case ExpiryOptions.AGES -> ExpiryOptions.agesInWords(value);
            case ExpiryOptions.EVERY -> ExpiryOptions.periodInWords(value);
            case ExpiryOptions.FORGETS -> ExpiryOptions.forgettingInWords(value);
            default -> arguments().isEmpty() ? "no " + option : String.join(" ", arguments());
        };
    }

    private static List<String> idsIn(String joined) {
        return joined.isEmpty() ? List.of() : Arrays.asList(joined.split(",", -1));
    }

    private static Map<String, String> valuesOf(Settings settings) {
        Map<String, String> values =
                valuesOf(settings.grace(), settings.ids(), settings.job().parameters());
        values.put(FUTURE_WINDOWS, Integer.toString(settings.futureWindows()));
        values.put(MAX_SUPERSTEPS, Integer.toString(settings.maxSupersteps()));
        values.put(KEEP, Long.toString(settings.keptWindows()));
        if (settings.keepsLinksApart()) {
            values.put(KEEP_LINKS, Long.toString(settings.keptLinkWindows()));
        }
        values.put(JAR, settings.job().jar());
        return values;
    }

    private static Map<String, String> valuesOf(Duration grace, IdRule ids, Map<String, String> parameters) {
        Map<String, String> values = new TreeMap<>();
        values.put(GRACE, Durations.format(grace));
        values.put(LITERAL_IDS, Boolean.toString(ids.literal()));
        values.put(STRICT_IDS, Boolean.toString(ids.strict()));
        values.put(ALLOW_ID, String.join(",", ids.allowed()));
        parameters.forEach((name, value) -> values.put(PARAMETER + name, value));
        return values;
    }
}
