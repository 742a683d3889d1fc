package dev.windlass.engine.sets;

import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.engine.page.Bisection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs and unpacks blocks of sorted entries. The layout is part of the stored formats. One thread at a time uses a codec.
 *
 * <pre>
 * header   the block's length (4 bytes), its number of entries (2), its first key and value, and its last key (8 each)
 * keys     sparse: each one's step from the one before
 * values   their high halves, and then their low halves, since an address has few bits in each
 * firsts   the first times
 * ends     sparse: each {@linkplain Entries end} less twice its first time
 * texts    how many distinct ones (2), in the order of use and each after its length (1), and then each entry's number among them
 * </pre>
 *
 * <p>Columns are {@link Bits}. A sparse one is a column that tells which values are not zero, and then a column of those.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class BlockCodec {
    /**
     * The most entries in a block. Smaller blocks would mean more index rows, at 28 bytes of heap each, and larger ones more work
     * for a read, which unpacks a block of each run.
     */
    static final int MAX_ENTRIES = 1_024;

    static final int COUNT = Integer.BYTES;
    static final int FIRST_KEY = COUNT + Short.BYTES;
    private static final int FIRST_VALUE = FIRST_KEY + Long.BYTES;
    private static final int LAST_KEY = FIRST_VALUE + Long.BYTES;
    static final int HEADER_BYTES = LAST_KEY + Long.BYTES;

    private static final int COLUMNS = 8;

    /** The columns between the keys and the ends. */
    private static final int DENSE_COLUMNS = 3;

    /** The most bytes of one entry: four longs, two flags and the number of a text. */
    private static final int MAX_ENTRY_BYTES = 4 * Long.BYTES + Short.BYTES;

    /**
     * The fewest entries with close keys that are worth a block of their own. Its header and index row cost as much as wide key
     * steps for about a third as many.
     */
    private static final int LEAST_DENSE_ENTRIES = 128;

    private static final long LOW_HALF = 0xffff_ffffL;

    private long[] column = {};
    private long[] textNumbers = {};

    /** For each of the entries' texts, one more than its number in the block at hand, or 0. */
    private int[] numbersInBlock = {};

    private ByteBuffer out = littleEndian(new byte[0]);

    /** What can be told of a block without unpacking it. */
    record Header(int bytes, long firstKey, long firstValue, long lastKey) {
        static Header at(byte[] blocks, int offset) {
            ByteBuffer in = littleEndian(blocks);
            return new Header(
                    in.getInt(offset),
                    in.getLong(offset + FIRST_KEY),
                    in.getLong(offset + FIRST_VALUE),
                    in.getLong(offset + LAST_KEY));
        }
    }

    /** Returns the blocks of the first of some sorted entries, one after the other. */
    byte[] pack(Entries entries, int count, int blockEntries) {
        out.position(0);
        reserve(Math.min(count, blockEntries));
        for (int from = 0, to; from < count; from = to) {
            to = endOfBlock(entries.keys, from, Math.min(count, from + blockEntries));
            int[] texts = numberTexts(entries, from, to);
            int bound = HEADER_BYTES
                    + COLUMNS * (Bits.HEADER_BYTES + 1)
                    + (to - from) * MAX_ENTRY_BYTES
                    + Short.BYTES
                    + texts.length * (1 + Sets.MAX_VALUE_BYTES)
                    + Bits.SLACK_BYTES;
            if (out.remaining() < bound) {
                // Estimate the whole size from the blocks written so far.
                int expected = from == 0 ? 0 : Math.toIntExact((long) out.position() * count / from);
                out = littleEndian(Arrays.copyOf(
                                out.array(), Math.max(expected, out.position() + out.position() / 4) + bound))
                        .position(out.position());
            }
            writeBlock(entries, from, to, texts);
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    /**
     * Replaces the contents of {@code into} with a block's entries. The block's array must have {@link Bits#SLACK_BYTES} to spare at
     * its end.
     */
    void unpack(byte[] block, Entries into) {
        ByteBuffer in = littleEndian(block).position(HEADER_BYTES);
        int count = in.getShort(COUNT);
        into.size = 0;
        into.reserve(count);
        reserve(count);
        into.size = count;
        Bits.readSparse(in, into.keys, count);
        into.keys[0] = in.getLong(FIRST_KEY);
        for (int i = 1; i < count; i++) {
            into.keys[i] += into.keys[i - 1];
        }
        Bits.read(in, column, count);
        Bits.read(in, into.values, count);
        for (int i = 0; i < count; i++) {
            into.values[i] |= column[i] << Integer.SIZE;
        }
        Bits.read(in, into.firsts, count);
        Bits.readSparse(in, into.ends, count);
        for (int i = 0; i < count; i++) {
            into.ends[i] += into.firsts[i] << 1;
        }
        readTexts(in, into);
    }

    /**
     * Returns where a block should end. Each difference between its keys takes as many bits as the largest, so it ends before a huge
     * jump that follows many close keys.
     */
    private static int endOfBlock(long[] keys, int from, int most) {
        if ((keys[most - 1] - keys[from]) >>> Integer.SIZE == 0) {
            return most;
        }
        int leap = from + Bisection.first(most - from, i -> (keys[from + i] - keys[from]) >>> Integer.SIZE != 0);
        return leap - from >= LEAST_DENSE_ENTRIES ? leap : most;
    }

    private void reserve(int count) {
        if (column.length < count) {
            column = new long[count];
            textNumbers = new long[count];
        }
    }

    private void writeBlock(Entries entries, int from, int to, int[] texts) {
        int count = to - from;
        int start = out.position();
        out.putInt(0).putShort((short) count);
        out.putLong(entries.keys[from]).putLong(entries.values[from]).putLong(entries.keys[to - 1]);
        column[0] = 0;
        for (int i = 1; i < count; i++) {
            column[i] = entries.keys[from + i] - entries.keys[from + i - 1];
        }
        Bits.writeSparse(column, count, out);
        for (int i = 0; i < count; i++) {
            column[i] = entries.values[from + i] >>> Integer.SIZE;
        }
        Bits.write(column, 0, count, out);
        for (int i = 0; i < count; i++) {
            column[i] = entries.values[from + i] & LOW_HALF;
        }
        Bits.write(column, 0, count, out);
        Bits.write(entries.firsts, from, to, out);
        for (int i = 0; i < count; i++) {
            column[i] = entries.ends[from + i] - (entries.firsts[from + i] << 1);
        }
        Bits.writeSparse(column, count, out);
        out.putShort((short) texts.length);
        Rows all = entries.texts.rows();
        for (int text : texts) {
            out.put((byte) all.bytesLength(text)).put(all.bytes(), all.bytesOffset(text), all.bytesLength(text));
        }
        if (texts.length > 1) {
            Bits.write(textNumbers, 0, count, out);
        }
        out.putInt(start, out.position() - start);
    }

    /** Returns the distinct texts of a range, and notes each entry's number among them. */
    private int[] numberTexts(Entries entries, int from, int to) {
        if (entries.texts.size() == 1) {
            return new int[] {Texts.NONE};
        }
        if (numbersInBlock.length < entries.texts.size()) {
            numbersInBlock = new int[2 * entries.texts.size()];
        }
        int count = 0;
        for (int i = from; i < to; i++) {
            int text = entries.textNumbers[i];
            if (numbersInBlock[text] == 0) {
                column[count++] = text;
                numbersInBlock[text] = count;
            }
            textNumbers[i - from] = numbersInBlock[text] - 1L;
        }
        int[] distinct =
                Arrays.stream(column, 0, count).mapToInt(text -> (int) text).toArray();
        Arrays.stream(distinct).forEach(text -> numbersInBlock[text] = 0);
        return distinct;
    }

    /** Returns the text of a block's first entry, and unpacks nothing else. */
    static byte[] firstText(byte[] block) {
        ByteBuffer in = littleEndian(block).position(HEADER_BYTES);
        int count = in.getShort(COUNT);
        var _ = Bits.Column.next(in, count).nextFlagged(in, count);
        for (int column = 0; column < DENSE_COLUMNS; column++) {
            var _ = Bits.Column.next(in, count);
        }
        var _ = Bits.Column.next(in, count).nextFlagged(in, count);
        byte[] text = new byte
                [Byte.toUnsignedInt(in.position(in.position() + Short.BYTES).get())];
        in.get(text);
        return text;
    }

    /** Reads a block's distinct texts, and returns their numbers among others. */
    static int[] readDistinct(ByteBuffer in, Texts texts) {
        int[] distinct = new int[in.getShort()];
        for (int number = 0; number < distinct.length; number++) {
            int length = Byte.toUnsignedInt(in.get());
            distinct[number] = texts.numberOf(in.array(), in.position(), length);
            in.position(in.position() + length);
        }
        return distinct;
    }

    private void readTexts(ByteBuffer in, Entries into) {
        int[] distinct = readDistinct(in, into.texts);
        if (distinct.length == 1) {
            Arrays.fill(into.textNumbers, 0, into.size, distinct[0]);
        } else {
            Bits.read(in, textNumbers, into.size);
            for (int i = 0; i < into.size; i++) {
                into.textNumbers[i] = distinct[(int) textNumbers[i]];
            }
        }
    }

    static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
