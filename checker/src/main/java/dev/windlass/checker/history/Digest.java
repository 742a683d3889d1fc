package dev.windlass.checker.history;

import it.unimi.dsi.fastutil.HashCommon;

/** Stands for an export: a count and a sum of row hashes, so that the order of rows is ignored and repeats are not. */
public record Digest(long rows, long sum) {
    public Digest plus(Digest other) {
        return new Digest(rows + other.rows, sum + other.sum);
    }

    public static long link(int src, int dst, long timeMs, String kind) {
        return hash(hash(hash(hash(Math.min(src, dst)) + Math.max(src, dst)) + timeMs) + kind.hashCode());
    }

    public static long merge(int oldLabel, int label, long size) {
        return hash(hash(hash(oldLabel) + label) + size);
    }

    /**
     * Hashes the label rows of some accounts, given the sum of their {@link #member} hashes. It is a product, so that the
     * verifier relabels a component of any size in one step.
     */
    public static long labelled(long members, int label) {
        return members * (hash(hash(label)) | 1);
    }

    public static long member(int account) {
        return hash(account);
    }

    private static long hash(long value) {
        return HashCommon.murmurHash3(value + 0x632BE59BD9B4E019L);
    }
}
