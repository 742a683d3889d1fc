package dev.windlass.server.input;

import dev.windlass.text.Times;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the value that a JSON parser is on. A wrong one is an {@link IllegalArgumentException} that names it. */
public final class JsonValues {
    private JsonValues() {}

    public static long time(String name, JsonParser value) {
        return value.currentToken() == JsonToken.VALUE_STRING
                ? Times.parseMillis(value.getString())
                : integer(name, value);
    }

    public static String text(String name, JsonParser value) {
        if (value.currentToken() != JsonToken.VALUE_STRING) {
            throw new IllegalArgumentException(name + " must be a string");
        }
        return value.getString();
    }

    public static long integer(String name, JsonParser value) {
        if (value.currentToken() != JsonToken.VALUE_NUMBER_INT
                || value.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
            throw new IllegalArgumentException(name + " must be a string or a whole number of 64 bits");
        }
        return value.getLongValue();
    }
}
