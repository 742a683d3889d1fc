package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.text.Deletions;
import dev.windlass.text.JsonShape;
import dev.windlass.text.JsonShapes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Rows from one JSON object a line. Each key, in any letter case, is a column. */
final class JsonRows implements RowSource {
    private static final int MAX_COLUMNS = 256;

    /** Of two spellings of these in one object, HTTP reads only the one in lower case, and so does a file. */
    private static final Set<String> KEYS_OF_HTTP = Set.of("src", "dst", "time", "kind");

    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            // Python writes NaN for a missing number. In a field that is read it is refused like any other text.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final Iterator<String> lines;
    private final List<String> names = new ArrayList<>();
    private final Map<String, Integer> columns = new HashMap<>();
    private final int maxColumns;
    private final String[] values;
    private final Row row = new Row();
    private long line;

    /** Absent while the columns are not yet known. */
    private final @Nullable JsonShapes shapes;

    /** With no known names, keys are numbered when they are first seen. Otherwise all others are ignored. */
    JsonRows(Lines text, List<String> knownNames) {
        lines = text.text().lines().iterator();
        line = text.firstLine() - 1;
        maxColumns = knownNames.isEmpty() ? MAX_COLUMNS : knownNames.size();
        values = new String[maxColumns];
        knownNames.forEach(this::columnOf);
        shapes = knownNames.isEmpty() || names.size() < maxColumns ? null : new JsonShapes(names());
    }

    /** Returns the names of the columns so far. */
    List<String> names() {
        return List.copyOf(names);
    }

    @Override
    public @Nullable Row next() {
        if (!lines.hasNext()) {
            return null;
        }
        row.begin(++line);
        // Joining files leaves a byte order mark in the middle.
        String object = lines.next().strip();
        object = object.startsWith("\ufeff") ? object.substring(1) : object;
        if (isComment(object)) {
            row.isComment = true;
        } else if (!object.isEmpty()) {
            read(object);
        }
        return row;
    }

    @Override
    public long line() {
        return line;
    }

    /** Text that was copied from a README has a code fence round it. */
    static boolean isComment(String line) {
        return line.startsWith("#") || line.startsWith("//") || line.startsWith("```");
    }

    private void read(String object) {
        byte[] utf8 = object.getBytes(UTF_8);
        // Half a surrogate pair has just become a '?'.
        JsonShapes.Match known =
                shapes != null && new String(utf8, UTF_8).equals(object) ? shapes.match(utf8, 0) : null;
        if (known != null) {
            read(utf8, known);
            return;
        }
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), object)) {
            read(parser);
        } catch (JacksonException e) {
            row.fault = "it is not valid JSON: " + e.getOriginalMessage().replaceAll("\\p{Cntrl}", "?");
        }
        if (shapes != null
                && row.fault == null
                && row.lateKeys.isEmpty()
                && row.lateVerdicts.isEmpty()
                && row.unreadable.isEmpty()) {
            shapes.learn(utf8, 0, utf8.length);
        }
    }

    private void read(byte[] utf8, JsonShapes.Match line) {
        JsonShape values = line.values();
        for (int column = 0; column < names.size(); column++) {
            int field = line.fieldOf(column);
            boolean isEmpty = field == JsonShapes.ABSENT || values.isNull(field);
            row.addCell(utf8, isEmpty ? 0 : values.offset(field), isEmpty ? 0 : values.length(field));
        }
        requireValues();
    }

    private void read(JsonParser parser) {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            row.fault = "it is not a JSON object";
            return;
        }
        Arrays.fill(values, 0, names.size(), "");
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            int column = columnOf(name);
            JsonToken value = parser.nextToken();
            if (value.isStructStart()) {
                readNested(name, column, parser);
            } else if (column == Columns.NONE) {
                readLate(name, parser);
            } else if (value != JsonToken.VALUE_NULL) {
                readPlain(name, column, parser.getString());
            }
        }
        for (int column = 0; column < names.size(); column++) {
            char[] chars = withoutHalfPairs(values[column]).toCharArray();
            row.addCell(chars, 0, chars.length);
        }
        if (parser.nextToken() != null) {
            row.fault = "it holds more than one JSON value";
        } else {
            requireValues();
        }
    }

    private void readNested(String name, int column, JsonParser parser) {
        TokenStreamContext inside = parser.streamReadContext();
        Deletions.refusalOf(name, parser).ifPresent(cause -> row.deletion = cause);
        parser.skipChildren();
        if (column != Columns.NONE && inside.getEntryCount() > 0) {
            row.unreadable.put(column, "holds a list or an object");
        }
    }

    /** Reads a key that the file's first rows lack. */
    private void readLate(String name, JsonParser parser) {
        Deletions.refusalOf(name, parser).ifPresent(cause -> row.deletion = cause);
        if (Role.isAnyCalled(name)) {
            row.lateKeys.add(name);
        }
        if (NonMatches.mayJudge(name)) {
            row.lateVerdicts.put(name, parser.getString());
        }
    }

    private void readPlain(String name, int column, String value) {
        String lowerCase = name.toLowerCase(Locale.ROOT);
        boolean isFirst = values[column].isEmpty();
        if (!isFirst && !value.equals(values[column]) && !KEYS_OF_HTTP.contains(lowerCase)) {
            row.unreadable.put(column, "has two spellings, with different values");
        }
        if (isFirst || name.equals(lowerCase)) {
            values[column] = value;
        }
    }

    private void requireValues() {
        if (row.width() == 0) {
            row.fault = "the object has no values";
        }
    }

    /** Half a surrogate pair would be encoded as '?', and make two ids one. U+FFFD refuses the row only if it is read. */
    private static String withoutHalfPairs(String value) {
        return value.chars().anyMatch(c -> Character.isSurrogate((char) c))
                ? value.replaceAll("\\p{Cs}", "\ufffd")
                : value;
    }

    private int columnOf(String name) {
        return names.size() == maxColumns
                ? columns.getOrDefault(name.toLowerCase(Locale.ROOT), Columns.NONE)
                : columns.computeIfAbsent(name.toLowerCase(Locale.ROOT), _ -> {
                    values[names.size()] = "";
                    names.add(name);
                    return names.size() - 1;
                });
    }
}
