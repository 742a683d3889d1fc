package dev.windlass.server.http;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits the query of a URL. */
final class Query {
    private Query() {}

    /** Returns the decoded parameters in their order, each with all its values. */
    static Map<String, List<String>> parse(@Nullable String query) {
        Map<String, List<String>> parameters = new LinkedHashMap<>();
        for (String pair : query == null ? new String[0] : query.split("&", -1)) {
            if (pair.isEmpty()) {
                continue;
            }
            String[] parts = pair.split("=", 2);
            parameters
                    .computeIfAbsent(PercentEncoding.decode(parts[0]), _ -> new ArrayList<>(1))
                    .add(parts.length == 2 ? PercentEncoding.decode(parts[1]) : "");
        }
        return parameters;
    }
}
