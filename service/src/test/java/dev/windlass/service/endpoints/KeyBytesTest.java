package dev.windlass.service.endpoints;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.charset.Charset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key is the bytes of its header, in whatever encoding its sender has. */
class KeyBytesTest extends ServedInMemory {
    @ParameterizedTest
    @CsvSource({"zürich, UTF-8", "zürich, ISO-8859-1", "東京+1/2%, UTF-8", "' \tzürich à\t ', UTF-8"})
    void aKeyIsFoundUnderItsOwnBytesAndNoOthers(String key, Charset encoding) throws IOException {
        String bytes = new String(key.getBytes(encoding), ISO_8859_1);
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                node.request("/").build().uri().getPort())) {
            String request =
                    "POST /v1/links HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: text/csv\r\n"
                            + "Idempotency-Key: " + bytes + "\r\nWindlass-Turn: 3\r\nContent-Length: 5\r\n\r\n1,2,0";
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                    .startsWith("HTTP/1.1 200")
                    .contains("Idempotency-Key: " + bytes.trim());
        }

        assertThat(turnOf(URLEncoder.encode(key, encoding))).isEqualTo(3);
        assertThat(turnOf(URLEncoder.encode(bytes, UTF_8))).isZero();
    }

    private long turnOf(String encoded) {
        return node.get("/v1/keys/" + encoded.replace("+", "%20"))
                .json()
                .get("number")
                .asLong();
    }
}
