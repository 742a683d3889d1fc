package dev.windlass.components.contraction.store;

import dev.windlass.api.Rows;

/**
 * The layout of the row of an edge between two trees: their handles, and the real link that it stands for. The link is
 * the address of its account in each tree, its time, its tie-breaker, and its kind as the row's bytes. Messages that
 * carry a link keep it in the same fields.
 *
 * <p>An edge's ends move, but always along links that come {@linkplain #compare before} its own. So each end is joined
 * to the link's account on that side by earlier links alone.
 */
public final class Edge {
    public static final int NEAR = 0;
    public static final int FAR = 1;
    public static final int NEAR_ACCOUNT = 2;
    public static final int FAR_ACCOUNT = 3;
    public static final int TIME = 4;
    public static final int TIE_BREAKER = 5;
    public static final int WIDTH = 6;

    /** A flag in {@link #NEAR_ACCOUNT} or {@link #FAR_ACCOUNT}, set for the account that was the link's {@code src}. */
    public static final long SRC_BIT = Long.MIN_VALUE;

    private Edge() {}

    /** Returns the address in {@link #NEAR_ACCOUNT} or {@link #FAR_ACCOUNT}. */
    public static long account(Rows edges, int row, int field) {
        return edges.get(row, field) & ~SRC_BIT;
    }

    /**
     * Orders the links of two edges by time, and then by tie-breaker. Addresses decide only if two tie-breakers collide. The
     * result is 0 for two copies of one link.
     */
    public static int compare(Rows edges, int row, Rows others, int other) {
        int order = Long.compare(edges.get(row, TIME), others.get(other, TIME));
        if (order == 0) {
            order = Long.compare(edges.get(row, TIE_BREAKER), others.get(other, TIE_BREAKER));
        }
        if (order == 0) {
            order = Long.compare(src(edges, row), src(others, other));
        }
        return order != 0 ? order : Long.compare(dst(edges, row), dst(others, other));
    }

    /** Returns the address of the link's {@code src}. */
    public static long src(Rows edges, int row) {
        return account(edges, row, isNearSrc(edges, row) ? NEAR_ACCOUNT : FAR_ACCOUNT);
    }

    /** Returns the address of the link's {@code dst}. */
    public static long dst(Rows edges, int row) {
        return account(edges, row, isNearSrc(edges, row) ? FAR_ACCOUNT : NEAR_ACCOUNT);
    }

    /**
     * Adds an edge with the ends {@code near} and {@code far} to {@code out}, and copies its link from a row of
     * {@code source}. If {@code turned}, the link's near and far accounts are swapped.
     */
    public static int add(Rows out, long near, long far, Rows source, int row, boolean turned) {
        long nearAccount = source.get(row, turned ? FAR_ACCOUNT : NEAR_ACCOUNT);
        long farAccount = source.get(row, turned ? NEAR_ACCOUNT : FAR_ACCOUNT);
        int added = out.add(near, far, nearAccount, farAccount, source.get(row, TIME), source.get(row, TIE_BREAKER));
        if (source.hasBytes()) {
            out.appendBytes(source.bytes(), source.bytesOffset(row), source.bytesLength(row));
        }
        return added;
    }

    /** Sets an edge's two ends. If {@code turned}, it then swaps its near and far sides, with their accounts. */
    public static void setEnds(Rows edges, int row, long near, long far, boolean turned) {
        // Swap by arithmetic: half of all edges are turned, so a branch would often be mispredicted.
        int swap = turned ? 1 : 0;
        long nearAccount = edges.get(row, NEAR_ACCOUNT);
        long farAccount = edges.get(row, FAR_ACCOUNT);
        edges.set(row, NEAR + swap, near);
        edges.set(row, FAR - swap, far);
        edges.set(row, NEAR_ACCOUNT + swap, nearAccount);
        edges.set(row, FAR_ACCOUNT - swap, farAccount);
    }

    /** Tells whether an account's field has the {@link #SRC_BIT}. */
    public static boolean isSrc(long account) {
        return (account & SRC_BIT) != 0;
    }

    private static boolean isNearSrc(Rows edges, int row) {
        return isSrc(edges.get(row, NEAR_ACCOUNT));
    }
}
