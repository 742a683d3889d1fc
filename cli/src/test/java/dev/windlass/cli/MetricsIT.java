package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scrapes real nodes while they take links, publish and fail. */
class MetricsIT {
    /** Matches the name of a metric, other than the Kafka source's, which have a test of their own. */
    private static final Pattern NAME = Pattern.compile("windlass_(?!kafka_)[a-z_]*[a-z]\\b");

    @Test
    void metricsFollowTheCluster(@TempDir Path directory) throws IOException {
        try (RunningCluster cluster = RunningCluster.create(directory, 3, "--clock", "manual")) {
            cluster.send(0, "first", "1,2,1000\n2,3,1000\n,3,1000\n4,5,99999999\n");
            cluster.ask(0, node -> node.post("/v1/tags/fraud/add", "{\"accounts\": [1]}"))
                    .text();
            await(cluster, "windlass_cluster_closed_windows", 0);
            int supersteps = cluster.publish(0).get("supersteps").asInt();
            cluster.send(0, "second", "1,2,1000\n");
            cluster.node(0).get("/v1/accounts/unseen-one");
            cluster.node(0).get("/unseen-two");
            await(cluster, "windlass_http_requests_total{route=\"none\",status=\"404\"}", 1);
            await(cluster, "windlass_http_requests_total{route=\"GET /v1/accounts/{account}\",status=\"404\"}", 1);
            await(cluster, "windlass_cluster_fully_replicated", 1);
            await(cluster, "windlass_cluster_largest_ring_share", 1);

            Map<String, Double> healthy = scrape(cluster);
            assertThat(healthy)
                    .containsEntry("windlass_links_total{verdict=\"accepted\"}", 2.0)
                    .containsEntry("windlass_links_total{verdict=\"invalid\"}", 1.0)
                    .containsEntry("windlass_links_total{verdict=\"future\"}", 1.0)
                    .containsEntry("windlass_links_total{verdict=\"late\"}", 1.0)
                    .containsEntry("windlass_cluster_published_window", 0.0)
                    .containsEntry("windlass_cluster_closed_windows", 0.0)
                    .containsEntry("windlass_cluster_window_links", 2.0)
                    .containsEntry("windlass_cluster_supersteps", (double) supersteps)
                    .containsEntry("windlass_cluster_nodes{state=\"up\"}", 3.0)
                    .containsKey("windlass_http_request_seconds_count{route=\"POST /v1/links\"}");
            assertThat(healthy.get("windlass_cluster_worst_lag_seconds")).isPositive();
            assertThat(healthy.get("windlass_loop_busy_seconds_total")).isPositive();
            assertThat(healthy.keySet()).noneMatch(series -> series.contains("unseen"));

            cluster.ask(0, node -> node.post("/v1/clock", "{\"mode\": \"wall\"}"))
                    .text();
            RunningCluster.await(
                    "the wall clock", () -> scrape(cluster).containsKey("windlass_cluster_overdue_seconds"));
            cluster.process(2).destroyForcibly();
            await(cluster, "windlass_cluster_node_not_up{node=\"2\",state=\"down\"}", 1);
            await(cluster, "windlass_cluster_recent_failures{cause=\"crash\",node=\"2\"}", 1);
            await(cluster, "windlass_cluster_fully_replicated", 0);

            cluster.process(1).destroyForcibly();
            RunningCluster.await("no coordinator", () -> !scrape(cluster).containsKey("windlass_cluster_coordinator"));
            assertThat(scrape(cluster))
                    .containsEntry("windlass_cluster_ready", 0.0)
                    .doesNotContainKeys("windlass_cluster_backlog_bytes", "windlass_cluster_lag_seconds");

            List<String> documented = namesIn(Files.readString(Launch.LAUNCHER.resolveSibling("docs/monitoring.md")));
            List<String> served = namesIn(String.join(" ", healthy.keySet()));
            assertThat(documented)
                    .containsAll(namesIn(Files.readString(Launch.LAUNCHER.resolveSibling("deploy/alerts.yml"))))
                    .containsAll(served)
                    .filteredOn(name -> !served.contains(name))
                    .containsOnly(
                            "windlass_certificate_expiry_seconds",
                            "windlass_cluster_overdue_seconds",
                            "windlass_cluster_awaited_writer",
                            "windlass_cluster_node_not_up",
                            "windlass_cluster_recent_failures",
                            "windlass_cluster_node_slow");
        }
    }

    private static void await(RunningCluster cluster, String series, double value) {
        RunningCluster.await(series, () -> scrape(cluster).getOrDefault(series, -1.0) == value);
    }

    private static Map<String, Double> scrape(RunningCluster cluster) {
        return cluster.node(0)
                .get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith("windlass_"))
                .collect(Collectors.toMap(
                        line -> line.substring(0, line.lastIndexOf(' ')),
                        line -> Double.valueOf(line.substring(line.lastIndexOf(' ')))));
    }

    private static List<String> namesIn(String text) {
        return NAME.matcher(text.replaceAll("_(bucket|count|sum)\\{", "{"))
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
