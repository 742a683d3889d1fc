package dev.windlass.engine.schema;

import static java.lang.invoke.MethodType.genericMethodType;
import static java.lang.invoke.MethodType.methodType;

import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record, as a message with a field for each component, in the order of their numbers.
 *
 * <p>Each job is one chain of method handles, which the JVM compiles as if it had been written for that record. A loop
 * over the fields takes twice as long. Making a chain spins classes, so each waits for its first use.
 */
final class RecordCodec extends Delimited {
    private final Class<?> type;
    private final List<Field> fields;
    private final List<Field> ascending;
    private final int lastNumber;

    // Handles are immutable, so threads may race to make them.
    private @Nullable MethodHandle measurer;
    private @Nullable MethodHandle writer;
    private @Nullable MethodHandle reader;

    /** The fields are in the order of the record's components. */
    RecordCodec(Class<?> type, List<Field> fields) {
        this.type = type;
        this.fields = fields;
        ascending =
                fields.stream().sorted(Comparator.comparingInt(Field::number)).toList();
        lastNumber = fields.isEmpty() ? 0 : ascending.getLast().number();
    }

    private MethodHandle[] accessors() throws ReflectiveOperationException {
        MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        RecordComponent[] components = type.getRecordComponents();
        MethodHandle[] accessors = new MethodHandle[components.length];
        for (int index = 0; index < components.length; index++) {
            accessors[ascending.indexOf(fields.get(index))] =
                    lookup.unreflect(components[index].getAccessor()).asType(genericMethodType(1));
        }
        return accessors;
    }

    /** Returns the canonical constructor, with its parameters in the order of the fields' numbers. */
    private MethodHandle constructor() throws ReflectiveOperationException {
        Class<?>[] parameters = Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        MethodHandle canonical = MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                .findConstructor(type, methodType(void.class, parameters))
                .asType(genericMethodType(parameters.length));
        return MethodHandles.permuteArguments(
                canonical,
                canonical.type(),
                fields.stream().mapToInt(ascending::indexOf).toArray());
    }

    /** Returns {@code (record, out) -> size}. */
    private static MethodHandle measurer(List<Field> fields, MethodHandle[] accessors)
            throws ReflectiveOperationException {
        MethodHandle measure = MethodHandles.lookup()
                .findVirtual(Field.class, "measure", methodType(long.class, long.class, Object.class, Output.class));
        MethodHandle all = MethodHandles.empty(methodType(long.class, Object.class, Output.class));
        for (int rank = 0; rank < accessors.length; rank++) {
            MethodHandle one = MethodHandles.filterArguments(measure.bindTo(fields.get(rank)), 1, accessors[rank]);
            all = MethodHandles.foldArguments(one, all);
        }
        return all;
    }

    /** Returns {@code (record, out) -> void}. */
    private static MethodHandle writer(List<Field> fields, MethodHandle[] accessors)
            throws ReflectiveOperationException {
        MethodHandle write = MethodHandles.lookup()
                .findVirtual(Field.class, "write", methodType(void.class, Object.class, Output.class));
        MethodHandle all = MethodHandles.empty(methodType(void.class, Object.class, Output.class));
        for (int rank = 0; rank < accessors.length; rank++) {
            MethodHandle one = MethodHandles.filterArguments(write.bindTo(fields.get(rank)), 0, accessors[rank]);
            all = MethodHandles.foldArguments(one, all);
        }
        return all;
    }

    /** Returns {@code in -> record}. Filters run from left to right. */
    private static MethodHandle reader(List<Field> fields, MethodHandle constructor)
            throws ReflectiveOperationException {
        MethodHandle read = MethodHandles.lookup()
                .findVirtual(Field.class, "read", methodType(Object.class, int.class, Input.class));
        MethodHandle[] readers = new MethodHandle[fields.size()];
        Arrays.setAll(
                readers,
                rank -> MethodHandles.insertArguments(
                        read,
                        0,
                        fields.get(rank),
                        rank == 0 ? 0 : fields.get(rank - 1).number()));
        return MethodHandles.permuteArguments(
                MethodHandles.filterArguments(constructor, 0, readers),
                methodType(Object.class, Input.class),
                new int[readers.length]);
    }

    @Override
    long measureContent(Object value, Output out) {
        try {
            MethodHandle chain = measurer;
            if (chain == null) {
                chain = measurer(ascending, accessors());
                measurer = chain;
            }
            return (long) chain.invokeExact(value, out);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    @Override
    void writeContent(Object value, Output out) throws IOException {
        try {
            MethodHandle chain = writer;
            if (chain == null) {
                chain = writer(ascending, accessors());
                writer = chain;
            }
            chain.invokeExact(value, out);
        } catch (IOException e) {
            throw e;
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    @Override
    Object readContent(Input in) throws IOException {
        Object value = readKnownFields(in);
        in.skipBetween(lastNumber, Integer.MAX_VALUE);
        return value;
    }

    /** Leaves any fields with higher numbers to the caller. */
    Object readKnownFields(Input in) throws IOException {
        in.advance();
        try {
            MethodHandle chain = reader;
            if (chain == null) {
                chain = reader(ascending, constructor());
                reader = chain;
            }
            return (Object) chain.invokeExact(in);
        } catch (IOException e) {
            throw e;
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /** Neither an accessor nor a canonical constructor may declare a checked exception. */
    private static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return (RuntimeException) thrown;
    }
}
