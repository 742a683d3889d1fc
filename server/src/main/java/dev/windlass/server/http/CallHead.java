package dev.windlass.server.http;

import dev.windlass.engine.EngineException;
import dev.windlass.text.Excerpts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** What a client asked, apart from the body. Values are read through parsers, and a parser's {@link IllegalArgumentException} becomes a 400 that names the value. */
public abstract sealed class CallHead permits Call, QuickCall {
    private final String encodedArgument;
    private final Map<String, List<String>> parameters;
    private final HttpFields headers;
    private volatile boolean readsLatest;

    CallHead(RouteTable.Match match, @Nullable String query, HttpFields headers) {
        // A plus sign means a space in a query only.
        this.encodedArgument = match.argument().replace("+", "%2B");
        this.parameters = query == null ? Map.of() : Query.parse(query);
        this.headers = headers;
    }

    /** Notes that the call reads whichever window is the latest. If that one goes meanwhile, the caller is told to ask again. */
    public void noteReadsLatest() {
        readsLatest = true;
    }

    public boolean readsLatest() {
        return readsLatest;
    }

    /** Returns the reply to this call for a failure of the engine. */
    public Problem problemOf(EngineException failure) {
        boolean isOvertaken = readsLatest && failure.reason() == EngineException.Reason.NO_LONGER_KEPT;
        return Problem.of(isOvertaken ? EngineException.overtakenRead() : failure);
    }

    /** Reads a body that is a JSON object with exactly one field, and returns what {@code reader} makes of its value. */
    public <T> T jsonField(String name, Function<JsonParser, T> reader) {
        List<T> found = new ArrayList<>(1);
        jsonFields(Map.of(name, value -> found.add(reader.apply(value))));
        if (found.isEmpty()) {
            throw Problem.badRequest("The body needs the field " + name);
        }
        return found.getFirst();
    }

    /** Reads a body that is a JSON object. A field's reader gets the parser on its value. Other fields are refused. */
    public abstract void jsonFields(Map<String, Consumer<JsonParser>> readers);

    /** Returns the segment of the path that stands for the route's placeholder. */
    public <T> T argument(Function<String, T> parser) {
        return parse("The path", PercentEncoding.decode(encodedArgument), parser);
    }

    /**
     * Like {@link #argument}, for a name that other calls send in a {@link #header}. Both have one character for each byte, and lose
     * the white space at their ends.
     */
    public <T> T argumentAsHeader(Function<String, T> parser) {
        return parse("The path", PercentEncoding.decodeBytes(encodedArgument).trim(), parser);
    }

    public <T> Optional<T> parameter(String name, Function<String, T> parser) {
        requireAtMostOnce(name);
        return Optional.ofNullable(parameters.get(name))
                .map(texts -> parse("The parameter '" + name + "'", texts.getFirst(), parser));
    }

    /** Returns all values of a parameter that is {@linkplain Route#repeatable repeatable}. */
    public List<String> parameters(String name) {
        return parameters.getOrDefault(name, List.of());
    }

    public <T> T requiredParameter(String name, Function<String, T> parser) {
        return parameter(name, parser).orElseThrow(() -> Problem.badRequest("The parameter '" + name + "' is missing"));
    }

    public <T> Optional<T> header(String name, Function<String, T> parser) {
        List<String> values = headers.getValuesList(name);
        if (values.size() > 1) {
            throw Problem.badRequest("The header " + name + " is given more than once");
        }
        return values.stream().findFirst().map(text -> parse("The header " + name, text, parser));
    }

    final void requireOnlyParameters(List<String> known) {
        if (!parameters.isEmpty()) {
            UnknownNames unknown = new UnknownNames(
                    "parameter", known.stream().map(Route::nameOf).toList());
            parameters.keySet().forEach(unknown::note);
            unknown.refuseAny();
            parameters.keySet().stream().filter(known::contains).forEach(this::requireAtMostOnce);
        }
    }

    /** Refuses a call with a 400 if it gives a parameter more than once, since that would be ambiguous. */
    private void requireAtMostOnce(String name) {
        if (parameters(name).size() > 1) {
            throw Problem.badRequest("The parameter " + Excerpts.quote(name) + " is given more than once");
        }
    }

    static void parseJson(byte[] body, Map<String, Consumer<JsonParser>> readers, boolean hasLongList) {
        UnknownNames unknown = new UnknownNames("field", readers.keySet());
        try {
            Json.readObject(body, 0, body.length, hasLongList, (name, value) -> {
                readers.getOrDefault(name, _ -> unknown.note(name)).accept(value);
                if (hasLongList) {
                    unknown.refuseAny();
                }
            });
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
        }
        unknown.refuseAny();
    }

    private static <T> T parse(String what, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(what + " is not valid: " + e.getMessage());
        }
    }
}
