package dev.windlass.server.remote;

import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.KafkaSource;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.server.CommandFailure;
import dev.windlass.server.links.JsonLinks;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link KafkaSource} in the foreground. */
@Command(
        name = "kafka",
        description =
                "Feed a cluster from a Kafka topic of JSON links, until stopped. Windows wait for a lagging partition.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class KafkaCommand extends RemoteCommand {
    private static final long REPORT_SECONDS = 10;
    private static final long STOP_SECONDS = 10;

    @Parameters(paramLabel = "TOPIC", description = "The topic to read.")
    private String topic;

    @Option(names = "--brokers", paramLabel = "HOST:PORT", required = true, description = "Kafka's bootstrap servers.")
    private String brokers;

    @Option(names = "--group", paramLabel = "G", description = "The consumer group. Default: windlass-TOPIC.")
    private @Nullable String group;

    @Option(
            names = "--dead-letters",
            paramLabel = "T",
            description = "The topic for rejected links. Default: TOPIC-rejected.")
    private @Nullable String deadLetterTopic;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Properties for Kafka's clients, such as TLS and SASL.")
    private @Nullable Path config;

    @Option(
            names = "--live",
            description = "On the manual clock, close windows as time passes, also when no links arrive.")
    private boolean live;

    @Option(
            names = "--grace",
            paramLabel = "D",
            defaultValue = "5s",
            description = "How far out of order a partition may be. Default: 5s.")
    private Duration grace;

    @Option(
            names = "--idle-after",
            paramLabel = "D",
            defaultValue = "5s",
            description = "A partition with nothing to read for this long holds no window. Default: 5s.")
    private Duration idleAfter;

    @Option(
            names = "--max-hold",
            paramLabel = "D",
            defaultValue = "5m",
            description = "How long a window waits for a lagging partition. Default: 5m.")
    private Duration maxHold;

    @Override
    int run(WindlassClient client) throws InterruptedException {
        // Kafka's clients log every setting, and every failed attempt to connect.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        KafkaSource source = new KafkaSource(settings(), client, KafkaCommand::parse);
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        // Leaving the group properly hands the partitions on at once.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            source.stop();
            ended.completeOnTimeout(false, STOP_SECONDS, TimeUnit.SECONDS).join();
        }));
        Runnable report = () -> err().println(source.accepted() + " accepted, " + source.rejected() + " dead letters");
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleAtFixedRate(report, REPORT_SECONDS, REPORT_SECONDS, TimeUnit.SECONDS);
            source.run();
            report.run();
            return 0;
        } catch (KafkaException e) {
            throw new CommandFailure(
                    e.getMessage()
                            + (e.getCause() == null ? "" : ": " + e.getCause().getMessage()),
                    e);
        } finally {
            ended.complete(true);
        }
    }

    /** Reads a record with the code that reads a line over HTTP, so that the two can never differ in what they accept. */
    static Link parse(byte[] value, @Nullable Long timestamp) {
        var link = JsonLinks.readOne(value, timestamp);
        // A batch that is sent again must have the same bytes, and those have no field for a missing kind.
        return new Link(
                link.src().toString(),
                link.dst().toString(),
                link.time(),
                link.kind().isEmpty() ? null : link.kind());
    }

    private SourceSettings settings() {
        Map<String, Object> kafka = new HashMap<>();
        try {
            if (config != null) {
                Properties properties = new Properties();
                try (Reader reader = Files.newBufferedReader(config)) {
                    properties.load(reader);
                }
                properties.forEach((name, value) -> kafka.put(name.toString(), value));
            }
            kafka.put("bootstrap.servers", brokers);
            return new SourceSettings(
                    kafka,
                    topic,
                    Objects.requireNonNullElse(group, "windlass-" + topic),
                    Objects.requireNonNullElse(deadLetterTopic, topic + "-rejected"),
                    grace,
                    idleAfter,
                    maxHold,
                    live);
        } catch (IOException e) {
            throw new CommandFailure("cannot read " + config + ": " + e, e);
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
    }
}
