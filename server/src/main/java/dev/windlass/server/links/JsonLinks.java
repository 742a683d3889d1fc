package dev.windlass.server.links;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.server.http.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads one JSON object from each line. Lines are parsed apart, so that a bad one spoils one link only. */
public final class JsonLinks {
    private @Nullable AccountId src;
    private @Nullable AccountId dst;
    private @Nullable Long time;
    private String kind = "";

    private JsonLinks() {}

    static void readInto(byte[] body, int start, Batch batch) {
        int position = start;
        while (position < body.length) {
            if (Character.isWhitespace(body[position])) {
                position++;
                continue;
            }
            int lineStart = position;
            while (position < body.length && body[position] != '\n') {
                position++;
            }
            try {
                Link.FORMAT.write(read(body, lineStart, position, null), batch.rows());
            } catch (IllegalArgumentException e) {
                batch.addInvalid(e);
            }
            batch.requireWithinLimit();
        }
    }

    /**
     * Reads a text that holds one link, on any number of lines.
     *
     * @param defaultTime the time of a link that has none
     * @throws IllegalArgumentException if it is not a valid link, with a message that a user can be shown
     */
    public static Link readOne(byte[] text, @Nullable Long defaultTime) {
        return read(text, Encoding.textStart(text), text.length, defaultTime);
    }

    private static Link read(byte[] text, int start, int end, @Nullable Long defaultTime) {
        JsonLinks fields = new JsonLinks();
        Json.readObject(text, start, end - start, fields::readField);
        return fields.link(defaultTime);
    }

    private void readField(String name, JsonParser value) {
        switch (name) {
            case "src" -> src = JsonValues.account(name, value);
            case "dst" -> dst = JsonValues.account(name, value);
            case "time" -> time = value.currentToken() == JsonToken.VALUE_NULL ? null : JsonValues.time(name, value);
            case "kind" -> kind = value.currentToken() == JsonToken.VALUE_NULL ? "" : JsonValues.text(name, value);
            default -> {
                if (Deletions.isOperation(name) && value.currentToken() == JsonToken.VALUE_STRING) {
                    Deletions.refuse(value.getString());
                }
            }
        }
    }

    private Link link(@Nullable Long defaultTime) {
        return new Link(
                required("src", src), required("dst", dst), required("time", time == null ? defaultTime : time), kind);
    }

    private static <T> T required(String name, @Nullable T value) {
        if (value == null) {
            throw new IllegalArgumentException(name + " is missing");
        }
        return value;
    }
}
