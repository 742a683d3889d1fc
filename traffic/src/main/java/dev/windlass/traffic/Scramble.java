package dev.windlass.traffic;

/** A one-to-one scramble of longs (MurmurHash3's finalizer), which is also the only source of randomness here. */
public final class Scramble {
    private static final long FIRST = 0xff51afd7ed558ccdL;
    private static final long SECOND = 0xc4ceb9fe1a85ec53L;
    private static final long FIRST_INVERSE = 0x4f74430c22a54005L;
    private static final long SECOND_INVERSE = 0x9cb4b2f8129337dbL;
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    private Scramble() {}

    public static long apply(long value) {
        return fold(fold(fold(value) * FIRST) * SECOND);
    }

    public static long invert(long scrambled) {
        return fold(fold(fold(scrambled) * SECOND_INVERSE) * FIRST_INVERSE);
    }

    /** Returns 64 random bits: the draw at {@code position} in the sequence that {@code seed} names. */
    public static long draw(long seed, long position) {
        return apply(seed + (position + 1) * GOLDEN_RATIO);
    }

    /** Turns 64 random bits into a number from 0 up to, but not including, {@code bound}. */
    public static long below(long bits, long bound) {
        return Math.unsignedMultiplyHigh(bits, bound);
    }

    /** Is its own inverse, because it shifts by more than half a long. */
    private static long fold(long value) {
        return value ^ (value >>> 33);
    }
}
