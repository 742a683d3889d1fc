package dev.windlass.cli.remote;

import dev.windlass.text.CsvWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A command that calls a cluster and prints CSV. */
abstract class CsvCommand extends RemoteCommand {
    private final CsvWriter csv = new CsvWriter(System.out);

    final void row(@Nullable Object... values) {
        csv.row(Arrays.stream(values).map(value -> Objects.toString(value, "")).toArray(String[]::new));
    }

    final void flushRows() {
        csv.flush();
    }
}
