package dev.windlass.cli.remote.kafka.fields;

import dev.windlass.server.http.Json;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads fields by the schema that Kafka Connect puts beside a record's payload. Connect writes the decimal 4711 as {@code "Emc="}, and a
 * date as a count of days. Both would pass for other values, and only the schema tells. For any thread.
 */
final class ConnectSchemas {
    private static final String PAYLOAD = "/payload/";

    /** The most digits of a decimal that is read. No id or time has more. */
    private static final int MOST_DIGITS = 128;

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** Gives a field's value as plain JSON, or throws an {@link IllegalArgumentException}. */
    private interface Type {
        String spell(JsonParser value);
    }

    /**
     * One parsed schema.
     *
     * @param start a record's bytes up to the end of its schema, by which the same schema is recognised
     * @param types the conversions for the fields that need one
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Schema(byte[] start, Map<String, Type> types) {
        boolean isOf(byte[] json) {
            return start.length > 0
                    && start.length <= json.length
                    && Arrays.equals(start, 0, start.length, json, 0, start.length);
        }
    }

    private static final Schema NONE = new Schema(new byte[0], Map.of());

    private final List<String> fields;

    /** Caches the last schema, since a topic's records nearly all have the same one. */
    private volatile Schema last = NONE;

    ConnectSchemas(List<String> names) {
        fields = names.stream().filter(name -> name.startsWith(PAYLOAD)).toList();
    }

    /**
     * Returns a function that converts this record's values by its schema. It takes a field's name and a parser at its value, and
     * returns a parser at the converted value.
     */
    BiFunction<String, JsonParser, JsonParser> valuesOf(byte[] json) {
        Map<String, Type> types = fields.isEmpty() ? Map.of() : schemaOf(json).types();
        return (name, value) -> {
            Type type = types.get(name);
            if (type == null || value.currentToken() == JsonToken.VALUE_NULL) {
                return value;
            }
            try {
                JsonParser plain = MAPPER.createParser(type.spell(value));
                plain.nextToken();
                return plain;
            } catch (IllegalArgumentException | ArithmeticException e) {
                throw new IllegalArgumentException(name + " is not the decimal or date that its schema says", e);
            }
        };
    }

    private Schema schemaOf(byte[] json) {
        Schema known = last;
        if (known.isOf(json)) {
            return known;
        }
        try (JsonParser parser = MAPPER.createParser(json)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                if (parser.nextToken() == JsonToken.START_OBJECT && name.equals("schema")) {
                    Map<String, Type> types = typesIn(MAPPER.readTree(parser));
                    int end = (int) Math.max(0, parser.currentLocation().getByteOffset());
                    Schema found = new Schema(Arrays.copyOf(json, end), types);
                    last = found;
                    return found;
                }
                parser.skipChildren();
            }
        } catch (JacksonException _) {
            // The JSON is malformed. Reading the record's fields will report that.
        }
        return NONE;
    }

    private Map<String, Type> typesIn(JsonNode root) {
        Map<String, Type> types = new HashMap<>();
        for (String field : fields) {
            JsonNode schema = root;
            for (JsonPointer path = JsonPointer.compile(field).tail(); !path.matches(); path = path.tail()) {
                schema = partOf(schema, path.getMatchingProperty());
            }
            String scale = schema.at("/parameters/scale").asString("");
            switch (schema.path("name").asString("")) {
                case "org.apache.kafka.connect.data.Decimal" -> types.put(field, value -> decimal(value, scale));
                case "io.debezium.data.VariableScaleDecimal" -> types.put(field, ConnectSchemas::decimalWithScale);
                case "org.apache.kafka.connect.data.Date", "io.debezium.time.Date" ->
                    types.put(field, ConnectSchemas::date);
                default -> {}
            }
        }
        return types;
    }

    private static JsonNode partOf(JsonNode struct, String name) {
        return struct.path("fields")
                .valueStream()
                .filter(part -> part.path("field").asString("").equals(name))
                .findFirst()
                .orElse(MAPPER.missingNode());
    }

    /** Returns a decimal's value as JSON. It is base64, or with decimal.format=NUMERIC a number, which may have trailing zeros. */
    private static String decimal(JsonParser value, String scale) {
        return spell(value.currentToken().isNumeric() ? value.getDecimalValue() : decode(value.getString(), scale));
    }

    private static String decimalWithScale(JsonParser value) {
        JsonNode parts = MAPPER.readTree(value);
        return spell(
                decode(parts.path("value").asString(""), parts.path("scale").asString("")));
    }

    private static BigDecimal decode(String base64, String scale) {
        return new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64)), Integer.parseInt(scale));
    }

    /**
     * Writes a number as JSON without trailing zeros, as it would be read from a Parquet file. An integer beyond 64 bits is quoted,
     * since such an id must be text.
     */
    private static String spell(BigDecimal number) {
        if (number.precision() > MOST_DIGITS || Math.abs((long) number.scale()) > MOST_DIGITS) {
            throw new ArithmeticException("Too many digits");
        }
        BigDecimal plain = number.stripTrailingZeros();
        boolean isHuge = plain.scale() <= 0 && plain.toBigInteger().bitLength() >= Long.SIZE;
        return isHuge ? Json.toText(plain.toPlainString()) : plain.toPlainString();
    }

    private static String date(JsonParser value) {
        return Json.toText(Instant.EPOCH
                .plus(Duration.ofDays(Integer.parseInt(value.getString())))
                .toString());
    }
}
