package dev.windlass.cli.remote.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.SourceStats;
import dev.windlass.kafka.sink.SinkStats;
import dev.windlass.kafka.source.brokers.PartitionLag;
import dev.windlass.server.metrics.MetricsServer;
import io.prometheus.metrics.model.registry.MultiCollector;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class KafkaMetricsTest {
    private static final Pattern NAME = Pattern.compile("windlass_kafka_(?!sink)[a-z_]+");
    private static final Pattern SINK_NAME = Pattern.compile("windlass_kafka_sink[a-z_]+");

    @Test
    void aScrapeHasTheSourcesFigures() throws IOException {
        assertThat(scrape().lines()
                        .filter(line -> line.startsWith("windlass_kafka_"))
                        .map(line -> line.replace("consumer_group=\"a \\\"group\\\"\",", "")))
                .containsExactlyInAnyOrder(
                        "windlass_kafka_records_total{topic=\"links\",verdict=\"accepted\"} 7.0",
                        "windlass_kafka_records_total{topic=\"links\",verdict=\"invalid\"} 3.0",
                        "windlass_kafka_log_losses_total{topic=\"links\"} 1.0",
                        "windlass_kafka_lag_records{partition=\"4\",topic=\"links\"} 15.0",
                        "windlass_kafka_committed_offset{partition=\"4\",topic=\"links\"} 10.0",
                        "windlass_kafka_assigned_partitions{topic=\"links\"} 2.0",
                        "windlass_kafka_waiting{dependency=\"cluster\",topic=\"links\"} 1.0",
                        "windlass_kafka_waiting{dependency=\"kafka\",topic=\"links\"} 0.0",
                        "windlass_kafka_stalled_seconds{topic=\"links\"} 0.5");
    }

    @Test
    void theDocsAndTheAlertsNameTheMetricsThatAreServed() throws IOException {
        Set<String> served = namesIn(scrape());

        assertThat(namesIn(Files.readString(Path.of("../docs/kafka.md")))).isEqualTo(served);
        assertThat(namesIn(Files.readString(Path.of("../deploy/alerts.yml")))).isEqualTo(served);
    }

    @Test
    void soItIsForTheSinkWhoseCountOfChangesNeedsNoAlert() throws IOException {
        var stats = new SinkStats(5, Duration.ofMillis(1_500), Set.of(SourceStats.Dependency.KAFKA));

        String scrape = scrape(new KafkaSinkMetrics("out", () -> stats));

        assertThat(scrape.lines().filter(line -> line.startsWith("windlass")))
                .containsExactlyInAnyOrder(
                        "windlass_kafka_sink_changes_total{topic=\"out\"} 5.0",
                        "windlass_kafka_sink_lag_seconds{topic=\"out\"} 1.5",
                        "windlass_kafka_sink_waiting{dependency=\"cluster\",topic=\"out\"} 0.0",
                        "windlass_kafka_sink_waiting{dependency=\"kafka\",topic=\"out\"} 1.0");
        assertThat(namesIn(Files.readString(Path.of("../docs/kafka-sink.md")), SINK_NAME))
                .isEqualTo(namesIn(scrape, SINK_NAME));
        assertThat(namesIn(Files.readString(Path.of("../deploy/alerts.yml")), SINK_NAME))
                .hasSize(2)
                .isSubsetOf(namesIn(scrape, SINK_NAME));
    }

    private static String scrape() throws IOException {
        SourceStats stats = new SourceStats(
                Map.of("accepted", 7L, "invalid", 3L),
                1,
                2,
                Set.of(SourceStats.Dependency.CLUSTER),
                Duration.ofMillis(500));
        return scrape(
                new KafkaMetrics("links", "a \"group\"", () -> stats, () -> List.of(new PartitionLag(4, 10, 25))));
    }

    private static String scrape(MultiCollector metrics) throws IOException {
        try (MetricsServer server =
                        new MetricsServer(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), metrics);
                InputStream text = URI.create("http://127.0.0.1:" + server.port() + "/metrics")
                        .toURL()
                        .openStream()) {
            return new String(text.readAllBytes(), UTF_8);
        }
    }

    private static Set<String> namesIn(String text) {
        return namesIn(text, NAME);
    }

    private static Set<String> namesIn(String text, Pattern name) {
        return name.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }
}
