package dev.windlass.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.memory.Use;
import dev.windlass.fixtures.Caller;
import dev.windlass.server.http.Access;
import dev.windlass.server.http.Capacity;
import dev.windlass.server.http.HttpServer;
import dev.windlass.server.http.Lane;
import dev.windlass.server.http.Route;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartingNodeTest {
    @Test
    void aNodeThatHasNotReadTheTokensNamesItsClusterToNobody(@TempDir Path folder) throws Exception {
        Credentials credentials = new Credentials(folder.resolve("credentials"));
        credentials.issue(List.of("127.0.0.1"), List.of(), Duration.ofDays(1));
        Route route = new Route(
                        "GET", "/", Access.READ, new Lane("calls", 8, Use.CONTROL), (_, reply) -> reply.json(Map.of()))
                .withReplyHeaders(() -> Map.of("Windlass-Cluster", "id"));
        try (HttpServer server = HttpServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of(),
                List.of(route),
                Optional.empty(),
                new NodeSecurity(credentials.folderOf("127.0.0.1"), "127.0.0.1"),
                new Capacity(new MemoryAccount(256 << 20, 1), Integer.MAX_VALUE),
                (_, _, _) -> {})) {
            Caller node = new Caller(server.port());

            var reply = node.send(node.request("/"), BodyHandlers.discarding());

            assertThat(reply.statusCode()).isEqualTo(503);
            assertThat(reply.headers().allValues("Windlass-Cluster")).isEmpty();
        }
    }
}
