package dev.windlass.cli.remote;

import dev.windlass.client.ClientOptions;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.KafkaSource;
import dev.windlass.kafka.SourceSettings;
import dev.windlass.kafka.SourceStats;
import dev.windlass.server.metrics.MetricsServer;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Times;
import java.io.IOException;
import java.io.Reader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
            names = "--from",
            paramLabel = "WHERE",
            description = "Where a group with no offsets starts: earliest, latest, or a record's timestamp such as"
                    + " 2026-01-31T12:00:00Z. Default: earliest.")
    private String from = "earliest";

    @Mixin
    private RecordFields fields;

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

    /**
     * Publishes a quiet topic's last window without waiting for later links. It is off because it closes windows by the
     * present time, which would make the rest of a replay late. Turn it on if the topic is fed as things happen. The
     * gain was not measured. See journal/decisions/kafka/kafka-batches.md.
     */
    @Option(
            names = "--live",
            description = "On the manual clock, close windows as time passes, also when no links arrive.")
    private boolean live;

    private enum Late {
        REJECT,
        RESTAMP
    }

    /**
     * Keeps the links of a partition that has outlasted --max-hold. It is off because it changes their times. Turn it on if a link
     * in a later window is better than a dead letter. See journal/decisions/kafka/source-as-a-writer.md.
     */
    @Option(names = "--late", paramLabel = "HOW", description = "What becomes of a late link: reject, or restamp it to the first open window. Default: reject.")
    private Late late = Late.REJECT;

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

    /**
     * Shows lag and dead letters, which no node sees. It is off because it opens a port that takes no token. Turn it on
     * wherever Prometheus runs. Its cost was not measured. See journal/decisions/kafka/kafka-monitoring.md.
     */
    @Option(names = "--metrics-port", paramLabel = "P", description = "Serve GET /metrics for Prometheus on this port.")
    private @Nullable Integer metricsPort;

    @Option(names = "--metrics-bind", paramLabel = "ADDRESS", description = "Where to serve them. Default: 127.0.0.1.")
    private String metricsHost = "127.0.0.1";

    private String lastReport = "";

    /** The source logs each cause of an outage once, in place of every attempt, and is one writer with its group. */
    @Override
    ClientOptions adjust(ClientOptions options) {
        return options.withOnRetry(_ -> {}).withAutomaticHolds(false);
    }

    @Override
    int run(WindlassClient client) throws InterruptedException {
        // Kafka's clients log every setting, and every failed attempt to connect.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        SourceSettings settings;
        KafkaSource source;
        try {
            settings = settings();
            source = new KafkaSource(settings, client, fields.parser());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        // Leaving the group properly hands the partitions on at once.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            source.stop();
            ended.completeOnTimeout(false, STOP_SECONDS, TimeUnit.SECONDS).join();
        }));
        try (var _ = serveMetrics(source, settings);
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleAtFixedRate(() -> report(source), REPORT_SECONDS, REPORT_SECONDS, TimeUnit.SECONDS);
            source.run();
            report(source);
            return 0;
        } catch (KafkaException e) {
            throw new CommandFailure(withCauses(e), e);
        } finally {
            ended.complete(true);
        }
    }

    /** Kafka's clients name a wrong setting only several causes down. */
    static String withCauses(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .map(Throwable::getMessage)
                .filter(Objects::nonNull)
                .reduce((outer, inner) -> outer.contains(inner) ? outer : outer + ": " + inner)
                .orElse(failure.toString());
    }

    /** Prints the totals if they have changed. */
    private synchronized void report(KafkaSource source) {
        SourceStats stats = source.stats();
        String report = stats.accepted() + " accepted, " + stats.deadLetters() + " dead letters";
        if (!report.equals(lastReport)) {
            err().println(report);
            lastReport = report;
        }
    }

    private @Nullable MetricsServer serveMetrics(KafkaSource source, SourceSettings settings) {
        if (metricsPort == null) {
            return null;
        }
        try {
            return new MetricsServer(
                    new InetSocketAddress(InetAddress.getByName(metricsHost), metricsPort),
                    new KafkaMetrics(topic, settings.group(), source::stats, source::lags));
        } catch (IOException | IllegalArgumentException e) {
            throw new CommandFailure(
                    "cannot serve metrics on " + metricsHost + ":" + metricsPort + ": " + e.getMessage(), e);
        }
    }

    /** Reads the value of {@code --from}. */
    static OffsetSpec startAt(String where) {
        return switch (where) {
            case "earliest" -> OffsetSpec.earliest();
            case "latest" -> OffsetSpec.latest();
            default -> OffsetSpec.forTimestamp(pastTime(where));
        };
    }

    private static long pastTime(String text) {
        String rule = "--from takes earliest, latest or a time in the past";
        long time;
        try {
            time = Times.parseMillis(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(rule + ", and " + e.getMessage(), e);
        }
        // To Kafka, negative times stand for other places, such as the end.
        if (time < 0 || time > System.currentTimeMillis()) {
            throw new IllegalArgumentException(rule + ", not " + text);
        }
        return time;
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
                    startAt(from),
                    grace,
                    idleAfter,
                    maxHold,
                    live,
                    late == Late.RESTAMP);
        } catch (IOException e) {
            throw new CommandFailure("cannot read " + config + ": " + e, e);
        }
    }
}
