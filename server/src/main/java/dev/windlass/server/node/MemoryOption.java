package dev.windlass.server.node;

import dev.windlass.text.Sizes;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The option that bounds a node's process. */
@SuppressWarnings("NullAway.Init") // Picocli sets the field.
public final class MemoryOption {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            description = "Bounds all that one node's process holds, such as 900m or 7g."
                    + " Default: three quarters of the machine or container, shared by a cluster's nodes.")
    private @Nullable String size;

    /** Returns the bound, if one was given. */
    public @Nullable Long bytes() {
        try {
            return size == null ? null : Sizes.parse(size);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(
                    command.commandLine(), "Invalid value for option '--memory': " + e.getMessage());
        }
    }

    /** Returns the budget of this process, or throws an {@link IllegalArgumentException}. */
    MemoryBudget forThisProcess() {
        Long total = bytes();
        long machine = MemoryBudget.machineBytes();
        long heap = Runtime.getRuntime().maxMemory();
        MemoryBudget.requireSmallestFits(machine);
        if (total == null) {
            return MemoryBudget.byDefault(machine, heap).requireHeapFits(machine);
        }
        if (total > machine) {
            throw new IllegalArgumentException("--memory %s is more than the %s of this machine or container"
                    .formatted(size, Sizes.format(machine)));
        }
        return new MemoryBudget(total, heap);
    }
}
