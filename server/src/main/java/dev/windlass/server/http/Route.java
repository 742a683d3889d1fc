package dev.windlass.server.http;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/**
 * One call of the interface.
 *
 * @param pattern a path, of which one segment may be a {@code {placeholder}}
 * @param parameters the names that its query may have, which can depend on the path
 * @param takesBody whether its endpoint reads a body
 */
public record Route(
        String method,
        String pattern,
        Access access,
        Lane lane,
        Endpoint endpoint,
        Function<Call, List<String>> parameters,
        boolean takesBody) {
    /** Answers a request on a thread of its own, which it may block. It refuses by throwing a {@link Problem}. */
    @FunctionalInterface
    public interface Endpoint {
        void answer(Call call, Reply reply) throws IOException, InterruptedException;
    }

    /** Creates a route that refuses every parameter, and any body. */
    public Route(String method, String pattern, Access access, Lane lane, Endpoint endpoint) {
        this(method, pattern, access, lane, endpoint, _ -> List.of(), false);
    }

    public Route taking(String... names) {
        List<String> fixed = List.of(names);
        return taking(_ -> fixed);
    }

    public Route taking(Function<Call, List<String>> names) {
        return new Route(method, pattern, access, lane, endpoint, names, takesBody);
    }

    public Route withBody() {
        return new Route(method, pattern, access, lane, endpoint, parameters, true);
    }

    public Route answeredBy(Endpoint other) {
        return new Route(method, pattern, access, lane, other, parameters, takesBody);
    }

    List<String> methods() {
        return method.equals("GET") ? List.of("GET", "HEAD") : List.of(method);
    }

    static List<String> segments(String path) {
        return List.of(path.split("/", -1));
    }

    boolean matches(List<String> path) {
        List<String> expected = segments(pattern);
        if (path.size() != expected.size()) {
            return false;
        }
        for (int i = 0; i < path.size(); i++) {
            if (!isPlaceholder(expected.get(i)) && !expected.get(i).equals(path.get(i))) {
                return false;
            }
        }
        return true;
    }

    /** Returns what a matching path has in place of the placeholder, still encoded, or else the empty string. */
    String argument(List<String> path) {
        List<String> expected = segments(pattern);
        for (int i = 0; i < path.size(); i++) {
            if (isPlaceholder(expected.get(i))) {
                return path.get(i);
            }
        }
        return "";
    }

    private static boolean isPlaceholder(String segment) {
        return segment.startsWith("{");
    }
}
