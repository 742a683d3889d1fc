package dev.windlass.service.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.components.contraction.tags.TagRows;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small lookup is read and answered on the thread that watches the connections. */
@Timeout(60)
class SmallLookupsTest extends ServedInMemory {
    private static final String BODY = "{\"accounts\": [2, \"x\", 3]}";
    private static final String ANSWER = """
            {"window":0,"as_of":60000,"results":[{"account":"2","label":"1","size":2,"tags":{}},\
            {"account":"x","label":null,"size":0,"tags":{}},{"account":"3","label":"3","size":1,"tags":{}}]}
            """;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 9})
    void theAnswerIsTheSameInHoweverManyPiecesTheRequestComes(int pieces) throws IOException, InterruptedException {
        publish(0, "1,2,0\n3,3,0");
        try (Socket socket = connect()) {
            send(socket, pieces == 1 ? head() + BODY : head());
            for (int piece = 1; piece < pieces; piece++) {
                Thread.sleep(30);
                send(
                        socket,
                        BODY.substring(
                                BODY.length() * (piece - 1) / (pieces - 1), BODY.length() * piece / (pieces - 1)));
            }

            assertThat(replyOf(socket)).startsWith("HTTP/1.1 200").endsWith(ANSWER);
        }
    }

    @Test
    void aBodyThatIsCutOrNeverComesIsRefused() throws IOException {
        publish(0, "1,2,0");
        try (Socket cut = connect();
                Socket silent = connect()) {
            send(silent, head());
            send(cut, head() + BODY.substring(0, BODY.length() - 1));
            cut.shutdownOutput();

            assertThat(replyOf(cut)).startsWith("HTTP/1.1 400");
            assertThat(replyOf(silent)).startsWith("HTTP/1.1 503");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 16, 17, 400})
    void anyNumberOfAccountsGetsEveryTag(int accounts) {
        IntStream.range(0, TagRows.MAX_TAGS)
                .forEach(tag -> node.post("/v1/tags/" + "t".repeat(60) + tag + "/add", "{\"accounts\": [1]}")
                        .text());
        publish(0, "1,2,0");

        assertThat(node.lookup(Collections.nCopies(accounts, 2)).json().findValues("tags"))
                .hasSize(accounts)
                .allMatch(tags -> tags.size() == TagRows.MAX_TAGS);
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                node.request("/").build().uri().getPort());
        socket.setTcpNoDelay(true);
        return socket;
    }

    private static String head() {
        return "POST /v1/lookup HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: " + BODY.length()
                + "\r\n\r\n";
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }

    private static String replyOf(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
