package dev.windlass.server.http;

import dev.windlass.text.Excerpts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** Finds the first route that fits a request. Paths are taken as they were sent, since decoding would break ids that hold a slash. */
final class RouteTable {
    private final List<Entry> entries;

    /**
     * For each path without a placeholder that some route has, all entries that match it, in order. It saves searching for the
     * common calls.
     */
    private final Map<String, List<Entry>> ofFixedPaths = new HashMap<>();

    /**
     * A route, as it fits one request.
     *
     * @param name its method and its pattern
     * @param argument what the path has in place of the placeholder, still encoded, or else the empty string
     */
    record Match(Route route, String name, String argument) {}

    /** A route's path pattern, split at its placeholder. {@code end} is what follows the placeholder, or null if the pattern has none. */
    private record Entry(
            Route route,
            String name,
            List<String> methods,
            String start,
            @Nullable String end) {
        static Entry of(Route route) {
            String[] parts = route.pattern().split("\\{[^/]*", 2);
            return new Entry(
                    route,
                    route.method() + " " + route.pattern(),
                    route.method().equals("GET") ? List.of("GET", "HEAD") : List.of(route.method()),
                    parts[0],
                    parts.length == 1 ? null : parts[1]);
        }

        /** Returns null for a path that does not fit. */
        @Nullable
        String argumentIn(String path) {
            if (end == null) {
                return path.equals(start) ? "" : null;
            }
            if (path.length() < start.length() + end.length() || !path.startsWith(start) || !path.endsWith(end)) {
                return null;
            }
            String argument = path.substring(start.length(), path.length() - end.length());
            return argument.contains("/") ? null : argument;
        }
    }

    RouteTable(List<Route> routes) {
        this.entries = routes.stream().map(Entry::of).toList();
        entries.stream()
                .filter(entry -> entry.end() == null)
                .map(Entry::start)
                .forEach(path -> ofFixedPaths.put(
                        path,
                        entries.stream()
                                .filter(entry -> entry.argumentIn(path) != null)
                                .toList()));
    }

    Optional<Match> find(String method, String path) {
        for (Entry entry : ofFixedPaths.getOrDefault(path, entries)) {
            String argument = entry.argumentIn(path);
            if (argument != null && entry.methods().contains(method)) {
                return Optional.of(new Match(entry.route(), entry.name(), argument));
            }
        }
        return Optional.empty();
    }

    /** Says why no route fits a request. */
    Problem refusalOf(String path) {
        String allowed = allowedMethods(path);
        return allowed.isEmpty()
                ? new Problem(HttpStatus.NOT_FOUND_404, "There is no call at " + Excerpts.quote(path))
                : new Problem(HttpStatus.METHOD_NOT_ALLOWED_405, Excerpts.quote(path) + " takes only " + allowed);
    }

    /** Returns the headers for refusing a request that no route fits. They are those that the routes send. */
    Map<String, String> headersOfRefusals() {
        return entries.stream()
                .map(entry -> entry.route().replyHeaders().get())
                .filter(headers -> !headers.isEmpty())
                .findFirst()
                .orElse(Map.of());
    }

    String allowedMethods(String path) {
        return String.join(
                ", ",
                entries.stream()
                        .filter(entry -> entry.argumentIn(path) != null)
                        .flatMap(entry -> entry.methods().stream())
                        .distinct()
                        .toList());
    }
}
