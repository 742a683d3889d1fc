package dev.windlass.service.endpoints;

import dev.windlass.components.link.AccountId;
import dev.windlass.server.http.Problem;
import dev.windlass.server.input.JsonValues;
import dev.windlass.service.links.JsonAccount;
import dev.windlass.text.Excerpts;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Asks about an account as of the last window that ends at or before the time {@code before}. */
record PastQuery(AccountId account, long before) {
    /** Reads the field {@code queries} of a body. */
    static void readAll(JsonParser array, int most, Consumer<PastQuery> consumer) {
        if (array.currentToken() != JsonToken.START_ARRAY) {
            throw new IllegalArgumentException("queries must be an array");
        }
        for (int count = 0; array.nextToken() != JsonToken.END_ARRAY; count++) {
            if (count == most) {
                throw new Problem(413, "One call takes at most " + most + " queries");
            }
            consumer.accept(read("queries[" + count + "]", array));
        }
    }

    private static PastQuery read(String place, JsonParser object) {
        AccountId account = null;
        Long before = null;
        boolean isObject = object.currentToken() == JsonToken.START_OBJECT;
        while (isObject && object.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = object.currentName();
            object.nextToken();
            switch (name) {
                case "account" -> account = JsonAccount.read(place + ".account", object);
                case "before" -> before = JsonValues.time(place + ".before", object);
                default -> throw new IllegalArgumentException(place + " has no field " + Excerpts.quote(name));
            }
        }
        if (account == null || before == null) {
            throw new IllegalArgumentException(place + " must be an object with the fields account and before");
        }
        return new PastQuery(account, before);
    }
}
