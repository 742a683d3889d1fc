package dev.windlass.service.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Caller.Answer;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HeadTest extends ServedInMemory {
    @BeforeEach
    void publishALongExport() {
        publish(0, "1,2,3\n".repeat(100_000));
        node.post("/v1/watchlists/case/add", "{\"accounts\": [1]}").text();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/",
                "/openapi.json",
                "/v1/accounts/1",
                "/v1/accounts/9",
                "/v1/labels",
                "/v1/labels?window=5",
                "/v1/windows/0/links",
                "/v1/windows/5/links",
                "/v1/events",
                "/v1/watchlists/case/events"
            })
    void hasTheStatusAndHeadersOfAGetAndLeavesItsConnectionReady(String path) throws IOException {
        var get = node.send(node.request(path), BodyHandlers.ofInputStream());
        get.body().close();

        Answer head = node.send(node.request(path).HEAD());

        assertThat(head.status()).isEqualTo(get.statusCode());
        for (String name : new String[] {"Content-Type", "Content-Length", "Windlass-Window"}) {
            assertThat(head.header(name))
                    .as(name)
                    .isEqualTo(get.headers().firstValue(name).orElse(null));
        }
        String host = " HTTP/1.1\r\nHost: localhost\r\n\r\n";
        assertThat(node.raw("HEAD " + path + host + "GET /v1/job" + host).split("\r\n\r\n", -1))
                .satisfiesExactly(
                        headers -> assertThat(headers).startsWith("HTTP/1.1 " + get.statusCode()),
                        headers -> assertThat(headers).startsWith("HTTP/1.1 200"),
                        body -> assertThat(body).contains("\"job\""));
    }

    @Test
    void doesNotReadAWholeExport() throws IOException {
        AtomicBoolean readToTheEnd = new AtomicBoolean();
        engine.afterInput = () -> readToTheEnd.set(true);

        assertThat(node.raw("HEAD /v1/windows/0/links HTTP/1.1\r\nHost: localhost\r\n\r\n"))
                .startsWith("HTTP/1.1 200");

        assertThat(readToTheEnd).isFalse();
    }

    @Test
    void isAllowedWhereverGetIsAndNowhereElse() {
        assertThat(node.post("/v1/status", "").header("Allow")).isEqualTo("GET, HEAD");
        assertThat(node.send(node.request("/v1/watermark").HEAD()).status()).isEqualTo(405);
    }
}
