package dev.windlass.checker.history;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Optional;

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

    public static long full(int account, long window) {
        return hash(hash(account) + window);
    }

    /** Hashes a split as a merge of no size, which there cannot be. */
    public static long split(int account, int label) {
        return merge(account, label, 0);
    }

    /** Returns the digest of a window's merges and splits, if that is what a read has found. */
    public static Optional<Digest> ofChanges(Event.Read read) {
        return switch (read.result()) {
            case Result.Export(Digest merges) when read.kind() == ReadKind.MERGES -> Optional.of(merges);
            case Result.Relabelled(Result.Labelled merges, int[] accounts, int[] labels) -> {
                long sum = 0;
                for (int row = 0; row < merges.accounts().length; row++) {
                    sum += merge(merges.accounts()[row], merges.labels()[row], merges.sizes()[row]);
                }
                for (int row = 0; row < accounts.length; row++) {
                    sum += split(accounts[row], labels[row]);
                }
                yield Optional.of(new Digest((long) merges.accounts().length + accounts.length, sum));
            }
            default -> Optional.empty();
        };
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
