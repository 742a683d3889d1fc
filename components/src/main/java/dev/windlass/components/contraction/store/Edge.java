package dev.windlass.components.contraction.store;

import dev.windlass.api.Rows;

/**
 * The row of an edge between two trees: their handles, and the real link that it stands for. The
 * link is the address of its account in each tree, its time, and its kind as the row's bytes. Messages and records that
 * carry a link keep it in the same fields.
 */
public final class Edge {
    public static final int NEAR = 0;
    public static final int FAR = 1;
    public static final int NEAR_ACCOUNT = 2;
    public static final int FAR_ACCOUNT = 3;
    public static final int TIME = 4;
    public static final int WIDTH = 5;

    /** Marks the account that was the link's {@code src}. */
    public static final long SRC_BIT = Long.MIN_VALUE;

    private Edge() {}

    /** Returns the address in {@link #NEAR_ACCOUNT} or {@link #FAR_ACCOUNT}. */
    public static long account(Rows edges, int row, int field) {
        return edges.get(row, field) & ~SRC_BIT;
    }

    /** Swaps the accounts of an edge's link. */
    public static void turnLink(Rows edges, int row) {
        long nearAccount = edges.get(row, NEAR_ACCOUNT);
        edges.set(row, NEAR_ACCOUNT, edges.get(row, FAR_ACCOUNT));
        edges.set(row, FAR_ACCOUNT, nearAccount);
    }

    /** Adds a row with the link of another, seen from the same side or, if {@code turned}, from the other. */
    public static int add(Rows out, long near, long far, Rows source, int row, boolean turned) {
        long nearAccount = source.get(row, turned ? FAR_ACCOUNT : NEAR_ACCOUNT);
        long farAccount = source.get(row, turned ? NEAR_ACCOUNT : FAR_ACCOUNT);
        int added = out.add(near, far, nearAccount, farAccount);
        out.set(added, TIME, source.get(row, TIME));
        if (source.hasBytes()) {
            out.appendBytes(source.bytes(), source.bytesOffset(row), source.bytesLength(row));
        }
        return added;
    }
}
