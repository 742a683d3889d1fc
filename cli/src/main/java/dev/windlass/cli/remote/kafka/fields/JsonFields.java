package dev.windlass.cli.remote.kafka.fields;

import dev.windlass.server.http.Json;
import dev.windlass.server.input.Encoding;
import dev.windlass.text.Deletions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;

/** Finds any number of fields in one pass over a Kafka record's JSON. */
final class JsonFields {
    /** A schema registry's serializers put a zero and a schema's id, of four bytes, before each value. */
    private static final int SCHEMA_ID_BYTES = 5;

    private static final int NO_FIELD = -1;

    interface Reader {
        /** Receives one field's value. {@code field} is the index of its name. */
        void read(int field, JsonParser value);
    }

    /** A node in the tree of wanted fields: either one of the fields, or an object that contains some. */
    private record Place(int field, Map<String, Place> inner) {}

    private final Map<String, Place> root = new HashMap<>();
    private final List<String> names;
    private final ConnectSchemas schemas;

    /** Each name is a field's name or, if it starts with a slash, a JSON Pointer through objects. No two may overlap. */
    JsonFields(List<String> names) {
        this.names = List.copyOf(names);
        schemas = new ConnectSchemas(names);
        for (int field = 0; field < names.size(); field++) {
            String name = names.get(field);
            JsonPointer path = name.startsWith("/")
                    ? JsonPointer.compile(name)
                    : JsonPointer.empty().appendProperty(name);
            if (!add(root, path, field)) {
                throw new IllegalArgumentException(
                        "The field '" + name + "' overlaps another of " + String.join(", ", names));
            }
        }
    }

    private static boolean add(Map<String, Place> object, JsonPointer path, int field) {
        if (path.tail().matches()) {
            return object.putIfAbsent(path.getMatchingProperty(), new Place(field, Map.of())) == null;
        }
        Place next = object.computeIfAbsent(path.getMatchingProperty(), _ -> new Place(NO_FIELD, new HashMap<>()));
        return next.field() == NO_FIELD && add(next.inner(), path.tail(), field);
    }

    /**
     * Passes the fields that are present and not null to {@code reader}. If another field marks the record as a deletion, it returns
     * a refusal that says so.
     */
    Optional<String> read(byte[] bytes, Reader reader) {
        return readWithNulls(bytes, (field, value) -> {
            if (value.currentToken() != JsonToken.VALUE_NULL) {
                reader.read(field, value);
            }
        });
    }

    /** Like {@link #read}, but also passes on the fields that are null. */
    Optional<String> readWithNulls(byte[] bytes, Reader reader) {
        byte[] json = withoutSchemaId(bytes);
        int start = Encoding.textStart(json);
        List<String> deletions = new ArrayList<>();
        var values = schemas.valuesOf(json);
        Reader bySchema = (field, value) -> reader.read(field, values.apply(names.get(field), value));
        Json.readObject(
                json, start, json.length - start, (name, value) -> read(root, name, value, bySchema, deletions));
        return deletions.isEmpty() ? Optional.empty() : Optional.of(deletions.getFirst());
    }

    private void read(Map<String, Place> object, String name, JsonParser value, Reader reader, List<String> deletions) {
        Place place = object.get(name);
        if (place == null) {
            Deletions.refusalOf(name, value).ifPresent(deletions::add);
        } else if (place.field() != NO_FIELD) {
            reader.read(place.field(), value);
        } else if (value.currentToken() == JsonToken.START_OBJECT) {
            for (String inner = value.nextName(); inner != null; inner = value.nextName()) {
                value.nextToken();
                read(place.inner(), inner, value, reader, deletions);
                value.skipChildren();
            }
        } else if (!isEmpty(value)) {
            // Leaving the field out would lose its link without a letter.
            throw new IllegalArgumentException(
                    names.get(anyFieldIn(place)) + " is missing, since " + name + " is no object");
        }
    }

    private static boolean isEmpty(JsonParser value) {
        return value.currentToken() == JsonToken.VALUE_NULL
                || (value.currentToken() == JsonToken.VALUE_STRING && value.getStringLength() == 0)
                || (value.currentToken() == JsonToken.START_ARRAY && value.nextToken() == JsonToken.END_ARRAY);
    }

    private static int anyFieldIn(Place place) {
        return place.field() != NO_FIELD
                ? place.field()
                : anyFieldIn(place.inner().values().iterator().next());
    }

    /**
     * Tells whether a value starts with a schema registry's header. That begins with two zero bytes, since no registry has 16
     * million schemas, and no JSON does.
     */
    private static boolean hasSchemaId(byte[] value) {
        return value.length > SCHEMA_ID_BYTES && value[0] == 0 && value[1] == 0;
    }

    static byte[] withoutSchemaId(byte[] value) {
        if (!hasSchemaId(value)) {
            return value;
        }
        if (value[SCHEMA_ID_BYTES] != '{') {
            throw new IllegalArgumentException(
                    "The value starts with a schema registry's id, but is no JSON object. Avro and Protobuf are not read");
        }
        return Arrays.copyOfRange(value, SCHEMA_ID_BYTES, value.length);
    }
}
