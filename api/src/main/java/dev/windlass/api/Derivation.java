package dev.windlass.api;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Flattens a type into columns, and composes one method handle that reads it and one that writes it. The JIT compiles
 * each as a whole, so a record costs one call however many components it has.
 */
final class Derivation {
    /** Also ends a record that contains itself. */
    private static final int MAX_DEPTH = 16;

    private final List<Column> columns = new ArrayList<>();

    /**
     * The way to and from a row.
     *
     * @param reader {@code (RowView, int row, int firstField) T}
     * @param writer {@code (T, Rows, int row, int firstField) void}
     */
    record Handles(MethodHandle reader, MethodHandle writer) {
        Handles as(Class<?> type) {
            return new Handles(
                    reader.asType(reader.type().changeReturnType(type)),
                    writer.asType(writer.type().changeParameterType(0, type)));
        }
    }

    List<Column> columns() {
        return List.copyOf(columns);
    }

    /** Adds a type's columns. {@code path} is the name of the component that has the type, or empty at the top. */
    Handles derive(Class<?> type, String path, int depth) throws ReflectiveOperationException {
        if (depth > MAX_DEPTH) {
            throw new IllegalArgumentException(
                    "Records can be nested " + MAX_DEPTH + " deep, and " + path + " is deeper");
        }
        return type.isRecord() ? deriveRecord(type, path, depth) : deriveColumn(type, path.isEmpty() ? "value" : path);
    }

    private Handles deriveColumn(Class<?> type, String name) throws ReflectiveOperationException {
        Class<?> unboxed = methodType(type).unwrap().returnType();
        if (unboxed == void.class || !(unboxed.isPrimitive() || type == String.class || type.isEnum())) {
            throw new IllegalArgumentException(
                    name + " is a " + type.getSimpleName() + ", and not a primitive, string, enum or record");
        }
        MethodHandle field = MethodHandles.insertArguments(
                MethodHandles.lookup().findStatic(Integer.class, "sum", methodType(int.class, int.class, int.class)),
                0,
                columns.size());
        Column column = new Column(name, unboxed);
        columns.add(column);
        return new Handles(
                        MethodHandles.filterArguments(column.reader(), 2, field),
                        MethodHandles.filterArguments(column.writer(), 3, field))
                .as(type);
    }

    private Handles deriveRecord(Class<?> type, String path, int depth) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Constructor<?> canonical = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        MethodType readerType = methodType(type, RowView.class, int.class, int.class);
        MethodHandle reader = MethodHandles.dropArguments(
                MethodHandles.lookup().unreflectConstructor(canonical), components.length, readerType.parameterList());
        MethodHandle writer = MethodHandles.empty(methodType(void.class, type, Rows.class, int.class, int.class));

        List<Handles> parts = new ArrayList<>();
        for (RecordComponent component : components) {
            String name = path.isEmpty() ? component.getName() : path + "." + component.getName();
            parts.add(derive(component.getType(), name, depth + 1));
        }
        // A folded handle runs before its target, so going backwards leaves the components in order.
        for (int index = components.length - 1; index >= 0; index--) {
            Method accessor = components[index].getAccessor();
            accessor.setAccessible(true);
            Handles part = parts.get(index);
            reader = MethodHandles.foldArguments(reader, index, part.reader());
            writer = MethodHandles.foldArguments(
                    writer,
                    MethodHandles.filterArguments(
                            part.writer(), 0, MethodHandles.lookup().unreflect(accessor)));
        }
        return new Handles(reader, writer);
    }
}
