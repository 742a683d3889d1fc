package dev.windlass.engine.sets;

import dev.windlass.api.Keys;
import java.util.Arrays;

/** Copies the bytes of values. Most sets have only a few distinct ones, whose copies it remembers and shares. */
public final class Texts {
    private static final int PLACES = 256;

    private final byte[][] recent = new byte[PLACES][];

    public byte[] of(byte[] source, int offset, int length) {
        if (length == 0) {
            return Entries.NO_BYTES;
        }
        int place = (int) Keys.hash(source, offset, length) & (PLACES - 1);
        byte[] known = recent[place];
        if (known == null || !Arrays.equals(known, 0, known.length, source, offset, offset + length)) {
            recent[place] = Arrays.copyOfRange(source, offset, offset + length);
        }
        return recent[place];
    }
}
