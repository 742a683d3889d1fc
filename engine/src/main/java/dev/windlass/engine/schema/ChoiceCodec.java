package dev.windlass.engine.schema;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A sealed interface, as a message that has a {@code oneof} with a field for each of its records. */
final class ChoiceCodec extends Delimited {
    private final String name;
    private final Map<Class<?>, Field> byClass;
    private final Map<Integer, Field> byNumber;

    ChoiceCodec(String name, Map<Class<?>, Field> cases) {
        this.name = name;
        this.byClass = cases;
        this.byNumber = cases.values().stream().collect(Collectors.toMap(Field::number, Function.identity()));
    }

    @Override
    long measureContent(Object value, Output out) {
        return caseOf(value).measureOne(value, out);
    }

    @Override
    void writeContent(Object value, Output out) throws IOException {
        caseOf(value).writeOne(value, out);
    }

    @Override
    Object readContent(Input in) throws IOException {
        Object value = null;
        in.advance();
        while (in.tag() != 0) {
            Field known = byNumber.get(in.number());
            if (known != null && known.isAt(in)) {
                value = known.readOne(in);
            } else {
                in.skipField();
            }
        }
        if (value == null) {
            throw new UnknownCaseException(name);
        }
        return value;
    }

    private Field caseOf(Object value) {
        return Objects.requireNonNull(byClass.get(value.getClass()));
    }
}
