package dev.windlass.cli.remote.kafka;

import dev.windlass.server.metrics.MetricsServer;
import dev.windlass.text.CommandFailure;
import io.prometheus.metrics.model.registry.MultiCollector;
import java.io.IOException;
import java.io.Reader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the commands that talk to Kafka have in common. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class KafkaOptions {
    private static final long STOP_SECONDS = 10;

    interface Work {
        void run() throws InterruptedException;
    }

    @Option(names = "--brokers", paramLabel = "HOST:PORT", required = true, description = "Kafka's bootstrap servers.")
    private String brokers;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Properties for Kafka's clients, such as TLS and SASL.")
    private @Nullable Path config;

    /**
     * Shows lag and failures, which no node sees. It is off because it opens a port that takes no token. Turn it on
     * wherever Prometheus runs. Its cost was not measured. See journal/decisions/kafka/kafka-monitoring.md.
     */
    @Option(names = "--metrics-port", paramLabel = "P", description = "Serve GET /metrics for Prometheus on this port.")
    private @Nullable Integer metricsPort;

    @Option(names = "--metrics-bind", paramLabel = "ADDRESS", description = "Where to serve them. Default: 127.0.0.1.")
    private String metricsHost = "127.0.0.1";

    /** Returns the settings of Kafka's clients. */
    Map<String, Object> properties() {
        // By default, Kafka's clients log every setting and every failed attempt to connect.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        Map<String, Object> kafka = new HashMap<>();
        if (config != null) {
            Properties properties = new Properties();
            try (Reader reader = Files.newBufferedReader(config)) {
                properties.load(reader);
            } catch (IOException e) {
                throw new CommandFailure("cannot read " + config + ": " + e, e);
            }
            properties.forEach((name, value) -> kafka.put(name.toString(), value));
        }
        kafka.put("bootstrap.servers", brokers);
        return kafka;
    }

    /**
     * Runs the work until a signal comes. The work then gets a few seconds to end properly, which hands a source's partitions to
     * other sources at once.
     */
    void runUntilStopped(Work work, Runnable stop, MultiCollector metrics) throws InterruptedException {
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stop.run();
            ended.completeOnTimeout(false, STOP_SECONDS, TimeUnit.SECONDS).join();
        }));
        try (var _ = serve(metrics)) {
            work.run();
        } catch (KafkaException e) {
            throw new CommandFailure(withCauses(e), e);
        } finally {
            ended.complete(true);
        }
    }

    /** Joins the messages of a failure and its causes, since Kafka's clients name a wrong setting only several causes down. */
    static String withCauses(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .map(Throwable::getMessage)
                .filter(Objects::nonNull)
                .reduce((outer, inner) -> outer.contains(inner) ? outer : outer + ": " + inner)
                .orElse(failure.toString());
    }

    private @Nullable MetricsServer serve(MultiCollector metrics) {
        if (metricsPort == null) {
            return null;
        }
        try {
            return new MetricsServer(new InetSocketAddress(InetAddress.getByName(metricsHost), metricsPort), metrics);
        } catch (IOException | IllegalArgumentException e) {
            throw new CommandFailure(
                    "cannot serve metrics on " + metricsHost + ":" + metricsPort + ": " + e.getMessage(), e);
        }
    }
}
