package dev.windlass.server.http;

import static java.util.stream.Collectors.joining;

import dev.windlass.text.Excerpts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Collects the parameters or fields that a call does not take. They are refused, since ignoring one would answer a
 * different question than was asked.
 */
final class UnknownNames {
    private static final int MAX_NAMED = 10;

    private final String kind;
    private final Collection<String> known;
    private final List<String> unknown = new ArrayList<>();

    UnknownNames(String kind, Collection<String> known) {
        this.kind = kind;
        this.known = known;
    }

    void note(String name) {
        if (!known.contains(name) && unknown.size() < MAX_NAMED) {
            unknown.add(name);
        }
    }

    void refuseAny() {
        if (!unknown.isEmpty()) {
            throw Problem.badRequest("This call has no %s %s: it takes %s"
                    .formatted(kind, quoted(unknown), known.isEmpty() ? "none" : quoted(known)));
        }
    }

    private static String quoted(Collection<String> names) {
        return names.stream().sorted().map(Excerpts::quote).collect(joining(", "));
    }
}
