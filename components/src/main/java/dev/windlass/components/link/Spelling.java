package dev.windlass.components.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Keys;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;

/**
 * Checks and encodes ids and kinds that arrive as text. Any that is not valid causes an
 * {@link IllegalArgumentException}.
 */
final class Spelling {
    private static final byte[] MAX_DIGITS = "9223372036854775807".getBytes(UTF_8);
    private static final byte[] MIN_DIGITS = "9223372036854775808".getBytes(UTF_8);

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long TOP_BITS = 0x8080808080808080L;

    private Spelling() {}

    /** Checks an id, and returns how many of its bytes are stored: none if it spells an integer, otherwise all. */
    static int storedLength(String what, byte[] bytes, int offset, int length) {
        if (isInteger(bytes, offset, length)) {
            return 0;
        }
        if (length == 0) {
            throw new IllegalArgumentException(what + " is empty");
        }
        checkText(what, bytes, offset, length, AccountId.MAX_BYTES);
        return length;
    }

    /** Returns an id's 64-bit key, given its {@link #storedLength}: the hash of a text, or the value of an integer. */
    static long key(byte[] bytes, int offset, int length, int storedLength) {
        if (storedLength > 0) {
            return Keys.hash(bytes, offset, length);
        }
        boolean negative = bytes[offset] == '-';
        long value = 0;
        for (int position = negative ? offset + 1 : offset; position < offset + length; position++) {
            value = value * 10 + (bytes[position] - '0');
        }
        return negative ? -value : value;
    }

    static void checkText(String what, byte[] bytes, int offset, int length, int maxBytes) {
        if (length > maxBytes) {
            throw new IllegalArgumentException(what + " has " + length + " bytes, and the limit is " + maxBytes);
        }
        if (isAscii(bytes, offset, length)) {
            return;
        }
        try {
            UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(what + " is not valid UTF-8", e);
        }
    }

    /**
     * Encodes text as UTF-8. Unlike {@link String#getBytes}, it refuses half a surrogate pair, since replacing that
     * would turn two ids into one.
     */
    static byte[] encode(String what, String text) {
        if (!hasSurrogate(text)) {
            return text.getBytes(UTF_8);
        }
        try {
            ByteBuffer encoded = UTF_8.newEncoder().encode(CharBuffer.wrap(text));
            byte[] bytes = new byte[encoded.remaining()];
            encoded.get(bytes);
            return bytes;
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(what + " is not valid Unicode", e);
        }
    }

    private static boolean isAscii(byte[] bytes, int offset, int length) {
        long allBits = 0;
        int position = offset;
        for (; position + Long.BYTES <= offset + length; position += Long.BYTES) {
            allBits |= (long) WORDS.get(bytes, position);
        }
        for (; position < offset + length; position++) {
            allBits |= bytes[position];
        }
        return (allBits & TOP_BITS) == 0;
    }

    private static boolean hasSurrogate(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    /** Tells whether the bytes are what {@link Long#toString(long)} gives for some value. */
    private static boolean isInteger(byte[] bytes, int offset, int length) {
        int end = offset + length;
        boolean negative = length > 0 && bytes[offset] == '-';
        int start = negative ? offset + 1 : offset;
        int digits = end - start;
        if (digits == 0 || digits > MAX_DIGITS.length || (bytes[start] == '0' && length > 1)) {
            return false;
        }
        for (int position = start; position < end; position++) {
            if (bytes[position] < '0' || bytes[position] > '9') {
                return false;
            }
        }
        return digits < MAX_DIGITS.length
                || Arrays.compare(bytes, start, end, negative ? MIN_DIGITS : MAX_DIGITS, 0, digits) <= 0;
    }
}
