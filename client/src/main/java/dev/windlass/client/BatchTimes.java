package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Reads the times in a batch's body. What cannot be read is passed over, since the cluster rejects it. */
final class BatchTimes {
    private static final int FIELDS_OF_LINK = 3;
    private static final int TIME_OF_LINK = 2;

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
            default -> ofCsv(body);
        };
    }

    private static LongStream ofIntegers(byte[] body) {
        LongBuffer fields = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        return IntStream.range(0, fields.limit() / FIELDS_OF_LINK)
                .mapToLong(link -> fields.get(link * FIELDS_OF_LINK + TIME_OF_LINK));
    }

    private static LongStream ofCsv(byte[] body) {
        List<List<String>> rows;
        try {
            rows = CsvReader.builder()
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .ofCsvRecord(new String(body, UTF_8))
                    .stream()
                    .map(CsvRecord::getFields)
                    .toList();
        } catch (CsvParseException _) {
            return LongStream.empty();
        }
        List<String> header = rows.isEmpty() ? List.of() : rows.getFirst();
        boolean isLink =
                header.size() > TIME_OF_LINK && parse(header.get(TIME_OF_LINK)).count() > 0;
        int column = IntStream.range(0, isLink ? 0 : header.size())
                .filter(index -> header.get(index).strip().equalsIgnoreCase("time"))
                .findFirst()
                .orElse(TIME_OF_LINK);
        return rows.stream().filter(row -> row.size() > column).flatMapToLong(row -> parse(row.get(column)));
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
