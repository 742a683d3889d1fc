package dev.windlass.engine.wire;

import dev.windlass.engine.schema.Packed;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads one type, in a layout that follows from its declaration.
 *
 * <p>Numbers are little-endian. An array, list or string is its length and then its elements. A record is its components
 * in order. It and a boxed number start with a byte that tells them from null. An enum, or a member of a sealed interface, is known by its
 * name. So a stored record's layout changes whenever its components do, and then needs a new format version.
 */
abstract class Codec {
    private static final ClassValue<Codec> BY_CLASS = new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
            return derive(type);
        }
    };

    abstract long size(Object value);

    abstract void write(Object value, ByteBuffer out);

    abstract @Nullable Object read(ByteBuffer in);

    static Codec of(Type type) {
        if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
            return new ListCodec(of(list.getActualTypeArguments()[0]));
        }
        return BY_CLASS.get((Class<?>) type);
    }

    private static Codec derive(Class<?> type) {
        if (type.isRecord()) {
            return new OrNull(new RecordCodec(type));
        }
        if (type.isEnum()) {
            Map<String, Object> constants = new HashMap<>();
            Arrays.stream(type.getEnumConstants())
                    .forEach(constant -> constants.put(((Enum<?>) constant).name(), constant));
            return Scalars.named(constants);
        }
        return type.isSealed() ? new SealedCodec(type) : Scalars.of(type);
    }

    /** Puts a byte in front of a value that tells it from null. */
    static final class OrNull extends Codec {
        private final Codec present;

        OrNull(Codec present) {
            this.present = present;
        }

        @Override
        long size(@Nullable Object value) {
            return value == null ? 1 : 1 + present.size(value);
        }

        @Override
        void write(@Nullable Object value, ByteBuffer out) {
            out.put((byte) (value == null ? 0 : 1));
            if (value != null) {
                present.write(value, out);
            }
        }

        @Override
        @Nullable
        Object read(ByteBuffer in) {
            return in.get() == 0 ? null : present.read(in);
        }
    }

    private static final class ListCodec extends Codec {
        private final Codec elements;

        ListCodec(Codec elements) {
            this.elements = elements;
        }

        @Override
        long size(Object value) {
            long size = Integer.BYTES;
            for (Object element : (List<?>) value) {
                size += elements.size(element);
            }
            return size;
        }

        @Override
        void write(Object value, ByteBuffer out) {
            out.putInt(((List<?>) value).size());
            for (Object element : (List<?>) value) {
                elements.write(element, out);
            }
        }

        @Override
        Object read(ByteBuffer in) {
            Object[] list = new Object[in.getInt()];
            Arrays.setAll(list, _ -> elements.read(in));
            return List.of(list);
        }
    }

    private static final class RecordCodec extends Codec {
        private final Constructor<?> constructor;
        private final Method[] accessors;
        private final Codec[] codecs;

        RecordCodec(Class<?> type) {
            List<RecordComponent> components = List.of(type.getRecordComponents());
            accessors = components.stream().map(RecordComponent::getAccessor).toArray(Method[]::new);
            codecs = components.stream()
                    .map(component -> component.isAnnotationPresent(Packed.class)
                            ? Scalars.PACKED_ROWS
                            : of(component.getGenericType()))
                    .toArray(Codec[]::new);
            try {
                constructor = type.getDeclaredConstructor(
                        components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
            } catch (NoSuchMethodException e) {
                throw new LinkageError("Every record has a canonical constructor", e);
            }
            constructor.setAccessible(true);
            Method.setAccessible(accessors, true);
        }

        @Override
        long size(Object value) {
            long size = 0;
            for (int index = 0; index < codecs.length; index++) {
                size += codecs[index].size(component(value, index));
            }
            return size;
        }

        @Override
        void write(Object value, ByteBuffer out) {
            for (int index = 0; index < codecs.length; index++) {
                codecs[index].write(component(value, index), out);
            }
        }

        @Override
        Object read(ByteBuffer in) {
            Object[] components = new Object[codecs.length];
            Arrays.setAll(components, index -> codecs[index].read(in));
            try {
                return constructor.newInstance(components);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("Cannot rebuild " + constructor.getName(), e);
            }
        }

        private Object component(Object record, int index) {
            try {
                return accessors[index].invoke(record);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("Cannot read " + accessors[index], e);
            }
        }
    }

    private static final class SealedCodec extends Codec {
        private final Map<String, Class<?>> members = new HashMap<>();
        private final Codec names = Scalars.of(String.class);

        SealedCodec(Class<?> type) {
            Arrays.stream(type.getPermittedSubclasses()).forEach(member -> members.put(member.getSimpleName(), member));
        }

        @Override
        long size(Object value) {
            return names.size(value.getClass().getSimpleName())
                    + of(value.getClass()).size(value);
        }

        @Override
        void write(Object value, ByteBuffer out) {
            names.write(value.getClass().getSimpleName(), out);
            of(value.getClass()).write(value, out);
        }

        @Override
        @Nullable
        Object read(ByteBuffer in) {
            return of(Objects.requireNonNull(members.get(names.read(in)))).read(in);
        }
    }
}
