package dev.windlass.api;

import java.nio.ByteBuffer;

/** Unsigned longs in seven bits a byte, lowest first, for the headers of packed rows. */
final class Varints {
    static final int MAX_BYTES = 10;

    private static final int BITS = 7;
    private static final int MORE = 1 << BITS;

    private Varints() {}

    static void write(long value, ByteBuffer out) {
        long rest = value;
        for (; rest >>> BITS != 0; rest >>>= BITS) {
            out.put((byte) (rest | MORE));
        }
        out.put((byte) rest);
    }

    static long read(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; ; shift += BITS) {
            byte next = in.get();
            value |= (long) (next & (MORE - 1)) << shift;
            if ((next & MORE) == 0) {
                return value;
            }
        }
    }
}
