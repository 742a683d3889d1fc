package dev.windlass.engine.schema;

import com.google.protobuf.Descriptors.Descriptor;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A message that consists of a header and a {@code oneof}, whose records no sealed interface lists. A record's field is
 * named after it and the class around it: {@code ask_answers} for {@code Ask.Answers}. Safe for several threads.
 *
 * @param <H> the record of the other fields, all of which have lower numbers
 */
public final class Cases<H extends Record> {
    private final Map<Class<?>, Field> byClass = new ConcurrentHashMap<>();
    private final Map<Integer, Field> byNumber = new ConcurrentHashMap<>();
    private final Descriptor message;
    private final RecordCodec header;
    private final Delimited codec = new WholeCodec();

    /**
     * A decoded message. The body is empty if its kind has not been {@linkplain #add added}, or if it holds a case that
     * is unknown.
     */
    public record Whole<H>(H header, Optional<Record> body) {}

    public Cases(Class<H> headerType, Descriptor message) {
        this.message = message;
        this.header = (RecordCodec) Binder.message(headerType, message);
    }

    /** Makes a record known to {@link #decode}. Throws as {@link Binding#of} does. */
    public void add(Class<?> type) {
        fieldOf(type);
    }

    public Encoding measure(H fields, Record body) {
        return new Encoding(codec, new Whole<>(fields, Optional.of(body)));
    }

    @SuppressWarnings("unchecked") // The header was read as an H.
    public Whole<H> decode(byte[] bytes) {
        return (Whole<H>) Input.readAll(codec, bytes, 0);
    }

    private Field fieldOf(Class<?> type) {
        Field known = byClass.get(type);
        if (known != null) {
            return known;
        }
        Field field = Binder.caseOf(
                type, type.getName().substring(type.getPackageName().length() + 1), message);
        synchronized (this) {
            if (!byClass.containsKey(type) && byNumber.putIfAbsent(field.number(), field) != null) {
                throw new IllegalStateException(type + " has the same name as another message");
            }
            byClass.putIfAbsent(type, field);
        }
        return field;
    }

    private final class WholeCodec extends Delimited {
        @Override
        long measureContent(Object value, Output out) {
            Whole<?> whole = (Whole<?>) value;
            Record body = whole.body().orElseThrow();
            return header.measureContent(whole.header(), out)
                    + fieldOf(body.getClass()).measureOne(body, out);
        }

        @Override
        void writeContent(Object value, Output out) throws IOException {
            Whole<?> whole = (Whole<?>) value;
            Record body = whole.body().orElseThrow();
            header.writeContent(whole.header(), out);
            fieldOf(body.getClass()).writeOne(body, out);
        }

        @Override
        Object readContent(Input in) throws IOException {
            return new Whole<>(header.readKnownFields(in), readBody(in));
        }

        private Optional<Record> readBody(Input in) throws IOException {
            try {
                for (; in.tag() != 0; in.skipField()) {
                    Field body = byNumber.get(in.number());
                    if (body != null && body.isAt(in)) {
                        return Optional.of((Record) body.readOne(in));
                    }
                }
                return Optional.empty();
            } catch (UnknownCaseException _) {
                return Optional.empty();
            }
        }
    }
}
