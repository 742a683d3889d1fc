package dev.windlass.server.http;

import java.io.IOException;
import java.util.List;

/**
 * One call of the interface.
 *
 * @param pattern a path, of which one segment may be a {@code {placeholder}}
 */
public record Route(String method, String pattern, Access access, Lane lane, Endpoint endpoint) {
    /** Answers a request on a thread of its own, which it may block. It refuses by throwing a {@link Problem}. */
    @FunctionalInterface
    public interface Endpoint {
        void answer(Call call, Reply reply) throws IOException, InterruptedException;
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
