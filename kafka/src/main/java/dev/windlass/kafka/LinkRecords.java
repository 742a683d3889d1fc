package dev.windlass.kafka;

import dev.windlass.client.Link;
import java.time.DateTimeException;
import java.time.Instant;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Reads a record whose value is one link in JSON, as over HTTP. With no time, it has the record's timestamp. */
final class LinkRecords {
    /** A thread reads a whole batch, and would contend with the others for a shared pool at every record. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    private LinkRecords() {}

    /** Returns the link, or throws an {@link IllegalArgumentException} that says what is wrong with the record. */
    static Link parse(ConsumerRecord<byte[], byte[]> record) {
        byte[] value = record.value() == null ? new byte[0] : record.value();
        try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), value)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw new IllegalArgumentException("the value is not a JSON object");
            }
            Link link = readFields(json, record.timestamp());
            if (json.nextToken() != null) {
                throw new IllegalArgumentException("the value is not valid JSON: more follows the object");
            }
            return link;
        } catch (JacksonException e) {
            throw new IllegalArgumentException("the value is not valid JSON: " + e.getOriginalMessage(), e);
        }
    }

    private static Link readFields(JsonParser json, long timestamp) {
        String src = null;
        String dst = null;
        String kind = null;
        long time = timestamp;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            boolean isNull = json.nextToken() == JsonToken.VALUE_NULL;
            switch (name) {
                case "src" -> src = text(json, name);
                case "dst" -> dst = text(json, name);
                case "kind" -> kind = isNull ? null : text(json, name);
                case "time" -> time = isNull ? timestamp : time(json);
                default -> json.skipChildren();
            }
        }
        return new Link(required(src, "src"), required(dst, "dst"), time, kind);
    }

    private static String text(JsonParser value, String name) {
        return switch (value.currentToken()) {
            case VALUE_STRING -> value.getString();
            case VALUE_NUMBER_INT -> value.getNumberValue().toString();
            default -> required(null, name);
        };
    }

    private static String required(@Nullable String text, String name) {
        if (text == null) {
            throw new IllegalArgumentException(name + " must be a string or an integer");
        }
        return text;
    }

    private static long time(JsonParser value) {
        try {
            String text = value.getString();
            return text.contains(":") ? Instant.parse(text.replace(' ', 'T')).toEpochMilli() : Long.parseLong(text);
        } catch (NumberFormatException | DateTimeException | ArithmeticException e) {
            throw new IllegalArgumentException("time must be whole milliseconds since 1970, or in RFC 3339", e);
        }
    }
}
