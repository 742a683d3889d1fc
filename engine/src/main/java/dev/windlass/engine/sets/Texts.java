package dev.windlass.engine.sets;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import java.util.Arrays;

/**
 * Gives a number to each distinct <em>text</em>, the byte string that is part of a set's value, so that entries are
 * columns of numbers alone. Most sets have only a few.
 */
final class Texts {
    /** The number of the text without bytes. */
    static final int NONE = 0;

    /** So many bytes of texts may be kept although no entry uses them. */
    private static final int IDLE_BYTES = 256 << 10;

    /**
     * So many more unused bytes may be kept for each entry, since dropping unused texts takes a look at every entry.
     */
    private static final int IDLE_BYTES_PER_ENTRY = 16;

    /** The heap for each text besides its bytes: a hash, an end offset and its buckets. */
    private static final int BYTES_PER_TEXT = 24;

    private static final int RECENT = 32;

    /**
     * The last text that was seen for each value of a cheap hash. Comparing with that is quicker than a proper hash.
     */
    private final int[] recent = new int[RECENT];

    private KeyedRows known = withNone();
    private long renumberAt = IDLE_BYTES;

    int numberOf(byte[] source, int offset, int length) {
        if (length == 0) {
            return NONE;
        }
        int place = (31 * source[offset] + 7 * source[offset + length - 1] + length) & (RECENT - 1);
        if (!isText(recent[place], source, offset, length)) {
            recent[place] = known.insert(Keys.hash(source, offset, length), source, offset, length);
        }
        return recent[place];
    }

    int size() {
        return known.size();
    }

    long heapBytes() {
        return (long) BYTES_PER_TEXT * size() + rows().bytesOffset(size());
    }

    /** Returns rows whose bytes are the texts. */
    Rows rows() {
        return known.rows();
    }

    int compare(int text, int other) {
        return text == other ? 0 : compare(text, rows().bytes(), rows().bytesOffset(other), rows().bytesLength(other));
    }

    int compare(int text, byte[] other, int offset, int length) {
        int start = rows().bytesOffset(text);
        return Arrays.compareUnsigned(
                rows().bytes(), start, start + rows().bytesLength(text), other, offset, offset + length);
    }

    /**
     * Tells whether the texts take so much heap that it is time to {@link #keepOnly} those in use. That happens if most
     * values have a different text.
     */
    boolean isCrowded() {
        return heapBytes() > renumberAt;
    }

    /** Forgets the texts that none of some entries has, and gives those their new numbers. */
    void keepOnly(Iterable<Entries> users) {
        Rows old = rows();
        Arrays.fill(recent, NONE);
        known = withNone();
        long count = 0;
        for (Entries entries : users) {
            count += entries.size;
            for (int i = 0; i < entries.size; i++) {
                int text = entries.textNumbers[i];
                entries.textNumbers[i] = numberOf(old.bytes(), old.bytesOffset(text), old.bytesLength(text));
            }
        }
        renumberAt = IDLE_BYTES + 2 * heapBytes() + IDLE_BYTES_PER_ENTRY * count;
    }

    private boolean isText(int text, byte[] source, int offset, int length) {
        int start = rows().bytesOffset(text);
        return Arrays.equals(rows().bytes(), start, start + rows().bytesLength(text), source, offset, offset + length);
    }

    private static KeyedRows withNone() {
        KeyedRows texts = new KeyedRows(1);
        var _ = texts.insert(0);
        return texts;
    }
}
