package dev.windlass.service.endpoints;

import dev.windlass.components.contraction.near.Follow;
import dev.windlass.components.contraction.near.NearSearch;
import dev.windlass.server.http.CallHead;
import dev.windlass.server.http.Problem;
import dev.windlass.server.input.JsonValues;
import dev.windlass.text.Numbers;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The limits of a search over the links, as given in a URL's query or in a body. Whatever is left out has its default. */
final class SearchSettings {
    private enum Bound {
        HOPS("hops", 0, NearSearch.MAX_HOPS, 2),
        MAX_DEGREE("max_degree", 0, NearSearch.MAX_DEGREE, 1_000),
        LIMIT("limit", 1, NearSearch.MAX_LIMIT, 1_000);

        final String field;
        final int least;
        final int most;
        final int usual;

        Bound(String field, int least, int most, int usual) {
            this.field = field;
            this.least = least;
            this.most = most;
            this.usual = usual;
        }

        int read(JsonParser value) {
            if (value.currentToken() != JsonToken.VALUE_NUMBER_INT
                    || value.getNumberType() != JsonParser.NumberType.INT
                    || value.getIntValue() < least
                    || value.getIntValue() > most) {
                throw new IllegalArgumentException(
                        "%s must be a whole number from %d to %d".formatted(field, least, most));
            }
            return value.getIntValue();
        }
    }

    private final Map<Bound, Integer> given = new EnumMap<>(Bound.class);
    private final List<String> kinds = new ArrayList<>();

    static NearSearch.Bounds inQuery(CallHead call) {
        SearchSettings settings = new SearchSettings();
        for (Bound bound : Bound.values()) {
            call.parameter(bound.field, Numbers.between(bound.least, bound.most))
                    .ifPresent(value -> settings.given.put(bound, value));
        }
        settings.kinds.addAll(call.parameters("kind"));
        return settings.bounds();
    }

    /** Adds a parser for each of these settings' fields in a JSON body to {@code readers}. Running the parsers fills this object in. */
    void addReaders(Map<String, Consumer<JsonParser>> readers) {
        for (Bound bound : Bound.values()) {
            readers.put(bound.field, value -> given.put(bound, bound.read(value)));
        }
        readers.put("kinds", this::readKinds);
    }

    NearSearch.Bounds bounds() {
        Follow follow = Problem.onBadInput(() -> new Follow(kinds, valueOf(Bound.MAX_DEGREE)));
        return new NearSearch.Bounds(follow, valueOf(Bound.HOPS), valueOf(Bound.LIMIT));
    }

    private int valueOf(Bound bound) {
        return given.getOrDefault(bound, bound.usual);
    }

    private void readKinds(JsonParser array) {
        if (array.currentToken() != JsonToken.START_ARRAY) {
            throw new IllegalArgumentException("kinds must be an array");
        }
        while (array.nextToken() != JsonToken.END_ARRAY) {
            if (kinds.size() == Follow.MAX_KINDS) {
                throw new IllegalArgumentException("kinds has at most " + Follow.MAX_KINDS + " entries");
            }
            kinds.add(JsonValues.text("kinds[" + kinds.size() + "]", array));
        }
    }
}
