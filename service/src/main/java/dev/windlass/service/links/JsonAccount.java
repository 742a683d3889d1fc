package dev.windlass.service.links;

import dev.windlass.components.link.AccountId;
import dev.windlass.server.input.JsonValues;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the id that a JSON parser is on. A wrong one is an {@link IllegalArgumentException} that names it. */
public final class JsonAccount {
    private JsonAccount() {}

    public static AccountId read(String name, JsonParser value) {
        if (value.currentToken() != JsonToken.VALUE_STRING) {
            return AccountId.of(JsonValues.integer(name, value));
        }
        try {
            return AccountId.parse(value.getString());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
        }
    }
}
