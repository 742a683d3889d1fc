package dev.windlass.server.http;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whom windows wait for if a request is held up or refused. It is read before anything can refuse the request.
 *
 * @param key its idempotency key, or empty
 * @param writer the writer that it names, or empty. Nothing has checked the name.
 * @param bodyBytes the length that it declares for its body, or -1 if that is unknown or too small to matter
 */
public record Sender(String key, String writer, long bodyBytes) {
    public static final String WRITER_HEADER = "Windlass-Writer";

    /** The path of a writer's own calls. */
    public static final String WRITER_PATH = "/v1/writers/{name}";

    static final Sender UNKNOWN = new Sender("", "", -1);

    static Sender of(RouteTable.Match match, Guard.Arrival arrival, @Nullable String writerHeader, long bodyBytes) {
        return new Sender(
                Objects.requireNonNullElse(arrival.idempotencyKey(), ""),
                match.route().pattern().equals(WRITER_PATH)
                        ? nameIn(match)
                        : Objects.requireNonNullElse(writerHeader, ""),
                bodyBytes);
    }

    /**
     * Returns a text by which a retry of this request is recognised: its key, or else its body's length. It is
     * empty if there is neither.
     */
    String request() {
        return key.isEmpty() && bodyBytes > 0 ? Long.toString(bodyBytes) : key;
    }

    private static String nameIn(RouteTable.Match match) {
        try {
            return PercentEncoding.decode(match.argument());
        } catch (Problem _) {
            // Ignore a malformed name here. The endpoint reports it.
            return "";
        }
    }
}
