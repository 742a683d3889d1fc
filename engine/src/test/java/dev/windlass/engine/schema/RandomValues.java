package dev.windlass.engine.schema;

import dev.windlass.api.Rows;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Fills any record that can be bound. Zeros, empty lists and nulls are frequent, as are numbers of every length. */
final class RandomValues {
    private final SplittableRandom random;
    private final Map<Class<?>, Supplier<Object>> leaves;

    RandomValues(long seed) {
        random = new SplittableRandom(seed);
        leaves = Map.of(
                Boolean.class, random::nextBoolean,
                Integer.class, () -> (int) number(),
                Long.class, this::number,
                String.class, () -> "zoë".repeat(length() * 20),
                byte[].class, () -> Arrays.copyOf(new byte[] {(byte) number()}, length()),
                int[].class, () -> numbers().mapToInt(number -> (int) number).toArray(),
                long[].class, () -> numbers().toArray(),
                Rows.class, this::rows);
    }

    Object of(Type declared) {
        if (declared instanceof ParameterizedType list) {
            return IntStream.range(0, length())
                    .mapToObj(_ -> of(list.getActualTypeArguments()[0]))
                    .toList();
        }
        Class<?> type = (Class<?>) declared;
        if (type.isEnum()) {
            return anyOf(type.getEnumConstants());
        }
        if (type.isSealed()) {
            return of(anyOf(type.getPermittedSubclasses()));
        }
        return type.isRecord()
                ? record(type)
                : Objects.requireNonNull(
                                leaves.get(MethodType.methodType(type).wrap().returnType()))
                        .get();
    }

    private Object record(Class<?> type) {
        List<RecordComponent> components = List.of(type.getRecordComponents());
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(components.stream()
                    .map(component ->
                            component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean()
                                    ? null
                                    : of(component.getGenericType()))
                    .toArray());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot make a " + type, e);
        }
    }

    private Rows rows() {
        Rows rows = new Rows(1 + length());
        numbers().forEach(rows::add);
        return rows;
    }

    private <T> T anyOf(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }

    private LongStream numbers() {
        return IntStream.range(0, length()).mapToLong(_ -> number());
    }

    private long number() {
        return random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private int length() {
        return random.nextInt(4);
    }
}
