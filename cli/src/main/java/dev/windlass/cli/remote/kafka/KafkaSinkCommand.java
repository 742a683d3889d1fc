package dev.windlass.cli.remote.kafka;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.sink.KafkaSink;
import dev.windlass.kafka.sink.SinkSettings;
import dev.windlass.text.CommandFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link KafkaSink} in the foreground. */
@Command(
        name = "kafka-sink",
        description = "Write each window's changes to a Kafka topic, once and in order, until stopped.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class KafkaSinkCommand extends RemoteCommand {
    @Parameters(
            paramLabel = "TOPIC",
            description = "The topic to write. It is created if it is missing, and so is TOPIC-progress.")
    private String topic;

    @Mixin
    private KafkaOptions kafka;

    @Option(
            names = "--from",
            paramLabel = "W",
            description = "The first window, if the sink has no stored progress. Default: the next to be published.")
    private @Nullable Long from;

    /** Turns off the client's logging of retries, since the sink logs each cause of an outage once. */
    @Override
    protected ClientOptions adjust(ClientOptions options) {
        return options.withOnRetry(_ -> {});
    }

    @Override
    protected int run(WindlassClient client) throws InterruptedException {
        if (from != null && from < 0) {
            throw new CommandFailure("--from takes a window's number, not " + from);
        }
        KafkaSink sink = new KafkaSink(new SinkSettings(kafka.properties(), topic, from), client);
        kafka.runUntilStopped(sink::run, sink::stop, new KafkaSinkMetrics(topic, sink::stats));
        return 0;
    }
}
