package dev.windlass.server.node;

import dev.windlass.text.CommandFailure;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The options that a local cluster was given since it was last ready, and that its nodes may so never have taken. Each comes with the
 * values that it replaces, which tells a {@link SettingsCopy} that is older than the last run from one that has changed since.
 */
public final class PendingOptions {
    public static final PendingOptions NONE = new PendingOptions(List.of());

    private static final int FORMAT_VERSION = 1;

    private record Stored(int version, List<Choice> replaced) {}

    private final List<Choice> replaced;

    private PendingOptions(List<Choice> replaced) {
        this.replaced = replaced;
    }

    /**
     * Returns these pending options plus those of a run that is about to start its nodes, each with the values that
     * the nodes have now.
     */
    public PendingOptions plus(Set<String> named, Settings before, Settings next, List<SettingsCopy> nodes) {
        Set<String> options = new TreeSet<>(options());
        options.addAll(named);
        Choice.between(before, next).forEach(change -> options.add(change.option()));
        // Include the option's new value too, so that it stays pending even if no node has a copy of the settings.
        return new PendingOptions(Stream.concat(Stream.of(next), nodes.stream().flatMap(node -> node.read().stream()))
                .flatMap(settings -> options.stream().map(option -> Choice.of(option, settings)))
                .distinct()
                .toList());
    }

    public Set<String> options() {
        return Set.copyOf(replaced.stream().map(Choice::option).toList());
    }

    boolean replacesAny(Collection<Choice> values) {
        return !Collections.disjoint(replaced, values);
    }

    public byte[] toJson() {
        return JsonMapper.shared().writeValueAsBytes(new Stored(FORMAT_VERSION, replaced));
    }

    /** Reads what {@link #toJson} wrote to the place that {@code source} names. */
    public static PendingOptions fromJson(byte[] json, String source) {
        try {
            if (JsonMapper.shared().readTree(json).required("version").intValue() > FORMAT_VERSION) {
                throw new CommandFailure(source + " was written by a newer version of Windlass");
            }
            Stored stored = JsonMapper.shared()
                    .readerFor(Stored.class)
                    .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                    .readValue(json);
            return new PendingOptions(stored.replaced());
        } catch (JacksonException e) {
            throw new CommandFailure(source + " is damaged: delete it, and give the last run's options again", e);
        }
    }
}
