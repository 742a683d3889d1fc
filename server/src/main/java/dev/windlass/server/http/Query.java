package dev.windlass.server.http;

import dev.windlass.text.Excerpts;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits the query of a URL. */
final class Query {
    private Query() {}

    /** Returns the decoded parameters in their order. One that is given twice has no single meaning, and is refused. */
    static Map<String, String> parse(@Nullable String query) {
        Map<String, String> parameters = new LinkedHashMap<>();
        for (String pair : query == null ? new String[0] : query.split("&", -1)) {
            if (pair.isEmpty()) {
                continue;
            }
            String[] parts = pair.split("=", 2);
            String name = PercentEncoding.decode(parts[0]);
            if (parameters.put(name, parts.length == 2 ? PercentEncoding.decode(parts[1]) : "") != null) {
                throw Problem.badRequest("The parameter " + Excerpts.quote(name) + " is given more than once");
            }
        }
        return parameters;
    }
}
