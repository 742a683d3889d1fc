package dev.windlass.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.function.BiConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** JSON as requests and replies use it. Records are written with their components in snake case, and enums in lower case. */
public final class Json {
    public static final String MEDIA_TYPE = "application/json";
    public static final int MAX_NESTING = 32;

    /**
     * The most tokens in a JSON body, which is more than a lookup has. It bounds memory, since the parser keeps
     * every name of an object to find one that is given twice.
     */
    private static final int MAX_TOKENS = 200_000;

    /** A longer text is decoded piece by piece, since its characters would take twice its bytes. */
    private static final int MAX_DECODED_AT_ONCE = 16 << 10;

    static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    // Pool buffers by thread. A thread makes a parser for each link of a batch, and would contend for a
                    // shared pool every time.
                    .recyclerPool(JsonRecyclerPools.threadLocalPool())
                    // Python writes NaN for a missing number, and a field that is not read must not spoil a link.
                    .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING)
                            .maxTokenCount(MAX_TOKENS)
                            .build())
                    .build())
            // A job's service may bring a module for its own types.
            .findAndAddModules()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM, StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .build();

    /**
     * The factory for bodies with a list of up to 100,000 small objects. No memory is reserved for the field names
     * of a large object, so its reader must refuse unknown values and not skip them.
     */
    private static final JsonFactory LISTS = MAPPER.tokenStreamFactory()
            .rebuild()
            .streamReadConstraints(MAPPER.tokenStreamFactory()
                    .streamReadConstraints()
                    .rebuild()
                    .maxTokenCount(5L * MAX_TOKENS)
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private Json() {}

    public static String toText(Object value) {
        return MAPPER.writeValueAsString(value);
    }

    /**
     * Reads exactly one object, handing over each field's name with the parser on its value. What the consumer does not
     * read is skipped.
     *
     * @throws IllegalArgumentException if the bytes are anything else, with a message that a user can be shown
     */
    public static void readObject(byte[] utf8, int offset, int length, BiConsumer<String, JsonParser> fields) {
        readObject(utf8, offset, length, /* hasLongList= */ false, fields);
    }

    static void readObject(
            byte[] utf8, int offset, int length, boolean hasLongList, BiConsumer<String, JsonParser> fields) {
        try (JsonParser parser = parserOf(utf8, offset, length, hasLongList)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new IllegalArgumentException("Expected a JSON object");
            }
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                fields.accept(name, parser);
                parser.skipChildren();
            }
            if (parser.nextToken() != null) {
                throw new IllegalArgumentException("More follows the JSON object");
            }
        } catch (CharacterCodingException | JacksonIOException e) {
            throw new IllegalArgumentException("The JSON is not valid UTF-8", e);
        } catch (JacksonException e) {
            throw new IllegalArgumentException("Malformed JSON: " + e.getOriginalMessage(), e);
        }
    }

    /**
     * Returns a parser that decodes with the JDK's decoder. That refuses overlong and other ill-formed UTF-8, which
     * could turn two ids into one.
     */
    private static JsonParser parserOf(byte[] utf8, int offset, int length, boolean hasLongList)
            throws CharacterCodingException {
        if (length > MAX_DECODED_AT_ONCE) {
            Reader text = new InputStreamReader(new ByteArrayInputStream(utf8, offset, length), UTF_8.newDecoder());
            return hasLongList ? LISTS.createParser(ObjectReadContext.empty(), text) : MAPPER.createParser(text);
        }
        CharBuffer text = UTF_8.newDecoder().decode(ByteBuffer.wrap(utf8, offset, length));
        return MAPPER.createParser(text.array(), 0, text.limit());
    }
}
