package dev.windlass.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.engine.EngineException;
import dev.windlass.server.http.Problem;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes the replies of the Redis protocol that hold no looked-up values, such as errors. */
final class Replies {
    static final byte[] OK = bytesOf("+OK\r\n");
    static final byte[] PONG = bytesOf("+PONG\r\n");
    static final byte[] NO_ITEMS = bytesOf("*0\r\n");
    static final byte[] ZERO = bytesOf(":0\r\n");
    static final byte[] NEEDS_TOKEN =
            error("NOAUTH", "This cluster needs a valid token with the role read: send AUTH TOKEN");

    private static final Logger LOG = LoggerFactory.getLogger(Replies.class);

    private Replies() {}

    /**
     * Encodes an error. Line ends are replaced by spaces, since the text may quote a client's input, and a line end would start a
     * further reply.
     */
    static byte[] error(String code, String text) {
        return bytesOf("-" + code + " " + text.replace('\r', ' ').replace('\n', ' ') + "\r\n");
    }

    static byte[] string(byte[] bytes, int offset, int length) {
        byte[] head = bytesOf("$" + length + "\r\n");
        return ByteBuffer.allocate(head.length + length + 2)
                .put(head)
                .put(bytes, offset, length)
                .put((byte) '\r')
                .put((byte) '\n')
                .array();
    }

    /**
     * Encodes the reply to {@code HELLO}. It claims to be Redis 6.0.0, which has all our commands, since clients choose what they
     * send by the server's name and version. The field {@code cluster} is our own.
     */
    static byte[] hello(int protocol, Optional<String> clusterId) {
        int fields = clusterId.isPresent() ? 8 : 7;
        return bytesOf((protocol == 3 ? "%" + fields : "*" + 2 * fields) + "\r\n"
                + strings("server", "redis", "version", "6.0.0", "proto") + ":" + protocol + "\r\n"
                + strings("id") + ":0\r\n"
                + strings("mode", "standalone", "role", "master", "modules") + "*0\r\n"
                + clusterId.map(id -> strings("cluster", id)).orElse(""));
    }

    /**
     * Translates a failed lookup's HTTP problem into a Redis error. A window that is not published yet, or has just expired, counts
     * as {@code TRYAGAIN} too.
     */
    static byte[] of(Problem problem) {
        String detail = String.valueOf(problem.getMessage());
        return switch (problem.status()) {
            case 401 -> NEEDS_TOKEN;
            case 403 -> error("NOPERM", detail);
            case 404, 410, 429, 503 -> error("TRYAGAIN", detail);
            default -> error("ERR", detail);
        };
    }

    static Problem problemOf(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return switch (cause) {
            case Problem problem -> problem;
            case EngineException refusal -> Problem.of(refusal);
            default -> {
                LOG.error("Could not answer a lookup", cause);
                yield new Problem(500, "Internal error: " + cause);
            }
        };
    }

    static byte[] bytesOf(String text) {
        return text.getBytes(UTF_8);
    }

    private static String strings(String... words) {
        StringBuilder all = new StringBuilder();
        for (String word : words) {
            all.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
        }
        return all.toString();
    }
}
