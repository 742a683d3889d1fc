package dev.windlass.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes of one cluster, whose addresses another cluster may take. */
@Timeout(60)
class OneClusterTest {
    private final List<FakeNode> nodes = new ArrayList<>();
    private final Map<FakeNode, String> clusterAt = new ConcurrentHashMap<>();
    private final List<String> changedClusters = new CopyOnWriteArrayList<>();

    @BeforeEach
    void start() throws IOException {
        for (int id = 0; id < 3; id++) {
            FakeNode node = new FakeNode();
            nodes.add(node);
            clusterAt.put(node, "live");
            node.healthy = true;
            node.serve("/v1/", exchange -> {
                String cluster = clusterAt.getOrDefault(node, "");
                String meant = exchange.getRequestHeaders().getFirst("Windlass-Cluster");
                if (cluster.equals("secured")) {
                    FakeNode.answer(exchange, 401, "{\"detail\": \"The token is not known\"}");
                    return;
                }
                if (meant != null && !meant.equals(cluster)) {
                    FakeNode.answer(exchange, 412, "{\"detail\": \"This is cluster " + cluster + "\"}");
                    return;
                }
                if (exchange.getRequestMethod().equals("POST")) {
                    changedClusters.add(cluster);
                }
                exchange.getResponseHeaders().set("Windlass-Cluster", cluster);
                FakeNode.answer(exchange, 200, status());
            });
        }
    }

    @AfterEach
    void stop() {
        nodes.forEach(FakeNode::close);
    }

    /** A secured one looks at the token first, and does not know it. */
    @ParameterizedTest
    @ValueSource(strings = {"drill", "secured"})
    void aDrillAtTheAddressOfANodeThatHasLeftIsPassedOver(String drill) {
        try (WindlassClient client = new WindlassClient(nodes.getFirst().url())) {
            client.status();
            clusterAt.put(nodes.getLast(), drill);

            for (int call = 0; call < 12; call++) {
                client.advanceWatermark(call);
            }

            assertThat(changedClusters).hasSize(12).containsOnly("live");
        }
    }

    @Test
    void aClientDoesNotGoOnInANewClusterThatHasTakenAllAddresses() {
        try (WindlassClient client = new WindlassClient(nodes.getFirst().url())) {
            client.status();
            clusterAt.replaceAll((_, _) -> "restored");

            assertStops(client);
            assertThat(changedClusters).isEmpty();
        }
    }

    @Test
    void aClientThatNeverAsksForTheStatusKeepsToTheClusterOfItsFirstAnswer() {
        try (WindlassClient client = new WindlassClient(nodes.getFirst().url())) {
            client.advanceWatermark(0);
            clusterAt.replaceAll((_, _) -> "restored");

            assertStops(client);
            assertThat(changedClusters).containsExactly("live");
        }
    }

    @Test
    void aTokenThatMostNodesRefuseEndsTheCall() {
        try (WindlassClient client = new WindlassClient(nodes.getFirst().url())) {
            client.status();
            clusterAt.replaceAll((_, _) -> "secured");

            assertThatThrownBy(() -> client.advanceWatermark(1))
                    .isInstanceOfSatisfying(
                            WindlassException.class, e -> assertThat(e.status()).isEqualTo(401));
        }
    }

    /** It cannot know which of them its user meant. */
    @Test
    void aClientThatIsGivenTwoClustersSaysSo() {
        clusterAt.put(nodes.get(1), "drill");
        try (WindlassClient client = new WindlassClient(
                nodes.get(0).url(), nodes.get(1).url(), nodes.get(2).url())) {
            client.advanceWatermark(0);

            assertStops(client);
        }
    }

    private static void assertStops(WindlassClient client) {
        assertThatThrownBy(() -> client.advanceWatermark(1))
                .hasMessageContaining("another cluster")
                .isInstanceOfSatisfying(
                        WindlassException.class, e -> assertThat(e.status()).isEqualTo(412));
    }

    private String status() {
        return nodes.stream()
                .map(node -> "{\"url\": \"" + node.url() + "\"}")
                .collect(Collectors.joining(",", "{\"window_ms\": 1000, \"nodes\": [", "]}"));
    }
}
