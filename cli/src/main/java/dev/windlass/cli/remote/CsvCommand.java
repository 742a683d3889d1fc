package dev.windlass.cli.remote;

import dev.windlass.text.CsvWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A command that calls a cluster and prints CSV. */
public abstract class CsvCommand extends RemoteCommand {
    /** The prefix of the name of an output column that counts the accounts with a tag. */
    public static final String BY_TAG = "tag:";

    private final CsvWriter csv = new CsvWriter(System.out);

    public final void row(@Nullable Object... values) {
        csv.row(Arrays.stream(values).map(value -> Objects.toString(value, "")).toArray(String[]::new));
    }

    public final void headerWithTags(List<String> tags, String... names) {
        row(Stream.concat(Stream.of(names), tags.stream().map(tag -> BY_TAG + tag))
                .toArray());
    }

    public final void rowWithTags(List<String> tags, Map<String, Long> counts, @Nullable Object... values) {
        row(Stream.concat(Arrays.stream(values), tags.stream().map(tag -> counts.getOrDefault(tag, 0L)))
                .toArray());
    }

    public final void flushRows() {
        csv.flush();
    }
}
