package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Reads the times in a batch's body. What cannot be read is passed over, since the cluster rejects it. */
final class BatchTimes {
    private static final int FIELDS_OF_LINK = 3;
    private static final int TIME_OF_LINK = 2;

    /** As for the cluster, text after a closing quote spoils no other row. A CSV library would stop there. */
    private static final Pattern CSV_FIELD =
            Pattern.compile("(?:\"(?<quoted>(?:[^\"]++|\"\")*+)\"[^,\r\n]*+|(?<plain>[^,\r\n]*+))(?<end>[,\r\n]|\\z)");

    private BatchTimes() {}

    static LongStream of(Call batch) {
        byte[] body = Objects.requireNonNull(batch.body());
        return switch (batch.headers().getOrDefault("Content-Type", "")) {
            case Batch.INTEGERS -> ofIntegers(body);
            case Batch.JSON_LINES ->
                new String(body, UTF_8)
                        .lines()
                        .mapToLong(
                                line -> Json.MAPPER.readTree(line).path("time").asLong());
            default -> ofCsv(body, batch.target().startsWith("/v1/records"));
        };
    }

    private static LongStream ofIntegers(byte[] body) {
        LongBuffer fields = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        return IntStream.range(0, fields.limit() / FIELDS_OF_LINK)
                .mapToLong(link -> fields.get(link * FIELDS_OF_LINK + TIME_OF_LINK));
    }

    private static LongStream ofCsv(byte[] body, boolean areRecords) {
        LongStream.Builder times = LongStream.builder();
        int timeColumn = areRecords ? -1 : TIME_OF_LINK;
        int column = 0;
        Matcher field = CSV_FIELD.matcher(new String(body, UTF_8).replaceFirst("^\uFEFF", ""));
        while (field.find()) {
            String text = Objects.requireNonNullElse(field.group("quoted"), field.group("plain"));
            if (column == timeColumn) {
                parse(text).forEach(times);
            } else if (timeColumn < 0 && text.equals("time")) {
                timeColumn = column;
            }
            column = field.group("end").equals(",") ? column + 1 : 0;
        }
        return times.build();
    }

    private static LongStream parse(String text) {
        try {
            return LongStream.of(
                    text.contains(":")
                            ? OffsetDateTime.parse(text.strip().replace(' ', 'T'))
                                    .toInstant()
                                    .toEpochMilli()
                            : Long.parseLong(text.strip()));
        } catch (NumberFormatException | DateTimeException | ArithmeticException _) {
            return LongStream.empty();
        }
    }
}
