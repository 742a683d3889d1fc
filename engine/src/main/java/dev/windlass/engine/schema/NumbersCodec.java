package dev.windlass.engine.schema;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** A repeated field of numbers, which are packed behind one tag. */
final class NumbersCodec extends Delimited {
    private static final int[] NO_INTS = {};
    private static final long[] NO_LONGS = {};

    private final Scalar scalar;
    private final Class<?> container;

    /** The container is {@code int[]}, {@code long[]} or {@link List}. */
    NumbersCodec(Scalar scalar, Class<?> container) {
        this.scalar = scalar;
        this.container = container;
    }

    @Override
    long measureContent(Object value, Output out) {
        long size = 0;
        for (int index = 0, count = countOf(value); index < count; index++) {
            size += scalar.sizeOf(numberAt(value, index));
        }
        return size;
    }

    @Override
    void writeContent(Object value, Output out) throws IOException {
        for (int index = 0, count = countOf(value); index < count; index++) {
            scalar.writeNumber(numberAt(value, index), out.stream());
        }
    }

    /** Reads packed numbers. Each takes at least one byte, which bounds their count. */
    @Override
    Object readContent(Input in) throws IOException {
        int most = in.stream().getBytesUntilLimit();
        int count = 0;
        if (container == int[].class) {
            int[] ints = new int[most];
            while (!in.stream().isAtEnd()) {
                ints[count++] = (int) scalar.readNumber(in.stream());
            }
            return count == most ? ints : Arrays.copyOf(ints, count);
        }
        if (container == long[].class) {
            // Start with room for large numbers, which take eight bytes or more each, and grow if needed. Room for one
            // number in each byte could be ten times too much.
            long[] longs = new long[Math.ceilDiv(most, Long.BYTES)];
            while (!in.stream().isAtEnd()) {
                if (count == longs.length) {
                    longs = Arrays.copyOf(longs, count + in.stream().getBytesUntilLimit());
                }
                longs[count++] = scalar.readNumber(in.stream());
            }
            return count == longs.length ? longs : Arrays.copyOf(longs, count);
        }
        Object[] boxed = new Object[most];
        while (!in.stream().isAtEnd()) {
            boxed[count++] = scalar.read(in);
        }
        return List.of(Arrays.copyOf(boxed, count));
    }

    @Override
    public Object absent() {
        if (container == List.class) {
            return List.of();
        }
        return container == int[].class ? NO_INTS : NO_LONGS;
    }

    @Override
    public boolean isImplied(Object value) {
        return countOf(value) == 0;
    }

    private static int countOf(Object numbers) {
        if (numbers instanceof long[] longs) {
            return longs.length;
        }
        return numbers instanceof int[] ints ? ints.length : ((List<?>) numbers).size();
    }

    private static long numberAt(Object numbers, int index) {
        if (numbers instanceof long[] longs) {
            return longs[index];
        }
        return numbers instanceof int[] ints ? ints[index] : ((Number) ((List<?>) numbers).get(index)).longValue();
    }
}
