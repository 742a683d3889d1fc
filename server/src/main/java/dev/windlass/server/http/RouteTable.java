package dev.windlass.server.http;

import dev.windlass.text.Excerpts;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;

/** Finds the first route that fits a request. Paths are taken as they were sent, since decoding would break ids that hold a slash. */
final class RouteTable {
    private static final int NO_PLACEHOLDER = -1;

    private final List<Entry> entries;

    /**
     * A route, as it fits one request.
     *
     * @param name its method and its pattern
     * @param argument what the path has in place of the placeholder, still encoded, or else the empty string
     */
    record Match(Route route, String name, String argument) {}

    private record Entry(Route route, String name, List<String> methods, List<String> segments, int placeholder) {
        static Entry of(Route route) {
            List<String> segments = segmentsOf(route.pattern());
            return new Entry(
                    route,
                    route.method() + " " + route.pattern(),
                    route.method().equals("GET") ? List.of("GET", "HEAD") : List.of(route.method()),
                    segments,
                    segments.stream()
                            .filter(segment -> segment.startsWith("{"))
                            .mapToInt(segments::indexOf)
                            .findFirst()
                            .orElse(NO_PLACEHOLDER));
        }

        boolean matches(List<String> path) {
            if (path.size() != segments.size()) {
                return false;
            }
            for (int i = 0; i < path.size(); i++) {
                if (i != placeholder && !segments.get(i).equals(path.get(i))) {
                    return false;
                }
            }
            return true;
        }
    }

    RouteTable(List<Route> routes) {
        this.entries = routes.stream().map(Entry::of).toList();
    }

    Optional<Match> find(String method, String path) {
        List<String> segments = segmentsOf(path);
        for (Entry entry : entries) {
            if (entry.matches(segments) && entry.methods().contains(method)) {
                String argument = entry.placeholder() == NO_PLACEHOLDER ? "" : segments.get(entry.placeholder());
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

    String allowedMethods(String path) {
        List<String> segments = segmentsOf(path);
        return String.join(
                ", ",
                entries.stream()
                        .filter(entry -> entry.matches(segments))
                        .flatMap(entry -> entry.methods().stream())
                        .distinct()
                        .toList());
    }

    private static List<String> segmentsOf(String path) {
        return List.of(path.split("/", -1));
    }
}
