package dev.windlass.traffic;

/** A link is one long: the indexes of its two accounts, as unsigned ints. */
public final class Link {
    static final long INDEX_LIMIT = 1L << Integer.SIZE;

    private Link() {}

    static long of(long src, long dst) {
        return src << Integer.SIZE | dst;
    }

    public static long src(long link) {
        return link >>> Integer.SIZE;
    }

    public static long dst(long link) {
        return link & (INDEX_LIMIT - 1);
    }
}
