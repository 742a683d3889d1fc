package dev.windlass.service.endpoints;

import static dev.windlass.fixtures.Caller.escape;
import static dev.windlass.fixtures.Caller.parse;
import static dev.windlass.fixtures.Caller.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.components.ComponentsJob;
import dev.windlass.engine.EngineException;
import dev.windlass.files.parquet.ParquetFile;
import dev.windlass.fixtures.Caller;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.input.IdRule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ReadTest extends ServedInMemory {
    @Test
    void saysThatItIsStarting() throws IOException {
        Backend backend = serve(ComponentsJob.DEFAULT);

        JsonNode status = node.get("/v1/status").json();
        assertThat(status.get("ready").asBoolean()).isFalse();
        assertThat(status.get("published").isNull()).isTrue();
        assertThat(status.get("blocked_by").asString()).contains("starting");
        node.csv("k", "1,2,3").problem(503, "starting");
        node.get("/v1/windows/latest").problem(503, "starting");

        backend.attach(engine);
        assertThat(node.get("/v1/status").text())
                .contains("\"ready\":true", "\"fully_replicated\":true", "\"clock\":\"manual\"", "\"window_ms\":60000")
                .contains("\"first_open_window\":0", "{\"id\":0,\"state\":\"up\",\"url\":\"http://127.0.0.1:7400\"");
    }

    @Test
    void readsTheWindowThatIsNamed() {
        node.get("/v1/windows/latest").problem(404, "No window");
        publish(0, "2,3,0\n2,3,1\n9,9,2");
        publish(1, "1,3,60000");

        assertThat(node.get("/v1/windows/0").json()).isEqualTo(parse("""
                {"window":0,"start":0,"end":60000,"links":3,"accounts":3,"components":2,"supersteps":0,
                 "due_at":1,"closed_at":2,"published_at":3,"retry_wait_ms":0,"retractions":0,"total_retractions":0}"""));
        assertThat(node.get("/v1/windows/latest").json().get("window").asInt()).isOne();
        assertThat(node.get("/v1/accounts/3?window=0").json().get("label").asString())
                .isEqualTo("2");
        assertThat(node.get("/v1/accounts/1?window=0").problem(404, "'1'").has("window"))
                .isTrue();
        assertThat(node.get("/v1/accounts/1?window=2")
                        .problem(404, "not published")
                        .has("window"))
                .isFalse();
        assertThat(node.lookup(List.of("x", 3)).json()).isEqualTo(parse("""
                {"window":1,"as_of":120000,"results":[{"account":"x","label":null,"size":0,"tags":{}},
                 {"account":"3","label":"1","size":3,"tags":{}}]}"""));
        var labels = node.get("/v1/labels?window=0");
        assertThat(labels.header("Windlass-Window")).isEqualTo("0");
        assertThat(labels.rowsUnder("account,label")).containsExactlyInAnyOrder("2,2", "3,2", "9,9");

        node.watermark(10 * MINUTE).text();
        node.get("/v1/labels?window=0").problem(410, "no longer kept");
    }

    @Test
    void aTimeNamesTheWindowThatHoldsIt() {
        publish(0, "2,3,0");
        publish(1, "1,3,60000");
        publish(2, "0,3,120000");

        for (String time : List.of(
                "60000", "119999", "1970-01-01T00:01:30Z", "1970-01-01T01:01:30.5+01:00", "1970-01-01%2000:01:00Z")) {
            for (String read : List.of(
                    "accounts/3?",
                    "windows/latest?",
                    "windows/1?",
                    "components?",
                    "components/3/members?",
                    "components/3/history?",
                    "path?from=1&to=2&",
                    "windows/latest/busiest?",
                    "labels?",
                    "windows/latest/links?",
                    "windows/latest/merges?")) {
                assertThat(node.get("/v1/" + read + "at=" + time).text())
                        .isEqualTo(node.get("/v1/" + read + "window=1").text());
            }
        }
        assertThat(node.post("/v1/lookup?at=59999", "{\"accounts\": [3]}").text())
                .contains("\"window\":0", "\"label\":\"2\"");
        node.get("/v1/accounts/3?at=180000").problem(404, "not published");
        node.get("/v1/accounts/3?at=noon").problem(400, "'at'");
        node.get("/v1/accounts/3?at=0&window=0").problem(400, "only one of");
        node.get("/v1/windows/0?at=60000").problem(400, "names window 0");
        node.get("/v1/events?at=-1").problem(400, "0 or more");
    }

    @Test
    void labelsComeAsParquetToo(@TempDir Path folder) throws IOException {
        publish(0, "2,3,0\n007,card:é,0");
        Path file = folder.resolve("labels");

        var reply = node.send(node.request("/v1/labels?format=parquet"), BodyHandlers.ofFile(file));

        assertThat(reply.headers().firstValue("Windlass-Window")).contains("0");
        try (ParquetFile parquet = new ParquetFile(file);
                ParquetFile.Scan scan = parquet.scan(Set.of(0, 1), 100)) {
            ParquetFile.Batch rows = scan.next();
            assertThat(parquet.names()).containsExactly("account", "label", "size", "window");
            assertThat(IntStream.range(0, rows.rows())
                            .mapToObj(row -> rows.columns().get(0).apply(row) + ","
                                    + rows.columns().get(1).apply(row)))
                    .containsExactlyInAnyOrder("2,2", "3,2", "007,007", "card:é,007");
            assertThat(scan.next()).isNull();
        }
        node.get("/v1/labels?format=orc").problem(400, "csv or parquet");
    }

    @Test
    void parquetHasEachRingsSizeAndTags(@TempDir Path directory) throws IOException {
        publish(0, "1,2,0\n3,3,0");
        node.post("/v1/tags/fraud/add", "{\"accounts\": [2, 4]}").text();
        publish(1, "2,4,60000");
        Path file = directory.resolve("labels.parquet");

        var _ = node.send(node.request("/v1/labels?format=parquet"), BodyHandlers.ofFile(file));

        try (ParquetFile parquet = new ParquetFile(file);
                ParquetFile.Scan scan = parquet.scan(Set.of(0, 1, 2, 3, 4), 100)) {
            ParquetFile.Batch rows = scan.next();
            assertThat(parquet.names()).containsExactly("account", "label", "size", "window", "tag:fraud");
            assertThat(IntStream.range(0, rows.rows())
                            .mapToObj(row -> IntStream.range(0, 5)
                                    .mapToObj(
                                            column -> rows.columns().get(column).apply(row))
                                    .collect(Collectors.joining(","))))
                    .containsExactlyInAnyOrder("1,1,3,1,2", "2,1,3,1,2", "4,1,3,1,2", "3,3,1,1,0");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "latest"})
    void waitsForAWindow(String window) {
        node.get("/v1/windows/" + window + "?wait=100ms").problem(404, "published");
        var waiting = CompletableFuture.supplyAsync(
                () -> node.get("/v1/windows/" + window + "?wait=1m"), Thread::startVirtualThread);
        publish(0, "1,2,3");

        assertThat(waiting.join().json().get("links").asInt()).isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a/b",
                "/",
                "//",
                ".",
                "..",
                "../../../..",
                "100%",
                "%2F",
                "a+b c",
                " ",
                "a;b=c",
                "?#&",
                "\\",
                "\"q\"",
                "a,b",
                "a\r\nb",
                "\t",
                "é",
                "e\u0301",
                "账户",
                "😀",
                "<b>",
                "=1+1",
                "+7",
                "-0",
                "latest"
            })
    void anyTextIsAnId(String id) throws IOException {
        Backend backend = serve(ComponentsJob.CONTRACTION);
        backend.attach(IdRule.LITERAL);
        backend.attach(engine);
        String quoted = '"' + id.replace("\"", "\"\"") + '"';
        node.links(
                        "json",
                        Caller.JSON_LINES,
                        toJson(Map.of("src", id, "dst", id, "time", 0)).getBytes(UTF_8))
                .text();
        publish(0, quoted + ",5,1");

        assertThat(node.get("/v1/accounts/" + escape(id)).json())
                .isEqualTo(parse(toJson(Map.of(
                        "window", 0, "account", id, "label", "5", "size", 2, "as_of", MINUTE, "tags", Map.of()))));
        assertThat(node.lookup(List.of(id)).json().at("/results/0/size").asInt())
                .isEqualTo(2);
        String field = id.matches("(?s).*[\",\\s].*") ? quoted : id;
        assertThat(node.get("/v1/labels").text()).contains("\n" + field + ",5\n");
        assertThat(node.get("/v1/windows/0/links").text()).contains("\n" + field + "," + field + ",0,\n");
    }

    @Test
    void partsCoverAllAccountsOnce() {
        publish(0, chain(1_000));

        assertThat(IntStream.range(0, 11)
                        .mapToObj(part -> node.get("/v1/labels?of=11&part=" + part))
                        .flatMap(answer -> answer.rowsUnder("account,label").stream()))
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(0, 1_000)
                        .mapToObj(id -> id + ",0")
                        .toList());
    }

    @Test
    void aLookupHasALimit() {
        publish(0, "1,2,3");

        assertThat(node.lookup(Collections.nCopies(100_000, 2)).json().get("results"))
                .hasSize(100_000);
        node.lookup(Collections.nCopies(100_001, 2)).problem(413, "100000");
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/windows/x, whole number",
        "/v1/windows/0?wait=5, duration",
        "/v1/windows/0?wait=2h, 1h",
        "/v1/labels?window=1&window=2, more than once",
        "/v1/labels?part=1, together",
        "/v1/labels?part=2&of=2, 0 to 1",
        "/v1/accounts/, empty",
        "/v1/path?from=1, 'to'",
        "/v1/components?by=age, size or growth",
        "/v1/components/1/members?limit=0, limit",
        "/v1/components/1/members?cursor=x, cursor"
    })
    void namesABadParameter(String path, String cause) {
        node.get(path).problem(400, cause);
    }

    @Test
    void aFailedExportNeverLooksWhole() throws IOException {
        publish(0, "1,2,3");
        publish(1, "1,2,60000\n".repeat(100_000));
        engine.afterInput = () -> {
            throw EngineException.unavailable("A partition has moved");
        };

        node.get("/v1/windows/0/links").problem(503, "has moved");
        assertThatThrownBy(() -> node.get("/v1/windows/1/links")).isInstanceOf(UncheckedIOException.class);
        assertThat(node.raw("GET /v1/windows/1/links HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"))
                .contains("Transfer-Encoding: chunked")
                .doesNotEndWith("\r\n0\r\n\r\n");
    }

    @Test
    void eventsFollowResumeAndOwnUpToGaps() {
        try (Stream<String> fromStart = events("")) {
            publish(1, "1,2,60000");
            assertThat(fromStart.limit(4).map(line -> line.replaceAll(",\"start.*\"links\"(:\\d+).*", "$1")))
                    .containsExactly("id: 0", "data: {\"window\":0:0", "id: 1", "data: {\"window\":1:1");
        }
        try (Stream<String> resumed = events("0")) {
            assertThat(resumed.limit(4)).containsExactly("event: gap", "id: 0", "data: {\"from\":0,\"to\":0}", "id: 1");
        }
        try (Stream<String> live = events("")) {
            node.watermark(100 * MINUTE).text();
            assertThat(live.limit(4)).containsExactly("event: gap", "id: 94", "data: {\"from\":2,\"to\":94}", "id: 95");
        }
        node.send(node.request("/v1/events").header("Last-Event-ID", "1")).problem(410, "no longer kept");
    }

    private Stream<String> events(String lastId) {
        var request = node.request("/v1/events");
        if (!lastId.isEmpty()) {
            request.header("Last-Event-ID", lastId);
        }
        return node.send(request, BodyHandlers.ofLines())
                .body()
                .filter(line -> !line.isEmpty() && !line.startsWith(":"));
    }

    private static String chain(int links) {
        return IntStream.range(0, links)
                .mapToObj(id -> id + "," + (id + 1) + ",0\n")
                .collect(Collectors.joining());
    }
}
