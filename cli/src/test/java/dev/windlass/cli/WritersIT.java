package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller.Answer;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Named writers over HTTP, on a real node that waits for nobody else. */
class WritersIT {
    @TempDir
    static Path folder;

    private static RunningCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = RunningCluster.create(folder, 1, "--window", "1s", "--grace", "0s", "--max-retry-wait", "0s");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void theExamplesInTheDocsRun() throws Exception {
        DocExamples examples = new DocExamples("closing.md", folder);
        String url = "http://127.0.0.1:" + cluster.port();

        assertThat(examples.run(url, "sh", "bash", "-e")).contains("\"accepted\":1,");
        assertThat(examples.run(url, "python", "python3")).contains("True");
    }

    @Test
    void aWriterAndTheSettingOutlastARestart() throws IOException {
        long window = mark("feed", "{\"mark\": 0, \"timeout\": \"1m\"}")
                .json()
                .get("first_open_window")
                .asLong();
        cluster.close();
        cluster = cluster.resume();

        JsonNode status = cluster.get(0, "/v1/status").json();
        assertThat(status.get("max_retry_wait_ms").asLong()).isZero();
        assertThat(status.get("awaited_writer").asString()).isEqualTo("feed");
        assertThat(cluster.get(0, "/metrics").text())
                .contains("windlass_cluster_awaited_writer{kind=\"writer\",name=\"feed\"} 1");
        assertThat(cluster.send(0, "k", "1,2," + window * 1_000).get("accepted").asInt())
                .isOne();
        assertThat(mark("feed", "{\"mark\": 0}").json().get("registered").asBoolean())
                .isFalse();

        attempt("DELETE", "feed", "end/1").text();
        assertThat(cluster.get(0, "/v1/windows/" + window + "?wait=20s")
                        .json()
                        .get("links")
                        .asInt())
                .isOne();
    }

    @Test
    void anAttemptThatWasGivenUpNeitherRevivesNorEndsAWriter() {
        attempt("POST", "stuck", "first/2").text();
        attempt("DELETE", "stuck", "second/2").text();
        attempt("POST", "stuck", "first/1").problem(503, "later attempt");
        assertThat(cluster.get(0, "/v1/writers").text()).doesNotContain("stuck");

        attempt("POST", "stuck", "third/1").text();
        attempt("DELETE", "stuck", "second/1").problem(503, "later attempt");
        assertThat(cluster.get(0, "/v1/writers").text()).contains("stuck");
        attempt("DELETE", "stuck", "fourth/1").text();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bad     | {}                                  | needs the field mark
            bad     | {"mark": 1700000000000000}          | more than a year
            bad     | {"mark": 0, "timeout": "2h"}        | at most 1h
            bad     | {"mark": 0, "timeout": "0s"}        | over 0s
            bad     | {"mark": 0, "timeout": 10}          | must be a string
            bad     | {"mark": 0, "sole": "yes"}          | true or false
            bad     | {"mark": 0, "ttl": "5s"}            | ttl
            bad%20x | {"mark": 0}                         | ASCII letters
            """)
    void aWrongCallRegistersNothing(String name, String body, String cause) {
        mark(name, body).problem(400, cause);

        assertThat(cluster.get(0, "/v1/writers").text()).doesNotContain("bad");
    }

    private static Answer mark(String name, String body) {
        return cluster.ask(0, node -> node.post("/v1/writers/" + name, body));
    }

    private static Answer attempt(String method, String name, String attempt) {
        return cluster.node(0)
                .send(cluster.node(0)
                        .request("/v1/writers/" + name)
                        .header("Windlass-Attempt", attempt)
                        .method(
                                method,
                                method.equals("POST")
                                        ? BodyPublishers.ofString("{\"mark\": 0}")
                                        : BodyPublishers.noBody()));
    }
}
