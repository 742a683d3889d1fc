package dev.windlass.service.links;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.server.http.Json;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.Encoding;
import dev.windlass.server.input.JsonValues;
import dev.windlass.service.links.LinkFields.Nested;
import dev.windlass.service.links.LinkFields.Part;
import dev.windlass.text.Deletions;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Parses a JSON object as a link. */
public final class JsonLinks {
    private static final String STANDARD_KIND = LinkFields.STANDARD.nameOf(Part.KIND);

    private final LinkFields fields;
    private final BiFunction<String, JsonParser, JsonParser> values;
    private @Nullable AccountId src;
    private @Nullable AccountId dst;
    private @Nullable Long time;
    private String kind = "";
    private boolean plain = true;

    private JsonLinks(LinkFields fields, BiFunction<String, JsonParser, JsonParser> values) {
        this.values = values;
        this.fields = fields;
    }

    /** Adds the link of a body's line, or throws an {@link IllegalArgumentException}. */
    static void addLine(byte[] body, int start, int end, Batch batch) {
        JsonLinks line = read(body, start, end, LinkFields.STANDARD, (_, value) -> value);
        Link.FORMAT.write(line.link(null), batch.rows());
        if (!line.plain) {
            batch.noteNotPlain();
        }
    }

    /**
     * Reads a text that holds one link, on any number of lines.
     *
     * @param values takes a part's name and the parser on its value, and gives the parser from which to read it
     * @param defaultTime the time of a link that has none
     * @throws IllegalArgumentException if it is not a valid link, with a message that a user can be shown
     */
    public static Link readOne(
            byte[] text,
            LinkFields fields,
            BiFunction<String, JsonParser, JsonParser> values,
            @Nullable Long defaultTime) {
        return read(text, Encoding.textStart(text), text.length, fields, values).link(defaultTime);
    }

    private static JsonLinks read(
            byte[] text, int start, int end, LinkFields fields, BiFunction<String, JsonParser, JsonParser> values) {
        JsonLinks parts = new JsonLinks(fields, values);
        Json.readObject(text, start, end - start, (name, value) -> parts.readField(fields.root(), name, value));
        return parts;
    }

    private void readField(Nested object, String name, JsonParser value) {
        LinkFields.Field field = object.get(name);
        // A field that names an operation, such as a delete, is checked even if it also serves as the link's kind.
        if (field == null || (field == Part.KIND && !name.equals(STANDARD_KIND))) {
            Deletions.refuse(Deletions.refusalOf(name, value));
        }
        switch (field) {
            case Part part -> readPart(part, values.apply(fields.nameOf(part), value));
            case Nested inner -> readObject(inner, value);
            case null -> plain = false;
        }
    }

    /** Reads the link's parts from a nested object. A value that is not an object has none of them. */
    private void readObject(Nested object, JsonParser value) {
        if (value.currentToken() == JsonToken.START_OBJECT) {
            for (String name = value.nextName(); name != null; name = value.nextName()) {
                value.nextToken();
                readField(object, name, value);
                value.skipChildren();
            }
        }
    }

    private void readPart(Part part, JsonParser value) {
        String name = fields.nameOf(part);
        boolean isNull = value.currentToken() == JsonToken.VALUE_NULL;
        plain &= part != Part.TIME || value.currentToken() != JsonToken.VALUE_STRING;
        switch (part) {
            case SRC -> src = JsonAccount.read(name, value);
            case DST -> dst = JsonAccount.read(name, value);
            case TIME -> time = isNull ? null : fields.times().read(name, value);
            case KIND -> kind = isNull ? "" : JsonValues.text(name, value);
        }
    }

    private Link link(@Nullable Long defaultTime) {
        return new Link(
                required(Part.SRC, src),
                required(Part.DST, dst),
                required(Part.TIME, time == null ? defaultTime : time),
                kind);
    }

    private <T> T required(Part part, @Nullable T value) {
        if (value == null) {
            throw new IllegalArgumentException(fields.nameOf(part) + " is missing");
        }
        return value;
    }
}
