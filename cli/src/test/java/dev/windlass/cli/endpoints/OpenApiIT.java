package dev.windlass.cli.endpoints;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.windlass.cluster.NodeConfig;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineSettings;
import dev.windlass.fixtures.Caller;
import dev.windlass.fixtures.RunningCluster;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.endpoints.JobService;
import dev.windlass.server.endpoints.Routes;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.server.security.Credentials;
import dev.windlass.server.security.NodeSecurity;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Holds {@code /openapi.json} to a real node. Each operation is called with its own examples, in the document's order, so
 * a new route needs only to be described.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OpenApiIT {
    private static RunningCluster cluster;
    private static RunningCluster otherJob;
    private static JsonNode document;

    @BeforeAll
    static void start(@TempDir Path directory, @TempDir Path otherDirectory) throws IOException {
        // A restart gives the status a failure to show, and a single zone a warning.
        RunningCluster stopped = RunningCluster.create(directory, 1, "--secure", "--clock", "manual", "--zones", "1");
        stopped.close();
        cluster = stopped.resume();
        otherJob = RunningCluster.create(otherDirectory, 1, "--clock", "manual", "--job", "bfs", "--param", "source=1");
        document = cluster.get(0, "/openapi.json").json();
        forbidOtherFields(document);
        // This probe is made to be polled, and stays 200 from then on.
        RunningCluster.await(
                "the end of the start", () -> cluster.node(0).get("/replicated").status() == 200);
        // The examples have a link with this prefix, so that no count of denied links is empty.
        cluster.ask(0, node -> node.post("/v1/deny-list/add", "{\"prefixes\": [\"ip:192.168.\"]}"))
                .text();
    }

    @AfterAll
    static void stop() {
        try (var _ = cluster;
                var _ = otherJob) {
            // This closes both, whichever of them was started.
        }
    }

    @Test
    void describesExactlyTheRoutesThatAreServed() throws IOException {
        EngineSettings settings = EngineSettings.of(1, Duration.ofMinutes(1), Duration.ZERO, ClockMode.MANUAL);
        NodeConfig node = NodeConfig.onLoopback(0, 1, cluster.port(), Path.of("unused"));
        JobSpec job = JobSpec.usual();
        Path credentials = new Credentials(cluster.directory().resolve("data/credentials")).folderOf("127.0.0.1");
        Backend backend = new Backend(node, settings, job, job.load());
        JobService.attachInstalled(backend);
        List<String> served = Stream.concat(
                        Routes.of(backend).stream(), new NodeSecurity(credentials, "127.0.0.1").routes().stream())
                .map(route -> route.method() + " " + route.pattern())
                .toList();

        assertThat(operations().map(Operation::name)).containsExactlyInAnyOrderElementsOf(served);
    }

    @TestFactory
    Stream<DynamicTest> eachExampleGetsTheReplyThatIsDescribed() {
        return operations()
                .filter(operation ->
                        !operation.pattern.startsWith("/v1/restore") && !operation.pattern.equals("/v1/replay"))
                .map(operation -> dynamicTest(operation.name(), () -> {
                    if (operation.pattern.startsWith("/v1/stores")) {
                        otherJob.publish(0);
                    }
                    if (operation.pattern.startsWith("/v1/backup/watchlists")) {
                        // An earlier example has deleted the list.
                        cluster.ask(0, node -> node.post("/v1/watchlists/case-17/add", "{\"accounts\": [7]}"))
                                .text();
                    }
                    // These examples name nodes that a lone one does not have. Their 200 is that of the list.
                    boolean refused = operation.pattern.startsWith("/v1/nodes/") && operation.spec.has("requestBody");
                    int success = operation.spec.get("responses").has("202") ? 202 : 200;
                    check(
                            operation.example(),
                            refused ? 409 : success,
                            operation.spec.at(refused ? "/responses/default" : "/responses/" + success));
                }));
    }

    @TestFactory
    Stream<DynamicTest> eachCallTakesExactlyTheParametersThatAreDescribed() {
        return operations()
                .map(operation -> dynamicTest(operation.name(), () -> {
                    String described = operation
                            .parametersIn("query")
                            .map(parameter -> "'" + parameter.get("name").asString() + "'")
                            .sorted()
                            .collect(Collectors.joining(", "));

                    JsonNode problem = cluster.node(0)
                            .send(operation.example(Map.of("misspelt", "1")))
                            .problem(400, "'misspelt'");

                    assertThat(problem.get("detail").asString())
                            .endsWith("it takes " + (described.isEmpty() ? "none" : described));
                }));
    }

    /** A restore's bodies have no examples, since they come from a backup. It is of what the examples have sent. */
    @Test
    @Order(Integer.MAX_VALUE)
    void describesARestore(@TempDir Path directory) throws IOException {
        otherJob.publish(0);
        String description = otherJob.get(0, "/v1/backup?window=0").text();
        Files.writeString(directory.resolve("backup.json"), description);
        try (RunningCluster target = RunningCluster.create(directory, 1, "--for-backup", ".")) {
            Caller node = target.node(0);
            checkPost(node, "/v1/restore", BodyPublishers.ofString(description));
            check(
                    node.request("/v1/restore/partitions/0?backup=1"),
                    200,
                    document.at("/paths/~1v1~1restore~1partitions~1{partition}/get/responses/200"));
            for (int partition = 0;
                    partition
                            < Caller.parse(description).at("/shape/partitions").asInt();
                    partition++) {
                for (String position = "0"; !position.equals("-1"); ) {
                    String path = "/v1/backup/partitions/" + partition + "?window=0&position=" + position;
                    var page = otherJob.node(0).send(otherJob.node(0).request(path), BodyHandlers.ofByteArray());
                    checkPost(node, "/v1/restore/pages", BodyPublishers.ofByteArray(page.body()));
                    position =
                            page.headers().firstValue("Windlass-Next-Position").orElseThrow();
                }
            }
            checkPost(node, "/v1/restore/finish", BodyPublishers.ofString(description));
            node.post("/v1/writers/feed", "{\"mark\": 0}").text();
            check(
                    node.request("/v1/replay").POST(BodyPublishers.noBody()),
                    200,
                    document.at("/paths/~1v1~1replay/post/responses/200"));
        }
    }

    private static void checkPost(Caller node, String path, HttpRequest.BodyPublisher body) {
        check(
                node.request(path + "?backup=1").POST(body),
                200,
                document.get("paths").get(path).at("/post/responses/200"));
    }

    @Test
    void describesProblems() {
        check(cluster.node(0).request("/v1/path"), 400, document.at("/components/responses/Problem"));
    }

    private static void check(HttpRequest.Builder request, int status, JsonNode response) {
        HttpResponse<Stream<String>> reply = cluster.node(0).send(request, BodyHandlers.ofLines());
        String mediaType =
                reply.headers().firstValue("Content-Type").orElseThrow().split(";", -1)[0];
        boolean isEvents = mediaType.equals("text/event-stream");
        String body;
        try (Stream<String> lines = reply.body()) {
            body = isEvents ? firstEvent(lines) : lines.collect(Collectors.joining("\n"));
        }
        assertThat(reply.statusCode()).as(body).isEqualTo(status);

        JsonNode described = resolve(response);
        assertThat(described.get("content").propertyNames()).contains(mediaType);
        described.path("headers").forEachEntry((name, header) -> {
            if (header.path("required").asBoolean(false)) {
                assertThat(reply.headers().firstValue(name)).as(name).isPresent();
            }
        });
        if (isEvents || mediaType.endsWith("json")) {
            checkJson(body, described.get("content").get(mediaType).get("schema"));
        }
    }

    private static String firstEvent(Stream<String> lines) {
        // Comments keep a silent stream open, so the search has to end by itself.
        return lines.limit(10)
                .filter(line -> line.startsWith("data:"))
                .findFirst()
                .orElseThrow()
                .substring("data:".length());
    }

    private static void checkJson(String body, JsonNode schema) {
        ObjectNode whole = ((ObjectNode) schema.deepCopy()).set("components", document.get("components"));
        SchemaRegistry validator = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
        assertThat(validator.getSchema(whole).validate(Caller.parse(body)))
                .as(body)
                .isEmpty();
        assertThat(body).as("An empty array would hide its items' fields").doesNotContain(":[]");
    }

    /** Makes a schema refuse unknown fields. The published schemas allow them, so that clients accept fields that are added later. */
    private static void forbidOtherFields(JsonNode node) {
        node.forEach(OpenApiIT::forbidOtherFields);
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
    }

    private static JsonNode resolve(JsonNode node) {
        return node.has("$ref") ? document.at(node.get("$ref").asString().substring(1)) : node;
    }

    private static Stream<Operation> operations() {
        return document.get("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .map(method -> new Operation(
                                method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue())));
    }

    private record Operation(String method, String pattern, JsonNode spec) {
        String name() {
            return method + " " + pattern;
        }

        HttpRequest.Builder example() {
            return example(examplesIn("query"));
        }

        HttpRequest.Builder example(Map<String, String> parameters) {
            String path = pattern;
            for (Map.Entry<String, String> value : examplesIn("path").entrySet()) {
                path = path.replace("{" + value.getKey() + "}", Caller.escape(value.getValue()));
            }
            String query = parameters.entrySet().stream()
                    .map(value -> value.getKey() + "=" + Caller.escape(value.getValue()))
                    .collect(Collectors.joining("&", "?", ""));
            Caller node = (spec.at("/tags/0").asString("").equals("any job") ? otherJob : cluster).node(0);
            HttpRequest.Builder request = node.request(path + query).method(method, BodyPublishers.noBody());
            examplesIn("header").forEach(request::header);
            spec.at("/requestBody/content").forEachEntry((mediaType, body) -> {
                if (body.has("example")) {
                    request.header("Content-Type", mediaType)
                            .method(method, BodyPublishers.ofString(textOf(body.get("example"))));
                }
            });
            return request;
        }

        Stream<JsonNode> parametersIn(String place) {
            return spec.path("parameters")
                    .valueStream()
                    .map(OpenApiIT::resolve)
                    .filter(parameter -> parameter.get("in").asString().equals(place));
        }

        private Map<String, String> examplesIn(String place) {
            return parametersIn(place)
                    .filter(parameter -> parameter.has("example"))
                    .collect(Collectors.toMap(
                            parameter -> parameter.get("name").asString(),
                            parameter -> textOf(parameter.get("example"))));
        }

        private static String textOf(JsonNode example) {
            return example.isString() ? example.asString() : example.toString();
        }
    }
}
