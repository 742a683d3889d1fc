package dev.windlass.server.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.windlass.server.http.Json;
import dev.windlass.text.Deletions;
import dev.windlass.text.InputColumns;
import dev.windlass.text.Times;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Reads the records of any job from a body: CSV under a header, or a flat JSON object on each line. */
public record RecordBodies(InputColumns input) {

    /** Reads a body. It throws {@link Batch.TooLarge}, or {@link IllegalArgumentException} if the whole is malformed. */
    public Batch decode(Encoding encoding, byte[] body, long maxBytes, LongConsumer makeRoom) {
        // One line or field may be as long as the body, and is held as characters.
        long lineBytes = (long) Character.BYTES * body.length;
        makeRoom.accept(lineBytes);
        Batch batch = new Batch(input.width(), maxBytes, bytes -> makeRoom.accept(lineBytes + bytes));
        batch.noteJudgedByJob();
        int start = Encoding.textStart(body);
        try (BufferedReader text = new BufferedReader(new InputStreamReader(
                new ByteArrayInputStream(body, start, body.length - start), UTF_8.newDecoder()))) {
            if (encoding == Encoding.CSV) {
                readCsv(text, batch);
            } else {
                batch.noteNotPlain();
                text.lines().filter(line -> !line.isBlank()).forEach(line -> add(batch, () -> jsonValues(line)));
            }
        } catch (UncheckedIOException | IOException e) {
            throw new IllegalArgumentException("The body is not valid UTF-8", e);
        } catch (CsvParseException e) {
            throw new IllegalArgumentException(
                    "Malformed CSV: " + (e.getCause() == null ? e : e.getCause()).getMessage(), e);
        }
        return batch;
    }

    private void readCsv(Reader text, Batch batch) throws IOException {
        try (CsvReader<CsvRecord> csv = CsvReader.builder()
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(text)) {
            Iterator<CsvRecord> rows = csv.iterator();
            List<String> header = rows.hasNext() ? rows.next().getFields() : List.of();
            if (input.names().stream().anyMatch(name -> Collections.frequency(header, name) != 1)) {
                throw new IllegalArgumentException(
                        "The first row must name each of these columns once: " + input.names());
            }
            Map<String, Integer> places =
                    input.names().stream().collect(Collectors.toMap(name -> name, header::indexOf));
            Map<Integer, Deletions.Mark> marks = new TreeMap<>();
            for (int place = 0; place < header.size(); place++) {
                Deletions.Mark mark = Deletions.markOf(header.get(place));
                if (mark != null && !isOwn(header.get(place))) {
                    marks.put(place, mark);
                }
            }
            rows.forEachRemaining(row -> add(batch, () -> {
                if (row.getFieldCount() != header.size()) {
                    throw new IllegalArgumentException(
                            "Expected " + header.size() + " fields, but found " + row.getFieldCount());
                }
                marks.forEach(
                        (place, mark) -> Deletions.refuse(mark.refusalOf(header.get(place), row.getField(place))));
                return name -> row.getField(Objects.requireNonNull(places.get(name)));
            }));
        }
    }

    private Function<String, @Nullable String> jsonValues(String line) {
        Map<String, String> values = new HashMap<>();
        byte[] utf8 = line.getBytes(UTF_8);
        Json.readObject(utf8, 0, utf8.length, (name, value) -> {
            if (value.currentToken().isScalarValue() && value.currentToken() != JsonToken.VALUE_NULL) {
                values.put(name, value.getString());
            }
            if (!isOwn(name)) {
                Deletions.refuse(Deletions.refusalOf(name, value));
            }
        });
        return values::get;
    }

    /**
     * Tells whether the job has a column of this name. Such a column means what the job decides, even if it is
     * named like a deletion marker.
     */
    private boolean isOwn(String name) {
        return input.names().contains(name);
    }

    private void add(Batch batch, Supplier<Function<String, @Nullable String>> record) {
        Long millis = null;
        try {
            Function<String, @Nullable String> texts = record.get();
            String time = texts.apply(InputColumns.TIME);
            if (time == null) {
                throw new IllegalArgumentException("time is missing");
            }
            if (time.contains(":")) {
                batch.noteNotPlain();
            }
            millis = Times.parseMillis(time);
            input.addTexts(batch.rows(), millis, texts);
        } catch (IllegalArgumentException e) {
            batch.addInvalid(String.valueOf(e.getMessage()), millis);
        }
        batch.requireWithinLimit();
    }
}
