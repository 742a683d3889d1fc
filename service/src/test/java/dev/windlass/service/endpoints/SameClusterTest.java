package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.metadata.IdentityRecord;
import dev.windlass.components.ComponentsJob;
import dev.windlass.fixtures.Caller;
import dev.windlass.server.endpoints.Backend;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SameClusterTest extends ServedInMemory {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/links     | text/csv         | 1,2,0
            /v1/watermark | application/json | {"time": 60000}
            """)
    void aWriteThatNamesAnotherClusterIsRefused(String target, String type, String body) throws IOException {
        Backend backend = serve(ComponentsJob.CONTRACTION);
        backend.attach(engine);
        backend.node().identity().bind(UUID.randomUUID(), "The test");
        String id = node.get("/v1/status").json().get("cluster_id").asString();

        post(target, type, body, UUID.randomUUID().toString()).problem(412, id);
        assertThat(post(target, type, body, id).status()).isEqualTo(200);
        assertThat(node.send(node.request("/v1/job"), BodyHandlers.discarding())
                        .headers()
                        .firstValue("Windlass-Cluster"))
                .contains(id);
    }

    @Test
    void aKafkaSourceOfRelease3MayFeedOnlyAClusterThatWasUpgraded() throws IOException {
        String key = "kafka-csv-" + UUID.randomUUID();
        Backend upgraded = serve(ComponentsJob.CONTRACTION);
        upgraded.attach(engine);
        upgraded.node().identity().bind(UUID.randomUUID(), "The test");
        assertThat(node.csv(key, "1,2,0").status()).isEqualTo(200);

        Backend created = serve(ComponentsJob.CONTRACTION);
        created.attach(engine);
        created.node().identity().bind(IdentityRecord.draw(), "The test");
        node.csv(key, "1,2,0").problem(400, "0.3.0");
        assertThat(node.csv("kafka-csv-1", "1,2,0").status()).isEqualTo(200);
    }

    @Test
    void aReaderThatNamesAnotherClusterGetsNoAnswerAndCannotResumeAStream() throws IOException {
        Backend backend = serve(ComponentsJob.CONTRACTION);
        backend.attach(engine);
        backend.node().identity().bind(UUID.randomUUID(), "The test");

        for (String target : List.of(
                "/v1/events",
                "/v1/watchlists/case/events",
                "/v1/status",
                "/v1/accounts/1",
                "/v1/windows/latest",
                "/v1/labels")) {
            var reply = node.send(node.request(target).header("Windlass-Cluster", "another"), BodyHandlers.ofLines());
            reply.body().close();
            assertThat(reply.statusCode()).isEqualTo(412);
        }
    }

    @Test
    void aRefusalNamesItsClusterToo() throws IOException {
        Backend backend = serve(ComponentsJob.CONTRACTION);
        backend.attach(engine);
        UUID id = UUID.randomUUID();
        backend.node().identity().bind(id, "The test");

        for (String target :
                List.of("/v1/accounts/1", "/v1/components/1/members", "/v1/windows/5", "/v1/status?unknown=1")) {
            var reply = node.send(node.request(target), BodyHandlers.discarding());
            assertThat(reply.statusCode()).as(target).isBetween(400, 404);
            assertThat(reply.headers().allValues("Windlass-Cluster")).as(target).containsExactly(id.toString());
        }
    }

    @ParameterizedTest
    @CsvSource({"/live, 200", "/v1/nothing, 404", "/v1/watermark, 405"})
    void soDoesAReplyToAPublicOrUnknownCall(String target, int status) throws IOException {
        Backend backend = serve(ComponentsJob.CONTRACTION);
        backend.attach(engine);
        UUID id = UUID.randomUUID();
        backend.node().identity().bind(id, "The test");

        var reply = node.send(node.request(target), BodyHandlers.discarding());

        assertThat(reply.statusCode()).isEqualTo(status);
        assertThat(reply.headers().allValues("Windlass-Cluster")).containsExactly(id.toString());
    }

    private Caller.Answer post(String target, String type, String body, String clusterId) {
        return node.send(node.request(target)
                .header("Content-Type", type)
                .header("Windlass-Cluster", clusterId)
                .POST(BodyPublishers.ofString(body)));
    }
}
