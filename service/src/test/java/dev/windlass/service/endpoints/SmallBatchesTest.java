package dev.windlass.service.endpoints;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Batches that arrive in one piece, and so need no thread. */
@Timeout(60)
class SmallBatchesTest extends ServedInMemory {
    private static final String BODY = "bad\n1,2,5\njunk,2,60000\nnull,2,60000\n\"a\"\"b\",4,60001\n5,6,9000000\n";

    @Test
    void getTheSameRepliesAsWithOne() throws IOException {
        node.post("/v1/deny-list/add", "{\"accounts\": [\"junk\"]}").text();
        node.watermark(MINUTE).text();

        for (String query : List.of("", "?denied=counts", "?late=restamp")) {
            List<String> reply = sendWithoutThread(head(query, "k" + query), BODY);
            assertThat(reply)
                    .contains("HTTP/1.1 200 OK")
                    .containsExactlyInAnyOrderElementsOf(sendInChunks(head(query, "k" + query), BODY));
        }
        assertThat(sendWithoutThread(head("", "k"), "1,2,60000"))
                .anyMatch(line -> line.startsWith("HTTP/1.1 422"))
                .containsExactlyInAnyOrderElementsOf(sendInChunks(head("", "k"), "1,2,60000"));

        node.watermark(2 * MINUTE).text();
        assertThat(node.get("/v1/windows/1").json().get("links").asInt()).isEqualTo(4);
        assertThat(engine.arriving).hasValue(0);
    }

    @Test
    void mayHaveHundredsOfLinks() throws IOException {
        String body = "account:1,device:2,5\n".repeat(700);

        assertThat(sendWithoutThread(head("", "k"), body)).contains("{\"accepted\":700,\"rejected\":[]}");
    }

    private static String head(String query, String key) {
        return "POST /v1/links" + query
                + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: text/csv\r\nIdempotency-Key: "
                + key + "\r\n";
    }

    /** Repeats a request until it is served without a thread. A batch does get a thread when the deny-list's lease has run out. */
    private List<String> sendWithoutThread(String head, String body) throws IOException {
        int before = engine.begunWithoutThread.get();
        while (true) {
            List<String> reply = send(head + "Content-Length: " + body.length() + "\r\n\r\n" + body);
            if (engine.begunWithoutThread.get() > before) {
                return reply;
            }
        }
    }

    private List<String> sendInChunks(String head, String body) throws IOException {
        return send(head + "Transfer-Encoding: chunked\r\n\r\n" + Integer.toHexString(body.length()) + "\r\n" + body
                + "\r\n0\r\n\r\n");
    }

    private List<String> send(String request) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port())) {
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1)
                    .lines()
                    .filter(line -> !line.startsWith("Date:"))
                    .toList();
        }
    }
}
