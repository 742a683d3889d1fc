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

/**
 * A record, as a message with a field for each component, in the order of their numbers.
 *
 * <p>Each job is one chain of method handles, which the JVM compiles as if it had been written for that record. A loop
 * over the fields takes twice as long.
 */
final class RecordCodec extends Delimited {
    private final MethodHandle measurer;
    private final MethodHandle writer;
    private final MethodHandle reader;
    private final int lastNumber;

    /** The fields are in the order of the record's components. */
    RecordCodec(Class<?> type, List<Field> fields) {
        List<Field> ascending =
                fields.stream().sorted(Comparator.comparingInt(Field::number)).toList();
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            RecordComponent[] components = type.getRecordComponents();
            MethodHandle[] accessors = new MethodHandle[fields.size()];
            int[] ranks = fields.stream().mapToInt(ascending::indexOf).toArray();
            for (int index = 0; index < ranks.length; index++) {
                accessors[ranks[index]] =
                        lookup.unreflect(components[index].getAccessor()).asType(genericMethodType(1));
            }
            Class<?>[] parameters =
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
            MethodHandle constructor = lookup.findConstructor(type, methodType(void.class, parameters))
                    .asType(genericMethodType(ranks.length));
            measurer = measurer(ascending, accessors);
            writer = writer(ascending, accessors);
            reader = reader(ascending, MethodHandles.permuteArguments(constructor, constructor.type(), ranks));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Every record has accessors and a canonical constructor", e);
        }
        lastNumber = fields.isEmpty() ? 0 : ascending.getLast().number();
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
            return (long) measurer.invokeExact(value, out);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    @Override
    void writeContent(Object value, Output out) throws IOException {
        try {
            writer.invokeExact(value, out);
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
            return (Object) reader.invokeExact(in);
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
