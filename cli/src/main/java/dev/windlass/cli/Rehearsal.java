package dev.windlass.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Runs the read commands against a stand-in for a node. The launcher has the JVM record which classes that takes, and
 * starts later commands with them loaded and linked.
 */
public final class Rehearsal {
    private static final List<String> COMMANDS =
            List.of("window", "account 1", "members 1", "top", "path 1 2", "labels");

    private static final String SUMMARY = """
            {"window": 0, "start": 0, "end": 1, "links": 1, "accounts": 2, "components": 1, "supersteps": 1}""";

    /** One reply that serves for every kind of read, since the client skips the fields that a call does not have. */
    private static final String ANY_READ = """
            {"results": [{"account": "1", "label": "1", "size": 2, "tags": {"a": 1}}], "tags": ["a"],
             "label": "1", "size": 2, "members": ["1", "2"], "next": null,
             "components": [{"label": "1", "size": 2, "growth": 2, "tags": {}}],
             "connected": true, "links": [{"src": "1", "dst": "2", "time": 0, "kind": null}],
             "window_ms": 1, "nodes": [], "caps": {}}""";

    private Rehearsal() {}

    public static void main(String[] arguments) throws IOException {
        System.exit(run() ? 0 : 1);
    }

    /** Tells whether every command succeeded. */
    static boolean run() throws IOException {
        HttpServer node = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", Rehearsal::answer);
        node.start();
        try {
            String url = " --url=http://127.0.0.1:" + node.getAddress().getPort();
            return COMMANDS.stream().allMatch(command -> Main.execute((command + url).split(" ", -1)) == 0);
        } finally {
            node.stop(0);
        }
    }

    private static void answer(HttpExchange call) throws IOException {
        try (call) {
            String path = call.getRequestURI().getPath();
            byte[] reply = (path.startsWith("/v1/windows/") ? SUMMARY : ANY_READ).getBytes(UTF_8);
            // A length of 0 means chunks, as an export has.
            call.sendResponseHeaders(200, path.equals("/v1/labels") ? 0 : reply.length);
            call.getResponseBody().write(reply);
            String endMark = call.getRequestHeaders().getFirst("Windlass-End-Mark");
            if (endMark != null) {
                call.getResponseBody().write((endMark + "\n").getBytes(UTF_8));
            }
        }
    }
}
