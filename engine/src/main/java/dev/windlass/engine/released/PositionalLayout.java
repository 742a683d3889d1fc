package dev.windlass.engine.released;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Rows;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one type. Numbers are little-endian. An array, list or string is its length and then its elements. A record is a
 * byte that tells it from null, and then its components in order. An enum constant, or a member of a sealed interface,
 * is known by its name.
 */
@FunctionalInterface
interface PositionalLayout {
    @Nullable
    Object read(ByteBuffer in);

    static PositionalLayout of(Type declared) {
        if (declared instanceof ParameterizedType list) {
            PositionalLayout elements = of(list.getActualTypeArguments()[0]);
            return in -> IntStream.range(0, in.getInt())
                    .mapToObj(_ -> elements.read(in))
                    .toList();
        }
        Class<?> type = (Class<?>) declared;
        if (type.isRecord()) {
            return orNull(ofRecord(type));
        }
        if (type.isEnum()) {
            return byName(type.getEnumConstants(), constant -> ((Enum<?>) constant).name(), constant -> _ -> constant);
        }
        if (type.isSealed()) {
            return byName(type.getPermittedSubclasses(), Class::getSimpleName, PositionalLayout::of);
        }
        return Objects.requireNonNull(Map.<Class<?>, PositionalLayout>of(
                        boolean.class,
                        in -> in.get() != 0,
                        int.class,
                        ByteBuffer::getInt,
                        long.class,
                        ByteBuffer::getLong,
                        Integer.class,
                        orNull(ByteBuffer::getInt),
                        Long.class,
                        orNull(ByteBuffer::getLong),
                        byte[].class,
                        PositionalLayout::readBytes,
                        int[].class,
                        in -> IntStream.range(0, in.getInt())
                                .map(_ -> in.getInt())
                                .toArray(),
                        long[].class,
                        in -> IntStream.range(0, in.getInt())
                                .mapToLong(_ -> in.getLong())
                                .toArray(),
                        String.class,
                        PositionalLayout::readString,
                        Rows.class,
                        Rows::readFrom)
                .get(type));
    }

    private static PositionalLayout orNull(PositionalLayout present) {
        return in -> in.get() == 0 ? null : present.read(in);
    }

    private static <T> PositionalLayout byName(
            T[] members, Function<T, String> name, Function<T, PositionalLayout> rest) {
        Map<String, PositionalLayout> layouts = Arrays.stream(members).collect(Collectors.toMap(name, rest));
        return in -> Objects.requireNonNull(layouts.get(readString(in))).read(in);
    }

    private static PositionalLayout ofRecord(Class<?> type) {
        List<PositionalLayout> components = Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getGenericType)
                .map(PositionalLayout::of)
                .toList();
        Constructor<?> onlyConstructor = type.getDeclaredConstructors()[0];
        return in -> {
            try {
                return onlyConstructor.newInstance(
                        components.stream().map(component -> component.read(in)).toArray());
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("Cannot rebuild " + type, e);
            }
        };
    }

    private static String readString(ByteBuffer in) {
        return new String(readBytes(in), UTF_8);
    }

    private static byte[] readBytes(ByteBuffer in) {
        byte[] bytes = new byte[in.getInt()];
        in.get(bytes);
        return bytes;
    }
}
