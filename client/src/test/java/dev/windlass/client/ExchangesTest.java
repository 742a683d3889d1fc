package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExchangesTest {
    @Test
    void aRequestThatTimesOutGivesUpItsConnection() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                HttpClient http = Login.NONE.httpClient().build()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + silent.getLocalPort()))
                    .build();

            assertThatThrownBy(
                            () -> Exchanges.begin(http, request, BodyHandlers.ofInputStream(), Duration.ofSeconds(2)))
                    .isInstanceOf(HttpTimeoutException.class);

            silent.setSoTimeout(60_000);
            try (Socket connection = silent.accept()) {
                connection.setSoTimeout(60_000);
                assertThat(new String(connection.getInputStream().readAllBytes(), UTF_8))
                        .startsWith("GET / ");
            }
        }
    }
}
