package dev.windlass.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Stores any bytes so that each lowercase UUID among them takes 16 in place of 36. The layout is part of the stored formats: a varint,
 * so many bytes as they are, and unless those are the last, a UUID as four ints and the same again.
 */
final class ShortUuids {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int TEXT_BYTES = 36;
    private static final int SAMPLED_BYTES = 1 << 10;
    private static final long ONES = 0x0101010101010101L;
    private static final long LOW_HALVES = 0x0f * ONES;

    private ShortUuids() {}

    /** Goes by the first bytes. With one UUID the result is shorter than the text, whatever follows. */
    static boolean pays(byte[] text, int length) {
        int sampled = Math.min(length, SAMPLED_BYTES);
        return nextUuid(text, 0, sampled) < sampled;
    }

    static void write(byte[] text, int length, ByteBuffer out) {
        for (int position = 0; position <= length; ) {
            int start = nextUuid(text, position, length);
            Varints.write(start - position, out);
            out.put(text, position, start - position);
            if (start < length) {
                out.putInt(valueOf(eight(text, start)))
                        .putInt(valueOf(twoFours(text, start + 9)))
                        .putInt(valueOf(twoFours(text, start + 19)))
                        .putInt(valueOf(eight(text, start + 28)));
            }
            position = start + TEXT_BYTES;
        }
    }

    /** Fills an array of the text's length. */
    static void read(ByteBuffer in, byte[] text) {
        for (int position = 0; position <= text.length; ) {
            int start = position + (int) Varints.read(in);
            in.get(text, position, start - position);
            if (start < text.length) {
                LONGS.set(text, start, digitsOf(in.getInt()));
                setTwoFours(text, start + 9, digitsOf(in.getInt()));
                setTwoFours(text, start + 19, digitsOf(in.getInt()));
                LONGS.set(text, start + 28, digitsOf(in.getInt()));
            }
            position = start + TEXT_BYTES;
        }
    }

    /** Returns the end if there is none. */
    private static int nextUuid(byte[] text, int from, int end) {
        for (int start = from; start <= end - TEXT_BYTES; start++) {
            if (text[start + 8] == '-'
                    && text[start + 13] == '-'
                    && text[start + 18] == '-'
                    && text[start + 23] == '-'
                    && areDigits(eight(text, start))
                    && areDigits(twoFours(text, start + 9))
                    && areDigits(twoFours(text, start + 19))
                    && areDigits(eight(text, start + 28))) {
                return start;
            }
        }
        return end;
    }

    /** Only what comes back unchanged counts, so no other text can be harmed. */
    private static boolean areDigits(long characters) {
        return digitsOf(valueOf(characters)) == characters;
    }

    /** A letter has bit 6 set, and its low half is 9 less than its value. The last four digits go into the high halves. */
    private static int valueOf(long digits) {
        long values = ((digits & LOW_HALVES) + 9 * (digits >>> 6 & ONES)) & LOW_HALVES;
        return (int) (values | values >>> 28);
    }

    private static long digitsOf(int value) {
        long both = Integer.toUnsignedLong(value);
        long values = (both | both << 28) & LOW_HALVES;
        long letters = (values + 6 * ONES) >>> 4 & ONES;
        return values + '0' * ONES + ('a' - '9' - 1) * letters;
    }

    private static long eight(byte[] text, int start) {
        return (long) LONGS.get(text, start);
    }

    /** Returns the four bytes on either side of a hyphen. */
    private static long twoFours(byte[] text, int start) {
        return Integer.toUnsignedLong((int) INTS.get(text, start))
                | (long) (int) INTS.get(text, start + 5) << Integer.SIZE;
    }

    /** Also sets the hyphen before each. */
    private static void setTwoFours(byte[] text, int start, long digits) {
        text[start - 1] = '-';
        INTS.set(text, start, (int) digits);
        text[start + 4] = '-';
        INTS.set(text, start + 5, (int) (digits >>> Integer.SIZE));
    }
}
