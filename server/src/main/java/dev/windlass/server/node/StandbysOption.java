package dev.windlass.server.node;

import dev.windlass.engine.Tuning;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that says how a node keeps other nodes' partitions ready. */
public final class StandbysOption {
    @Option(
            names = "--standbys",
            paramLabel = "KIND",
            description =
                    "How a second node keeps each partition ready: in_memory (as far as there is room), on_disk or none. Default: in_memory.")
    private Tuning.@Nullable Standbys kind;

    Tuning.Standbys kind() {
        return kind == null ? Tuning.defaults().standbys() : kind;
    }

    /** Returns the option as it was given, to hand on to a node. */
    public List<String> arguments() {
        return kind == null ? List.of() : List.of("--standbys", kind.name().toLowerCase(Locale.ROOT));
    }
}
