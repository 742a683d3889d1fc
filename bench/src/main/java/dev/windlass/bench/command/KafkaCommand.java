package dev.windlass.bench.command;

import static dev.windlass.bench.command.TrafficOptions.require;

import dev.windlass.bench.run.KafkaBenchmark;
import dev.windlass.bench.run.Run;
import java.io.IOException;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "kafka", description = "Times 'windlass kafka' on a topic that holds the windows, after any preload.")
public final class KafkaCommand extends ManualClockCommand {
    @Option(
            names = "--brokers",
            paramLabel = "HOST:PORT",
            required = true,
            description = "Kafka's bootstrap servers. Two topics are created there, and deleted afterwards.")
    String brokers = "";

    @Option(names = "--partitions", paramLabel = "N", description = "The first gets half of the links.")
    int partitions = 8;

    @Option(names = "--sink", description = "Then times 'windlass kafka-sink' on those windows.")
    boolean sink;

    @Override
    void execute(LongFunction<Run> runs) throws IOException, InterruptedException {
        require(partitions > 0, "--partitions must be above 0");
        Run run = runs.apply(0);
        run.preload(inFlight);
        new KafkaBenchmark(run, brokers, partitions).measure(sink);
    }
}
