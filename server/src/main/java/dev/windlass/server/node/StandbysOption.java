package dev.windlass.server.node;

import dev.windlass.engine.Tuning;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that says how a node keeps other nodes' partitions ready. */
public final class StandbysOption {
    /**
     * Compared with {@code in_memory}, {@code on_disk} took 10% less CPU and 27% less memory, and {@code none} 14%
     * less CPU, 33% less memory and half the local disk. They are off because a kill then held lookups up for 1.4
     * to 2.35 s, or 12 to 18 s, and not 0.5 s. Choose one if the cluster is short of CPU or disk, and can bear
     * that. See journal/decisions/state/standbys-or-scattered-restore.md.
     */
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
