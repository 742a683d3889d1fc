package dev.windlass.kafka;

import dev.windlass.client.Link;
import java.time.DateTimeException;
import java.time.Instant;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads a record whose value is one link in JSON, as over HTTP. With no time, it has the record's timestamp. */
final class LinkRecords {
    private static final JsonMapper JSON = JsonMapper.shared();

    private LinkRecords() {}

    /** Returns the link, or throws an {@link IllegalArgumentException} that says what is wrong with the record. */
    static Link parse(ConsumerRecord<byte[], byte[]> record) {
        JsonNode link;
        try {
            link = JSON.readTree(record.value() == null ? new byte[0] : record.value());
        } catch (JacksonException e) {
            throw new IllegalArgumentException("the value is not valid JSON: " + e.getOriginalMessage(), e);
        }
        if (!link.isObject()) {
            throw new IllegalArgumentException("the value is not a JSON object");
        }
        return new Link(
                text(link, "src"),
                text(link, "dst"),
                link.hasNonNull("time") ? time(link.get("time")) : record.timestamp(),
                link.hasNonNull("kind") ? text(link, "kind") : null);
    }

    private static String text(JsonNode link, String name) {
        JsonNode value = link.path(name);
        if (!value.isString() && !value.isIntegralNumber()) {
            throw new IllegalArgumentException(name + " must be a string or an integer");
        }
        return value.asString();
    }

    private static long time(JsonNode time) {
        try {
            String text = time.isValueNode() ? time.asString() : "";
            return text.contains(":") ? Instant.parse(text.replace(' ', 'T')).toEpochMilli() : Long.parseLong(text);
        } catch (NumberFormatException | DateTimeException | ArithmeticException e) {
            throw new IllegalArgumentException("time must be whole milliseconds since 1970, or in RFC 3339", e);
        }
    }
}
