package dev.windlass.service.endpoints;

import dev.windlass.server.http.Problem;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.ToLongBiFunction;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads a body's arrays that have a number for each of its accounts. */
final class NumberLists {
    private NumberLists() {}

    /** {@code element} is given the name of each element, for its errors. */
    static LongList read(String field, JsonParser array, ToLongBiFunction<String, JsonParser> element) {
        if (array.currentToken() != JsonToken.START_ARRAY) {
            throw new IllegalArgumentException(field + " must be an array");
        }
        LongList all = new LongArrayList();
        while (array.nextToken() != JsonToken.END_ARRAY) {
            if (all.size() == Accounts.MAX_LOOKUP) {
                throw new Problem(413, "One call takes at most " + Accounts.MAX_LOOKUP + " " + field);
            }
            all.add(element.applyAsLong(field + "[" + all.size() + "]", array));
        }
        return all;
    }
}
