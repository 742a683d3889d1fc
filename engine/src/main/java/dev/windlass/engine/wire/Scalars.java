package dev.windlass.engine.wire;

import dev.windlass.api.Rows;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** The codecs of the types that have no components. */
final class Scalars {
    static final Codec PACKED_ROWS =
            new Scalar<>(Rows.class, Rows::packedBytes, (out, rows) -> rows.writePackedTo(out), Rows::readFrom);

    private static final Codec INT =
            new Scalar<>(Integer.class, _ -> Integer.BYTES, ByteBuffer::putInt, ByteBuffer::getInt);
    private static final Codec LONG =
            new Scalar<>(Long.class, _ -> Long.BYTES, ByteBuffer::putLong, ByteBuffer::getLong);
    private static final Map<Class<?>, Codec> CODECS = Map.of(
            boolean.class,
                    new Scalar<>(
                            Boolean.class, _ -> 1, (out, flag) -> out.put((byte) (flag ? 1 : 0)), in -> in.get() != 0),
            int.class, INT,
            long.class, LONG,
            Long.class, new Codec.OrNull(LONG),
            Integer.class, new Codec.OrNull(INT),
            byte[].class,
                    new Scalar<>(
                            byte[].class, bytes -> Integer.BYTES + bytes.length, Scalars::putBytes, Scalars::getBytes),
            int[].class,
                    new Scalar<>(
                            int[].class,
                            ints -> Integer.BYTES * (1L + ints.length),
                            Scalars::putInts,
                            Scalars::getInts),
            long[].class,
                    new Scalar<>(
                            long[].class,
                            longs -> Integer.BYTES + Long.BYTES * (long) longs.length,
                            Scalars::putLongs,
                            Scalars::getLongs),
            String.class, new Scalar<>(String.class, Scalars::sizeOfString, Scalars::putString, Scalars::getString),
            Rows.class, new Scalar<>(Rows.class, Rows::encodedBytes, (out, rows) -> rows.writeTo(out), Rows::readFrom));

    private Scalars() {}

    static Codec of(Class<?> type) {
        return Objects.requireNonNull(CODECS.get(type), () -> "No codec for " + type);
    }

    /** Returns the codec of an enum, given its constants by name. */
    static Codec named(Map<String, Object> constants) {
        return new Scalar<>(
                Object.class,
                constant -> sizeOfString(((Enum<?>) constant).name()),
                (out, constant) -> putString(out, ((Enum<?>) constant).name()),
                in -> Objects.requireNonNull(constants.get(getString(in))));
    }

    private static long sizeOfString(String text) {
        return (long) Integer.BYTES + text.getBytes(StandardCharsets.UTF_8).length;
    }

    private static void putString(ByteBuffer out, String text) {
        putBytes(out, text.getBytes(StandardCharsets.UTF_8));
    }

    private static String getString(ByteBuffer in) {
        return new String(getBytes(in), StandardCharsets.UTF_8);
    }

    private static void putBytes(ByteBuffer out, byte[] bytes) {
        out.putInt(bytes.length).put(bytes);
    }

    private static byte[] getBytes(ByteBuffer in) {
        byte[] bytes = new byte[in.getInt()];
        in.get(bytes);
        return bytes;
    }

    private static void putInts(ByteBuffer out, int[] ints) {
        out.putInt(ints.length);
        for (int value : ints) {
            out.putInt(value);
        }
    }

    private static int[] getInts(ByteBuffer in) {
        int[] ints = new int[in.getInt()];
        Arrays.setAll(ints, _ -> in.getInt());
        return ints;
    }

    private static void putLongs(ByteBuffer out, long[] longs) {
        out.putInt(longs.length);
        for (long value : longs) {
            out.putLong(value);
        }
    }

    private static long[] getLongs(ByteBuffer in) {
        long[] longs = new long[in.getInt()];
        Arrays.setAll(longs, _ -> in.getLong());
        return longs;
    }

    private static final class Scalar<T> extends Codec {
        private final Class<T> type;
        private final ToLongFunction<T> sizer;
        private final BiConsumer<ByteBuffer, T> writer;
        private final Function<ByteBuffer, T> reader;

        Scalar(
                Class<T> type,
                ToLongFunction<T> sizer,
                BiConsumer<ByteBuffer, T> writer,
                Function<ByteBuffer, T> reader) {
            this.type = type;
            this.sizer = sizer;
            this.writer = writer;
            this.reader = reader;
        }

        @Override
        long size(Object value) {
            return sizer.applyAsLong(type.cast(value));
        }

        @Override
        void write(Object value, ByteBuffer out) {
            writer.accept(out, type.cast(value));
        }

        @Override
        Object read(ByteBuffer in) {
            return reader.apply(in);
        }
    }
}
