package dev.windlass.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Searches text eight bytes at a time. A test gives a mask whose lowest set bit lies in the first byte that passes. Its higher bits mean
 * nothing, so masks may only be joined by "or".
 */
public final class ByteWords {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long TOP_BITS = 0x8080808080808080L;

    private ByteWords() {}

    /** Returns the eight bytes from a position on, with line feeds past the array's end. */
    public static long at(byte[] text, int position) {
        if (position <= text.length - Long.BYTES) {
            return (long) WORDS.get(text, position);
        }
        long word = ONES * '\n';
        for (int last = text.length - 1; last >= position; last--) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(text[last]);
        }
        return word;
    }

    public static long equalTo(long word, char ascii) {
        return among(word, ascii, 1);
    }

    /** Tests for so many characters from the first on. The count is a power of two that divides the first. */
    public static long among(long word, char first, int count) {
        return below(word ^ (ONES * first), (char) count);
    }

    public static long below(long word, char ascii) {
        return (word - ONES * ascii) & ~word & TOP_BITS;
    }

    public static long notAscii(long word) {
        return word & TOP_BITS;
    }

    /** Returns the number of bytes before the first in a mask, which is 8 if it has none. */
    public static int before(long mask) {
        return Long.numberOfTrailingZeros(mask) >>> 3;
    }
}
