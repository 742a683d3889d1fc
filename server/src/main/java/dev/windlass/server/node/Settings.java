package dev.windlass.server.node;

import dev.windlass.cluster.NodeList;
import dev.windlass.engine.Allowances;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Keeping;
import dev.windlass.server.backup.Description;
import dev.windlass.server.input.IdRule;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * What all nodes of a cluster have in common. The names of the components are part of the stored form.
 *
 * @param keepsLinksApart whether {@code --keep-links} has a value of its own, and so does not follow {@code --keep}
 */
public record Settings(
        int nodes,
        int partitions,
        Duration window,
        Duration grace,
        Duration maxRetryWait,
        ClockMode clock,
        JobSpec job,
        int maxSupersteps,
        int futureWindows,
        long keptWindows,
        long keptLinkWindows,
        boolean keepsLinksApart,
        IdRule ids) {

    /**
     * The version of the stored settings. From 4 on, a cluster has a {@link SettingsRecord}. From 5 on, its {@link IdRule} may be
     * strict.
     */
    static final int FORMAT_VERSION = 5;

    static final Duration DEFAULT_GRACE = Duration.ofSeconds(5);

    private record Stored(int version, Settings settings) {}

    public Settings {
        keepsLinksApart = keepsLinksApart || keptLinkWindows != keptWindows;
    }

    /** Returns the defaults for everything but the arguments. */
    public static Settings of(int nodes, Duration window, Duration grace, JobSpec job) {
        if (nodes < 1 || nodes > NodeList.MAX_NODES) {
            throw new IllegalArgumentException("A cluster has 1 to " + NodeList.MAX_NODES + " nodes, not " + nodes);
        }
        EngineSettings engine = EngineSettings.of(nodes, window, grace, ClockMode.WALL);
        return new Settings(
                nodes,
                engine.partitions(),
                window,
                engine.grace(),
                engine.maxRetryWait(),
                engine.clock(),
                job,
                engine.maxSupersteps(),
                engine.futureWindows(),
                engine.keptWindows(),
                engine.keptInputWindows(),
                /* keepsLinksApart= */ false,
                IdRule.STRICT);
    }

    /** Returns the settings for running a file through a job, or throws an {@link IllegalArgumentException}. */
    public static Settings forOneRun(int nodes, Duration window, JobSpec job, int maxSupersteps) {
        Settings usual = of(nodes, window, Duration.ZERO, job);
        Settings settings = new Settings(
                nodes,
                usual.partitions,
                window,
                usual.grace,
                usual.maxRetryWait,
                ClockMode.MANUAL,
                job,
                maxSupersteps,
                usual.futureWindows,
                1,
                1,
                /* keepsLinksApart= */ false,
                IdRule.LITERAL);
        var _ = settings.forEngine();
        return settings;
    }

    /** Returns these settings for a cluster that keeps so many windows, and their links. */
    public Settings keeping(long windows) {
        return with(new Allowances(grace, futureWindows, maxSupersteps, new Keeping(windows, windows)));
    }

    /** Returns these settings for a cluster whose windows wait so long for senders that are not named writers. */
    public Settings waitingForRetries(Duration longest) {
        return with(allowances(), longest, job, ids);
    }

    /** Returns these settings with the default number of partitions for nodes that can each use {@code cores} cores. */
    Settings forLoopCores(int cores) {
        return new Settings(
                nodes,
                EngineSettings.defaultPartitions(nodes, cores),
                window,
                grace,
                maxRetryWait,
                clock,
                job,
                maxSupersteps,
                futureWindows,
                keptWindows,
                keptLinkWindows,
                keepsLinksApart,
                ids);
    }

    Settings with(Allowances next) {
        return with(next, maxRetryWait, job, ids);
    }

    Settings with(JobSpec next) {
        return with(allowances(), maxRetryWait, next, ids);
    }

    Settings with(IdRule next) {
        return with(allowances(), maxRetryWait, job, next);
    }

    /** Returns these settings, relaxed so that they close, delete and expire nothing that the others would not. */
    Settings removingNoMoreThan(Settings other) {
        return with(allowances().or(other.allowances())).with(ExpiryOptions.removingLeast(job, other.job));
    }

    boolean lacksLinkStore() {
        return job.builtIn().isPresent() && "off".equals(job.parameters().get(Choice.LINK_STORE_PARAMETER));
    }

    private Settings with(Allowances next, Duration nextRetryWait, JobSpec nextJob, IdRule nextIds) {
        return new Settings(
                nodes,
                partitions,
                window,
                next.grace(),
                nextRetryWait,
                clock,
                nextJob,
                next.maxSupersteps(),
                next.futureWindows(),
                next.kept().windows(),
                next.kept().linkWindows(),
                keepsLinksApart,
                nextIds);
    }

    Allowances allowances() {
        return new Allowances(grace, futureWindows, maxSupersteps, new Keeping(keptWindows, keptLinkWindows));
    }

    /** Returns the settings that a backup needs, and the defaults for the rest. */
    static Settings forRestoring(int nodes, Description backup) {
        Duration window = Duration.ofMillis(backup.shape().windowMillis());
        Settings usual = of(nodes, window, Duration.ofMillis(backup.graceMillis()), backup.jobSpec());
        Settings fixed = new Settings(
                nodes,
                backup.shape().partitions(),
                window,
                usual.grace,
                usual.maxRetryWait,
                ClockMode.MANUAL,
                backup.jobSpec(),
                usual.maxSupersteps,
                usual.futureWindows,
                usual.keptWindows,
                usual.keptLinkWindows,
                usual.keepsLinksApart,
                backup.ids());
        return Choice.applyAll(Choice.allOf(backup), fixed);
    }

    /** Returns the settings for the engine in this JVM, or throws an {@link IllegalArgumentException}. */
    public EngineSettings forEngine() {
        return forEngine(allowances());
    }

    EngineSettings forEngine(Supplier<Allowances> allowances) {
        return new EngineSettings(
                nodes,
                partitions,
                window,
                maxRetryWait,
                clock,
                EngineSettings.DEFAULT_KEY_RETENTION,
                MemoryBudget.accountedBytes(Runtime.getRuntime().maxMemory()),
                allowances);
    }

    /**
     * Returns the {@link SettingsOptions} that give a new cluster these settings. A default would replace a stored value, such as one
     * from a backup, so it is left out unless the operator has {@code named} its option.
     */
    public List<String> arguments(Set<String> named) {
        List<String> arguments = new ArrayList<>();
        fixedOptions().forEach((name, value) -> arguments.addAll(List.of(name, value.toString())));
        arguments.addAll(List.of("--max-retry-wait", Durations.format(maxRetryWait)));
        Set<String> options = new TreeSet<>(named);
        Choice.between(of(nodes, window, DEFAULT_GRACE, JobSpec.named(job.name())), this)
                .forEach(choice -> options.add(choice.option()));
        options.forEach(option -> arguments.addAll(Choice.of(option, this).arguments()));
        return arguments;
    }

    /** Refuses these settings if they differ from a cluster's first ones in something that cannot change. */
    public void requireCompatibleWith(Settings created) {
        requireSame("--nodes", created.nodes, nodes);
        requireSame(TagPrefixOption.NAME, TagPrefixOption.of(created.job), TagPrefixOption.of(job));
        BindingOptions.of(created.job)
                .forEach((option, value) ->
                        requireSame(option, value, BindingOptions.of(job).getOrDefault(option, "")));
        if (lacksLinkStore() && !created.lacksLinkStore()) {
            throw new CommandFailure("This cluster has --link-store on, which cannot be turned off");
        }
        Map<String, Object> wanted = fixedOptions();
        created.fixedOptions().forEach((name, value) -> requireSame(name, value, wanted.getOrDefault(name, "")));
    }

    public byte[] toJson() {
        return JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsBytes(new Stored(FORMAT_VERSION, this));
    }

    /** Tells whether what {@link #fromJson} has read is from a release in which each node went by its own options. */
    static boolean isFromBeforeTheRecord(byte[] json) {
        return JsonMapper.shared().readTree(json).required("version").intValue() < 4;
    }

    /** Reads what {@link #toJson} wrote to the place that {@code source} names. */
    public static Settings fromJson(byte[] json, String source) {
        try {
            JsonNode stored = JsonMapper.shared().readTree(json);
            if (stored.required("version").intValue() > FORMAT_VERSION) {
                throw new CommandFailure(source + " was written by a newer version of Windlass");
            }
            if (stored.required("version").intValue() == 1 && stored.get("settings") instanceof ObjectNode settings) {
                upgradeFromVersion1(settings);
            }
            if (stored.required("version").intValue() <= 2 && stored.get("settings") instanceof ObjectNode settings) {
                settings.set("maxRetryWait", JsonMapper.shared().valueToTree(EngineSettings.DEFAULT_MAX_RETRY_WAIT));
            }
            if (stored.get("settings") instanceof ObjectNode settings) {
                IdRule.completeIn(settings);
            }
            if (stored.get("settings") instanceof ObjectNode settings && !settings.has("keepsLinksApart")) {
                settings.put("keepsLinksApart", false);
            }
            return JsonMapper.shared()
                    .readerFor(Stored.class)
                    .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    .<Stored>readValue(stored)
                    .settings();
        } catch (JacksonException e) {
            throw new CommandFailure(source + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    /** Version 1 named its job in upper case, and had no limit on supersteps. */
    private static void upgradeFromVersion1(ObjectNode settings) {
        JobSpec job = new JobSpec(settings.required("job").asString().toLowerCase(Locale.ROOT), "", new TreeMap<>());
        settings.set("job", JsonMapper.shared().valueToTree(job));
        settings.put("maxSupersteps", EngineSettings.DEFAULT_MAX_SUPERSTEPS);
    }

    private Map<String, Object> fixedOptions() {
        Map<String, Object> options = new LinkedHashMap<>();
        options.put("--window", Durations.format(window));
        options.put("--clock", clock.name().toLowerCase(Locale.ROOT));
        options.put("--job", job.name());
        options.put("--partitions", partitions);
        return options;
    }

    private static void requireSame(String option, Object created, Object wanted) {
        if (!created.equals(wanted)) {
            throw new CommandFailure("This cluster was created with %s %s, which cannot be changed to %s%s"
                    .formatted(option, created, wanted, otherWay(option, wanted)));
        }
    }

    private static String otherWay(String option, Object wanted) {
        if (option.equals("--nodes")) {
            return " by an option: 'windlass nodes' does that";
        }
        return wanted.equals("wall") ? " by an option: POST /v1/clock does that" : "";
    }
}
