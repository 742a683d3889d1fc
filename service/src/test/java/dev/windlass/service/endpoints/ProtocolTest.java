package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ProtocolTest extends ServedInMemory {
    private static final String POST = "POST /v1/links HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\n";
    private static final String CHUNKED = POST + "Transfer-Encoding: chunked\r\n\r\n";

    static Stream<Arguments> brokenRequests() {
        return Stream.of(
                Arguments.of(POST + "Content-Length: 100\r\n\r\n1,2,3\n", 400, "cut short"),
                Arguments.of(CHUNKED + "6\r\n1,2,3\n\r\n", 400, "cut short"),
                Arguments.of(CHUNKED + "6\r\n1,2,3\n\r\nzz\r\n", 400, "malformed"),
                Arguments.of(POST + "Content-Length: six\r\n\r\n1,2,3\n", 400, "Content-Length"),
                Arguments.of(POST + "Content-Length: 99999999999\r\n\r\n", 413, "16 MiB"),
                Arguments.of(POST + "Content-Encoding: gzip\r\nContent-Length: 6\r\n\r\n1,2,3\n", 415, "Encoding"),
                Arguments.of(POST + "X: " + "x".repeat(20_000) + "\r\n\r\n", 431, "Too Large"),
                Arguments.of("hello there you\r\n\r\n", 400, "not valid HTTP"),
                Arguments.of("GET /v1/status HTTP/1.1\r\n\r\n", 400, "Host"),
                Arguments.of("GET /v1/accounts/%zz HTTP/1.1\r\nHost: localhost\r\n\r\n", 400, "detail"),
                Arguments.of("GET /v1/accounts/%ff HTTP/1.1\r\nHost: localhost\r\n\r\n", 400, "UTF-8"),
                Arguments.of("GET /v1/path?from=%&to=1 HTTP/1.1\r\nHost: localhost\r\n\r\n", 400, "percent"),
                Arguments.of("GET /v1/windows/0/links HTTP/1.0\r\n\r\n", 505, "HTTP/1.1"));
    }

    @ParameterizedTest(name = "{index}: {1} {2}")
    @MethodSource("brokenRequests")
    void namesWhatIsBrokenAndTakesNothing(String request, int status, String cause) throws IOException {
        assertThat(node.raw(request)).startsWith("HTTP/1.1 " + status).contains("application/problem+json", cause);

        node.watermark(MINUTE).text();
        assertThat(node.get("/v1/windows/0").json().get("links").asInt()).isZero();
    }

    @Test
    void refusesAnOversizedBodyBeforeItIsSent() throws IOException {
        try (Socket socket = node.open(POST + "Content-Length: 99999999\r\n\r\n")) {
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 413");
        }
    }

    @Test
    void unknownRoutesAreProblems() {
        node.get("/v1/nothing").problem(404, "/v1/nothing");
        var answer = node.get("/v1/links");
        answer.problem(405, "POST");
        assertThat(answer.header("Allow")).isEqualTo("POST");
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/watermark, {}, time",
        "/v1/watermark, '{\"time\":1.5}', whole number",
        "/v1/watermark, '{\"time\":1,\"time\":2}', Duplicate",
        "/v1/watermark, '{\"time\":60000} x', JSON",
        "/v1/watermark, '{\"time\":60000', Malformed",
        "/v1/watermark, '', JSON object",
        "/v1/clock, '{\"mode\":\"manual\"}', wall",
        "/v1/lookup, '{\"accounts\":7}', array",
        "/v1/lookup, '{\"accounts\":[1,\"\"]}', accounts[1]",
        "/v1/lookup, '{\"accounts\":[1,', Malformed"
    })
    void namesWhatIsWrongWithJson(String path, String body, String cause) {
        node.post(path, body).problem(400, cause);
        assertThat(engine.latestWindow()).isEmpty();
    }

    @Test
    void limitsNesting() {
        node.post("/v1/lookup", "{\"x\":" + "[".repeat(100_000)).problem(400, "nesting");
    }

    @ParameterizedTest
    @CsvSource({
        "Host: other.test, 403",
        "Host: 127.0.0.1.other.test, 403",
        "Host: localhost:7400|Origin: http://other.test, 403",
        "Host: localhost:7400|Origin: http://localhost:8080, 403",
        "Host: localhost:7400|Origin: null, 403",
        "Host: localhost:7400|Sec-Fetch-Site: cross-site|Sec-Fetch-Dest: script, 403",
        "Host: localhost:7400|Sec-Fetch-Site: cross-site|Sec-Fetch-Dest: document, 200",
        "Host: localhost:7400|Origin: http://localhost:7400|Sec-Fetch-Site: same-origin, 200",
        "Host: node.test|Origin: https://node.test, 200",
        "Host: 127.0.0.1:7400|Origin: http://node.test, 200",
        "Host: node.test|Origin: https://node.test:8443|Sec-Fetch-Site: same-origin, 200",
        "Host: node.test|Origin: https://node.test:8443|Sec-Fetch-Site: same-site, 403",
        "Host: node.test|Origin: http://node.test:8080, 403",
        "Host: node.test|Origin: https://node.test.other.test, 403",
        "Host: 127.0.0.1:7400|Origin: http://127.0.0.1, 403",
        "Host: [::1]:7400, 200",
        "Host: node.test, 200"
    })
    void answersOnlyItsOwnSite(String headers, int status) throws IOException {
        assertThat(node.raw("GET /v1/status HTTP/1.1\r\n" + headers.replace("|", "\r\n") + "\r\n\r\n"))
                .startsWith("HTTP/1.1 " + status);
    }

    @Test
    void aFormOnAnotherSiteCannotWrite() {
        node.send(node.request("/v1/watermark")
                        .header("Origin", "http://other.test")
                        .header("Content-Type", "text/plain")
                        .POST(BodyPublishers.ofString("{\"time\":60000}")))
                .problem(403, "Origin");
        assertThat(engine.latestWindow()).isEmpty();
    }
}
