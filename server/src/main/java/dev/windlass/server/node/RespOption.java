package dev.windlass.server.node;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that says whether a node answers lookups by the Redis protocol. */
public final class RespOption {
    private enum State {
        ON,
        OFF
    }

    @Option(
            names = "--resp",
            paramLabel = "on|off",
            description = "Whether a node answers lookups by the Redis protocol, on its HTTP port plus 7. Default: on.")
    private @Nullable State state;

    boolean isOn() {
        return state != State.OFF;
    }

    /** Returns the option as command-line arguments for a node that this process starts, or none if it was not given. */
    public List<String> arguments() {
        return state == null ? List.of() : List.of("--resp", state.name().toLowerCase(Locale.ROOT));
    }
}
