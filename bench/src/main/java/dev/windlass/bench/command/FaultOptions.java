package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.fault.Fault;
import dev.windlass.bench.fault.Injector;
import dev.windlass.bench.fault.NodeProcesses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The faults that a benchmark injects into the cluster that it has started. */
final class FaultOptions {
    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            description = "Injects these in turn, one before each close but the first and the last: "
                    + "${COMPLETION-CANDIDATES}.")
    List<Fault> kinds = new ArrayList<>();

    @Option(
            names = "--fault-lead",
            paramLabel = "DURATION",
            defaultValue = "1s",
            description = "How long before a close a fault strikes.")
    Duration lead = Duration.ZERO;

    @Option(
            names = "--fault-length",
            paramLabel = "DURATION",
            defaultValue = "6s",
            description = "How long a killed or paused node stays away.")
    Duration length = Duration.ZERO;

    void check(int nodes, TrafficOptions traffic) {
        if (kinds.isEmpty()) {
            return;
        }
        require(nodes > 1, "--faults needs more than one node");
        require(traffic.windows >= kinds.size() + 2, "--faults needs a window for each fault, and two more");
        require(
                !lead.isNegative() && lead.compareTo(traffic.window) < 0,
                "--fault-lead must be from 0 to less than --window");
        require(!length.isNegative(), "--fault-length must not be negative");
    }

    Injector injector(NodeProcesses processes) {
        return new Injector(processes, List.copyOf(kinds), lead, length);
    }
}
