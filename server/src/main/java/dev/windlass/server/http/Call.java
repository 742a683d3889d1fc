package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.server.text.Excerpts;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.eclipse.jetty.server.Request;
import tools.jackson.core.JsonParser;

/**
 * What a client asked. Values are read through parsers, and a parser's {@link IllegalArgumentException} becomes a 400
 * that names the value.
 */
public final class Call {
    /** The bytes, their characters, the values read from them and as much again for a reply. */
    private static final int JSON_MEMORY_FACTOR = 8;

    private final Request request;
    private final String encodedArgument;
    private final Lane.Pass pass;
    private final Guard.Visit visit;

    Call(Request request, String encodedArgument, Lane.Pass pass, Guard.Visit visit) {
        this.request = request;
        this.encodedArgument = encodedArgument;
        this.pass = pass;
        this.visit = visit;
    }

    /** Returns the segment of the path that stands for the route's placeholder. */
    public <T> T argument(Function<String, T> parser) {
        // A plus sign means a space in a query only.
        return parse("The path", decode(encodedArgument.replace("+", "%2B")), parser);
    }

    public <T> Optional<T> parameter(String name, Function<String, T> parser) {
        List<String> values = new ArrayList<>();
        String query = Objects.requireNonNullElse(request.getHttpURI().getQuery(), "");
        for (String pair : query.split("&", -1)) {
            String[] parts = pair.split("=", 2);
            if (parts[0].equals(name)) {
                values.add(parts.length == 2 ? decode(parts[1]) : "");
            }
        }
        return atMostOne("The parameter '" + name + "'", values, parser);
    }

    public <T> T requiredParameter(String name, Function<String, T> parser) {
        return parameter(name, parser).orElseThrow(() -> Problem.badRequest("The parameter '" + name + "' is missing"));
    }

    public <T> Optional<T> header(String name, Function<String, T> parser) {
        return atMostOne("The header " + name, request.getHeaders().getValuesList(name), parser);
    }

    /**
     * Reads the whole body.
     *
     * @param memoryFactor how many bytes the endpoint will need for each byte of the body, that byte included
     */
    public byte[] body(int memoryFactor) {
        return Bodies.read(request, bytes -> reserve(bytes * memoryFactor));
    }

    /** Reads a body that is a JSON object, and returns what {@code reader} makes of the value of one field. */
    public <T> T jsonField(String name, Function<JsonParser, T> reader) {
        List<T> found = new ArrayList<>();
        jsonFields((field, value) -> {
            if (field.equals(name)) {
                found.add(reader.apply(value));
            }
        });
        return found.stream().findFirst().orElseThrow(() -> Problem.badRequest("The body needs the field " + name));
    }

    /** Reads a body that is a JSON object, and hands over each field's name with the parser on its value. */
    public void jsonFields(BiConsumer<String, JsonParser> fields) {
        byte[] body = body(JSON_MEMORY_FACTOR);
        visit.onJsonBody(body);
        try {
            Json.readObject(body, 0, body.length, fields);
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
        }
    }

    /** Counts memory against the route's {@link Lane} until the request ends, or refuses the request. */
    public void reserve(long bytes) {
        pass.reserve(bytes);
    }

    private static <T> Optional<T> atMostOne(String what, List<String> values, Function<String, T> parser) {
        if (values.size() > 1) {
            throw Problem.badRequest(what + " is given more than once");
        }
        return values.stream().findFirst().map(value -> parse(what, value, parser));
    }

    private static <T> T parse(String what, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(what + " is not valid: " + e.getMessage());
        }
    }

    /** Goes through bytes, because {@link URLDecoder} would replace bad UTF-8 and so name another account. */
    private static String decode(String encoded) {
        try {
            String bytes = URLDecoder.decode(new String(encoded.getBytes(UTF_8), ISO_8859_1), ISO_8859_1);
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1)))
                    .toString();
        } catch (IllegalArgumentException | CharacterCodingException _) {
            throw Problem.badRequest(Excerpts.quote(encoded) + " is not percent-encoded UTF-8");
        }
    }
}
