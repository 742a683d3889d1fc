package dev.windlass.service.links;

import dev.windlass.server.input.JsonValues;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;

/** Where a JSON object has the parts of a link. */
public final class LinkFields {
    public static final LinkFields STANDARD = new LinkFields("src", "dst", "time", "kind", JsonValues::time);

    /** Returns the milliseconds of a field's value, or throws an {@link IllegalArgumentException} that a user can be shown. */
    public interface TimeReader {
        long read(String name, JsonParser value);
    }

    /** What a field of an object holds. */
    sealed interface Field {}

    enum Part implements Field {
        SRC,
        DST,
        TIME,
        KIND
    }

    /** An object that has parts among its fields, or further inside. */
    record Nested(Map<String, Field> fields) implements Field {
        @Nullable
        Field get(String name) {
            return fields.get(name);
        }
    }

    private final Nested root = new Nested(new HashMap<>());
    private final Map<Part, String> names;
    private final TimeReader times;

    /**
     * Takes each as a field's name, or if it starts with a slash, as a JSON Pointer through objects.
     *
     * @throws IllegalArgumentException if two name the same field, or one lies inside another
     */
    public LinkFields(String src, String dst, String time, String kind, TimeReader times) {
        this.times = times;
        names = new EnumMap<>(Map.of(Part.SRC, src, Part.DST, dst, Part.TIME, time, Part.KIND, kind));
        for (Part part : Part.values()) {
            String name = nameOf(part);
            add(
                    part,
                    name.startsWith("/")
                            ? JsonPointer.compile(name)
                            : JsonPointer.empty().appendProperty(name));
        }
    }

    private void add(Part part, JsonPointer path) {
        Nested object = root;
        for (; !path.tail().matches(); path = path.tail()) {
            Field field = object.fields().computeIfAbsent(path.getMatchingProperty(), _ -> new Nested(new HashMap<>()));
            if (!(field instanceof Nested inner)) {
                throw overlap(part);
            }
            object = inner;
        }
        if (object.fields().putIfAbsent(path.getMatchingProperty(), part) != null) {
            throw overlap(part);
        }
    }

    private IllegalArgumentException overlap(Part part) {
        return new IllegalArgumentException(
                "The field '" + nameOf(part) + "' overlaps another of " + String.join(", ", names.values()));
    }

    TimeReader times() {
        return times;
    }

    Nested root() {
        return root;
    }

    String nameOf(Part part) {
        return Objects.requireNonNull(names.get(part));
    }
}
