package dev.windlass.api;

import java.nio.ByteBuffer;

/**
 * A frame of reference: describes some longs as a base, plus two small numbers at given bit positions. Two, because a field often holds
 * two things, as an address holds a partition and a slot. The layout is part of the stored formats.
 *
 * <p>The loops over values call little, because a restore runs them before they are optimised.
 */
record Frame(long base, int lowShift, int lowBits, int highShift, int highBits) {
    static final int MAX_HEADER_BYTES = Varints.MAX_BYTES + 4;

    private static final int SAMPLED_VALUES = 64;

    /** Hashes and random ids are copied as they are, since shifting them all would save a bit each at most. */
    private static final Frame WHOLE_LONGS = new Frame(0, 0, 0, 0, Long.SIZE);

    /** Returns a frame for the first {@code count} values, which is at least one. */
    static Frame of(long[] values, int count) {
        long varying = 0;
        for (int index = 1; index < count; index++) {
            varying |= values[0] ^ values[index];
        }
        if (varying == 0) {
            return new Frame(values[0], 0, 0, 0, 0);
        }
        int lowShift = Long.numberOfTrailingZeros(varying);
        int highShift = endOfWidestGap(varying);
        Frame byBits = new Frame(
                values[0] & ~varying,
                lowShift,
                bitLength((varying & ~(-1L << highShift)) >>> lowShift),
                highShift,
                bitLength(varying >>> highShift));
        // The range of all values can only be wider than that of the first few, and is costly to find.
        Frame frame = byRange(values, Math.min(count, SAMPLED_VALUES), lowShift, highShift);
        if (count <= SAMPLED_VALUES) {
            return frame;
        }
        frame = frame.bits() == byBits.bits() ? byBits : byRange(values, count, lowShift, highShift);
        return frame.bits() >= Long.SIZE - 1 ? WHOLE_LONGS : frame;
    }

    private static Frame byRange(long[] values, int count, int lowShift, int highShift) {
        long lowMask = ~(-1L << highShift);
        long lowMin = Long.MAX_VALUE;
        long lowMax = 0;
        long highMin = Long.MAX_VALUE;
        long highMax = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            long low = values[index] & lowMask;
            long high = values[index] >> highShift;
            lowMin = Math.min(lowMin, low);
            lowMax = Math.max(lowMax, low);
            highMin = Math.min(highMin, high);
            highMax = Math.max(highMax, high);
        }
        return new Frame(
                (highMin << highShift) + lowMin,
                lowShift,
                bitLength((lowMax - lowMin) >>> lowShift),
                highShift,
                bitLength(highMax - highMin));
    }

    static Frame readFrom(ByteBuffer in) {
        long base = Varints.read(in);
        int lowBits = in.get();
        int highBits = in.get();
        int lowShift = lowBits == 0 ? 0 : in.get();
        int highShift = highBits == 0 ? 0 : in.get();
        return new Frame(base, lowShift, lowBits, highShift, highBits);
    }

    /** Returns how many bits each value takes. */
    int bits() {
        return lowBits + highBits;
    }

    private boolean holdsWholeLongs() {
        return highBits == Long.SIZE && base == 0;
    }

    long valueBytes(int count) {
        return Math.ceilDiv((long) count * bits(), Long.SIZE) * Long.BYTES;
    }

    /** Writes the frame, and then longs that hold the values' bits, lowest first. It may change the values. */
    void writeTo(ByteBuffer out, long[] values, int count) {
        Varints.write(base, out);
        out.put((byte) lowBits).put((byte) highBits);
        if (lowBits > 0) {
            out.put((byte) lowShift);
        }
        if (highBits > 0) {
            out.put((byte) highShift);
        }
        if (holdsWholeLongs()) {
            out.asLongBuffer().put(values, 0, count);
            out.position(out.position() + count * Long.BYTES);
        } else if (bits() > 0) {
            long[] words = pack(values, count);
            out.asLongBuffer().put(words, 0, words.length - 1);
            out.position(out.position() + (words.length - 1) * Long.BYTES);
        }
    }

    /** Returns one of the values that start at an offset. */
    long get(ByteBuffer in, int offset, int index) {
        if (bits() == 0) {
            return base;
        }
        long position = (long) index * bits();
        int word = offset + (int) (position >>> 6) * Long.BYTES;
        int shift = (int) position & (Long.SIZE - 1);
        long packed = in.getLong(word) >>> shift;
        long whole = shift + bits() > Long.SIZE ? packed | in.getLong(word + Long.BYTES) << -shift : packed;
        return unpack(whole, mask(lowBits), mask(highBits));
    }

    /** Puts all the values that start at an offset into every {@code stride}th element of an array. */
    void getAll(ByteBuffer in, int offset, int count, long[] out, int start, int stride) {
        int bits = bits();
        long[] words = new long[(int) (valueBytes(count) / Long.BYTES) + 2];
        in.slice(offset, (int) valueBytes(count))
                .order(in.order())
                .asLongBuffer()
                .get(words, 0, words.length - 2);
        if (holdsWholeLongs()) {
            for (int index = 0; index < count; index++) {
                out[start + index * stride] = words[index];
            }
            return;
        }
        long lowMask = mask(lowBits);
        long highMask = mask(highBits);
        long position = 0;
        for (int index = 0; index < count; index++, position += bits) {
            int word = (int) (position >>> 6);
            int shift = (int) position & (Long.SIZE - 1);
            out[start + index * stride] =
                    unpack(words[word] >>> shift | (words[word + 1] << 1) << ~shift, lowMask, highMask);
        }
    }

    /** Returns the words, and one more. */
    private long[] pack(long[] values, int count) {
        long[] words = new long[(int) (valueBytes(count) / Long.BYTES) + 1];
        squeeze(values, count);
        int bits = bits();
        int word = 0;
        int shift = 0;
        long filling = 0;
        for (int index = 0; index < count; index++) {
            long value = values[index];
            filling |= value << shift;
            shift += bits;
            if (shift >= Long.SIZE) {
                words[word++] = filling;
                shift -= Long.SIZE;
                filling = (value >>> 1) >>> (bits - shift - 1);
            }
        }
        words[word] = filling;
        return words;
    }

    /** Replaces each value with its two numbers, side by side. As a loop of its own, this is vectorised. */
    private void squeeze(long[] values, int count) {
        long lowMask = mask(lowBits);
        long highMask = mask(highBits);
        for (int index = 0; index < count; index++) {
            long difference = values[index] - base;
            values[index] = ((difference >>> lowShift) & lowMask) | ((difference >>> highShift) & highMask) << lowBits;
        }
    }

    /** Ignores the bits above its own. */
    private long unpack(long packed, long lowMask, long highMask) {
        return base + ((packed & lowMask) << lowShift) + (((packed >>> lowBits) & highMask) << highShift);
    }

    /** Returns the lowest bit that is set above the longest run of clear ones between set ones, or else the lowest of all. */
    private static int endOfWidestGap(long bits) {
        int end = Long.numberOfTrailingZeros(bits);
        int widest = 0;
        // Adding its lowest bit clears a run of set bits, and sets the one above it.
        for (long rest = bits; (rest & (rest + Long.lowestOneBit(rest))) != 0; ) {
            long above = rest + Long.lowestOneBit(rest);
            rest &= above;
            int gap = Long.numberOfTrailingZeros(rest) - Long.numberOfTrailingZeros(above);
            if (gap > widest) {
                widest = gap;
                end = Long.numberOfTrailingZeros(rest);
            }
        }
        return end;
    }

    private static long mask(int bits) {
        return bits == 0 ? 0 : -1L >>> -bits;
    }

    private static int bitLength(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
