package dev.windlass.server.node;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.server.CommandFailure;
import dev.windlass.server.text.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What all nodes of a cluster have in common. The names of the components are part of the stored form. */
public record Settings(
        int nodes,
        int partitions,
        Duration window,
        Duration grace,
        ClockMode clock,
        ComponentsJob job,
        int futureWindows,
        long keptWindows,
        long keptLinkWindows) {

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_NODES = 6_000;

    private record Stored(int version, Settings settings) {}

    /** Returns the defaults for everything but the arguments. */
    public static Settings of(int nodes, Duration window, Duration grace, ComponentsJob job) {
        if (nodes < 1 || nodes > MAX_NODES) {
            throw new IllegalArgumentException("A cluster has 1 to " + MAX_NODES + " nodes, not " + nodes);
        }
        EngineSettings engine = EngineSettings.of(nodes, window, grace, ClockMode.WALL);
        return new Settings(
                nodes,
                engine.partitions(),
                window,
                engine.grace(),
                engine.clock(),
                job,
                engine.futureWindows(),
                engine.keptWindows(),
                engine.keptInputWindows());
    }

    /** Returns the settings for the engine in this JVM, or throws an {@link IllegalArgumentException}. */
    public EngineSettings forEngine() {
        return new EngineSettings(
                nodes,
                partitions,
                window,
                grace,
                clock,
                futureWindows,
                keptWindows,
                keptLinkWindows,
                EngineSettings.DEFAULT_KEY_RETENTION,
                EngineSettings.DEFAULT_MAX_SUPERSTEPS,
                Runtime.getRuntime().maxMemory());
    }

    /** Returns the {@link SettingsOptions} that give these settings, whatever the defaults are. */
    public List<String> arguments() {
        Map<String, Object> options = fixedOptions();
        options.put("--grace", Durations.format(grace));
        options.put("--future-windows", futureWindows);
        options.put("--keep", keptWindows);
        options.put("--keep-links", keptLinkWindows);
        List<String> arguments = new ArrayList<>();
        options.forEach((name, value) -> arguments.addAll(List.of(name, value.toString())));
        return arguments;
    }

    /** Refuses these settings if they differ from a cluster's first ones in something that cannot change. */
    public void requireCompatibleWith(Settings created) {
        requireSame("--nodes", created.nodes, nodes);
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
            return JsonMapper.shared()
                    .readerFor(Stored.class)
                    .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    .<Stored>readValue(stored)
                    .settings();
        } catch (JacksonException e) {
            throw new CommandFailure(source + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    private Map<String, Object> fixedOptions() {
        Map<String, Object> options = new LinkedHashMap<>();
        options.put("--window", Durations.format(window));
        options.put("--clock", clock.name().toLowerCase(Locale.ROOT));
        options.put("--job", job.jobName());
        options.put("--partitions", partitions);
        return options;
    }

    private static void requireSame(String option, Object created, Object wanted) {
        if (!created.equals(wanted)) {
            throw new CommandFailure("This cluster was created with %s %s, which cannot be changed to %s%s"
                    .formatted(
                            option,
                            created,
                            wanted,
                            wanted.equals("wall") ? " by an option: POST /v1/clock does that" : ""));
        }
    }
}
