package dev.windlass.server.http;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whom windows wait for if a request is held up or refused. It is read before anything can refuse the request.
 *
 * @param key its idempotency key, or empty
 * @param writer the writer that it names, or empty. Nothing has checked the name.
 */
public record Sender(String key, String writer) {
    public static final String WRITER_HEADER = "Windlass-Writer";

    /** The path of a writer's own calls. */
    public static final String WRITER_PATH = "/v1/writers/{name}";

    static final Sender UNKNOWN = new Sender("", "");

    static Sender of(RouteTable.Match match, Guard.Arrival arrival, @Nullable String writerHeader) {
        return new Sender(
                Objects.requireNonNullElse(arrival.idempotencyKey(), ""),
                match.route().pattern().equals(WRITER_PATH)
                        ? nameIn(match)
                        : Objects.requireNonNullElse(writerHeader, ""));
    }

    private static String nameIn(RouteTable.Match match) {
        try {
            return PercentEncoding.decode(match.argument());
        } catch (Problem _) {
            // The endpoint says what is wrong with it.
            return "";
        }
    }
}
