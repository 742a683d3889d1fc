package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Reads the times in a batch's body. What cannot be read is passed over, since the cluster rejects it. */
final class BatchTimes {
    private static final int FIELDS_OF_LINK = 3;
    private static final int TIME_OF_LINK = 2;

    /** So many digits cannot overflow a long. */
    private static final int SAFE_DIGITS = 18;

    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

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

    /**
     * Reads the times in CSV by hand. As in the cluster, text after a closing quote spoils no other row, whereas a
     * CSV library would stop there.
     */
    private static LongStream ofCsv(byte[] body, boolean areRecords) {
        LongStream.Builder times = LongStream.builder();
        int timeColumn = areRecords ? -1 : TIME_OF_LINK;
        int column = 0;
        int markBytes = BYTE_ORDER_MARK.length;
        int start =
                Arrays.equals(body, 0, Math.min(markBytes, body.length), BYTE_ORDER_MARK, 0, markBytes) ? markBytes : 0;
        while (start < body.length) {
            int quote = closingQuote(body, start);
            int end = endOfField(body, quote);
            int from = quote > start ? start + 1 : start;
            int to = quote > start ? quote : end;
            if (column == timeColumn) {
                addTime(body, from, to, times);
            } else if (timeColumn < 0 && new String(body, from, to - from, UTF_8).equals("time")) {
                timeColumn = column;
            }
            column = end < body.length && body[end] == ',' ? column + 1 : 0;
            start = end + 1;
        }
        return times.build();
    }

    /** Returns the index of a field's closing quote, or the field's start if it has none. */
    private static int closingQuote(byte[] body, int start) {
        boolean isOpen = false;
        for (int at = start; body[start] == '"' && at < body.length; at++) {
            if (body[at] == '"') {
                isOpen = !isOpen;
                if (!isOpen && (at + 1 == body.length || body[at + 1] != '"')) {
                    return at;
                }
            }
        }
        return start;
    }

    private static int endOfField(byte[] body, int from) {
        int end = from;
        while (end < body.length && body[end] != ',' && body[end] != '\n' && body[end] != '\r') {
            end++;
        }
        return end;
    }

    private static void addTime(byte[] body, int from, int to, LongStream.Builder times) {
        boolean isPlain = from < to && to - from <= SAFE_DIGITS;
        long millis = 0;
        for (int at = from; isPlain && at < to; at++) {
            isPlain = body[at] >= '0' && body[at] <= '9';
            millis = 10 * millis + body[at] - '0';
        }
        if (isPlain) {
            times.add(millis);
        } else {
            parse(new String(body, from, to - from, UTF_8)).forEach(times);
        }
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
