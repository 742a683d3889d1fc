package dev.windlass.bench.command;

import dev.windlass.bench.timeline.NodeTrace;
import dev.windlass.bench.timeline.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code windlass bench timeline}. */
@Command(name = "timeline", description = "Reads the nodes' traces, and shows where the time of some windows went.")
public final class TimelineCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "LOG", arity = "1..*", description = "The log of each node.")
    Path[] logs = {};

    @Option(names = "--window", paramLabel = "DURATION", description = "The cluster's window length.")
    Duration window = Duration.ofSeconds(1);

    @Option(names = "--first", paramLabel = "W", required = true, description = "The number of the first window.")
    long first;

    @Option(names = "--windows", paramLabel = "N", description = "How many windows to read.")
    int windows = 60;

    @Override
    public Integer call() throws IOException {
        List<NodeTrace> traces = new ArrayList<>();
        for (Path log : logs) {
            traces.add(new NodeTrace(log.toString(), Files.readAllLines(log)));
        }
        new Timeline(traces, window.toMillis(), first, first + windows - 1)
                .print(spec.commandLine().getOut());
        return 0;
    }
}
