package dev.windlass.cli.remote;

import dev.windlass.client.Link;
import dev.windlass.files.TimeScale;
import dev.windlass.kafka.LinkParser;
import dev.windlass.server.input.JsonValues;
import dev.windlass.service.links.JsonLinks;
import dev.windlass.service.links.LinkFields;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The options that say where a Kafka record has the parts of its link. */
final class RecordFields {
    /** A schema registry's serializers put a zero and a schema's id, of four bytes, before each value. */
    private static final int SCHEMA_ID_BYTES = 5;

    private static final Pattern WHOLE_NUMBER = Pattern.compile("[0-9]{1,19}");

    @Option(
            names = "--src",
            paramLabel = "F",
            description = "The field with one end of a link: a name, or a path such as /after/payer. Default: src.")
    private String src = "src";

    @Option(names = "--dst", paramLabel = "F", description = "The field with the other end. Default: dst.")
    private String dst = "dst";

    @Option(
            names = "--time",
            paramLabel = "F",
            description = "The field with the link's time. Default: time, or else the record's timestamp.")
    private @Nullable String time;

    @Option(
            names = "--time-unit",
            paramLabel = "U",
            description =
                    "What a time that is a number counts: s, ms, us or ns. Default: ms, unless it looks like another.")
    private @Nullable TimeScale timeUnit;

    @Option(names = "--kind", paramLabel = "F", description = "The field with the link's kind, if any. Default: kind.")
    private String kind = "kind";

    /** Reads a record with the code that reads a line over HTTP, so that the two can never differ in what they accept. */
    LinkParser parser() {
        LinkFields fields = new LinkFields(src, dst, Objects.requireNonNullElse(time, "time"), kind, this::timeOf);
        return (value, timestamp) -> {
            // A time field that was asked for is required, or a wrong name would put links in wrong windows unnoticed.
            var link = JsonLinks.readOne(withoutSchemaId(value), fields, time == null ? timestamp : null);
            // A batch that is sent again must have the same bytes, and those have no field for a missing kind.
            return new Link(
                    link.src().toString(),
                    link.dst().toString(),
                    link.time(),
                    link.kind().isEmpty() ? null : link.kind());
        };
    }

    private long timeOf(String name, JsonParser value) {
        TimeScale unit = timeUnit;
        if (unit != null && (value.currentToken().isNumeric() || isWholeNumber(value))) {
            return unit.toMillis(value.getString());
        }
        long millis = JsonValues.time(name, value);
        // A replay that counts milliseconds from 0 has such numbers too, so the unit is not guessed.
        Optional<TimeScale> likely = TimeScale.ofLikelyTime(millis).filter(scale -> scale != TimeScale.MS);
        if (likely.isPresent() && (value.currentToken().isNumeric() || isWholeNumber(value))) {
            throw new IllegalArgumentException(
                    "%s is %d, which as milliseconds since 1970 is no likely date. Give --time-unit %s, or ms if that is meant"
                            .formatted(name, millis, likely.get().name().toLowerCase(Locale.ROOT)));
        }
        return millis;
    }

    private static boolean isWholeNumber(JsonParser value) {
        return value.currentToken() == JsonToken.VALUE_STRING
                && WHOLE_NUMBER.matcher(value.getString()).matches();
    }

    /** No JSON starts with two zeros, and no registry has 16 million schemas. */
    private static byte[] withoutSchemaId(byte[] value) {
        if (value.length <= SCHEMA_ID_BYTES || value[0] != 0 || value[1] != 0) {
            return value;
        }
        if (value[SCHEMA_ID_BYTES] != '{') {
            throw new IllegalArgumentException(
                    "The value starts with a schema registry's id, but is no JSON object. Avro and Protobuf are not read");
        }
        return Arrays.copyOfRange(value, SCHEMA_ID_BYTES, value.length);
    }
}
