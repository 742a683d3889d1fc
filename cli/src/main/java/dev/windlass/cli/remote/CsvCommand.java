package dev.windlass.cli.remote;

import dev.windlass.text.CsvWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A command that calls a cluster and prints CSV. */
abstract class CsvCommand extends RemoteCommand {
    private final CsvWriter csv = new CsvWriter(System.out);

    final void row(@Nullable Object... values) {
        csv.row(Arrays.stream(values).map(value -> Objects.toString(value, "")).toArray(String[]::new));
    }

    final void headerWithTags(List<String> tags, String... names) {
        row(Stream.concat(Stream.of(names), tags.stream().map(tag -> ReadCommands.BY_TAG + tag))
                .toArray());
    }

    final void rowWithTags(List<String> tags, Map<String, Long> counts, @Nullable Object... values) {
        row(Stream.concat(Arrays.stream(values), tags.stream().map(tag -> counts.getOrDefault(tag, 0L)))
                .toArray());
    }

    final void flushRows() {
        csv.flush();
    }
}
