package dev.windlass.server.node;

import dev.windlass.cluster.NodeList;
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
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What all nodes of a cluster have in common. The names of the components are part of the stored form. */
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
        IdRule ids) {

    private static final int FORMAT_VERSION = 3;

    private record Stored(int version, Settings settings) {}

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
                IdRule.NO_PLACEHOLDERS);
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
                IdRule.LITERAL);
        var _ = settings.forEngine();
        return settings;
    }

    /** Returns these settings for a cluster that keeps so many windows, and their links. */
    public Settings keeping(long windows) {
        return with(new Allowances(grace, futureWindows, maxSupersteps, new Keeping(windows, windows), ids));
    }

    /** Returns these settings for a cluster whose windows wait so long for senders that are not named writers. */
    public Settings waitingForRetries(Duration longest) {
        return with(allowances(), longest);
    }

    Settings with(Allowances next) {
        return with(next, maxRetryWait);
    }

    private Settings with(Allowances next, Duration nextRetryWait) {
        return new Settings(
                nodes,
                partitions,
                window,
                next.grace(),
                nextRetryWait,
                clock,
                job,
                next.maxSupersteps(),
                next.futureWindows(),
                next.kept().windows(),
                next.kept().linkWindows(),
                next.ids());
    }

    Allowances allowances() {
        return new Allowances(grace, futureWindows, maxSupersteps, new Keeping(keptWindows, keptLinkWindows), ids);
    }

    /** Returns the settings that a backup needs, and the defaults for the rest. */
    static Settings forRestoring(int nodes, Description backup) {
        Duration window = Duration.ofMillis(backup.shape().windowMillis());
        Settings usual = of(nodes, window, Duration.ofMillis(backup.graceMillis()), backup.jobSpec());
        return new Settings(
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
                backup.ids());
    }

    /** Returns the settings for the engine in this JVM, or throws an {@link IllegalArgumentException}. */
    public EngineSettings forEngine() {
        return new EngineSettings(
                nodes,
                partitions,
                window,
                grace,
                maxRetryWait,
                clock,
                futureWindows,
                keptWindows,
                keptLinkWindows,
                EngineSettings.DEFAULT_KEY_RETENTION,
                maxSupersteps,
                MemoryBudget.accountedBytes(Runtime.getRuntime().maxMemory()));
    }

    /** Returns the {@link SettingsOptions} that give these settings, whatever the defaults are. */
    public List<String> arguments() {
        Map<String, Object> options = fixedOptions();
        options.put("--grace", Durations.format(grace));
        options.put("--max-retry-wait", Durations.format(maxRetryWait));
        options.put("--future-windows", futureWindows);
        options.put("--keep", keptWindows);
        options.put("--keep-links", keptLinkWindows);
        options.put("--max-supersteps", maxSupersteps);
        List<String> arguments = new ArrayList<>(job.arguments());
        options.forEach((name, value) -> arguments.addAll(List.of(name, value.toString())));
        arguments.addAll(ids.arguments());
        return arguments;
    }

    /** Refuses these settings if they differ from a cluster's first ones in something that cannot change. */
    public void requireCompatibleWith(Settings created) {
        requireSame("--nodes", created.nodes, nodes);
        requireSame(TagPrefixOption.NAME, TagPrefixOption.of(created.job), TagPrefixOption.of(job));
        Map<String, Object> wanted = fixedOptions();
        created.fixedOptions().forEach((name, value) -> requireSame(name, value, wanted.getOrDefault(name, "")));
    }

    public byte[] toJson() {
        return JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsBytes(new Stored(FORMAT_VERSION, this));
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
            if (stored.get("settings") instanceof ObjectNode settings && !settings.has("ids")) {
                settings.set("ids", JsonMapper.shared().valueToTree(IdRule.LITERAL));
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
