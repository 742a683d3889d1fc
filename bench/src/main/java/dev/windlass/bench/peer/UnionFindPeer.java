package dev.windlass.bench.peer;

import dev.windlass.bench.check.Digest;
import java.time.Duration;
import java.util.Arrays;

/**
 * A tuned single thread: a union-find inside one open-addressing table of 64-bit ids.
 *
 * <p>It has every advantage. Its links are in memory, its table is sized in advance and lies on the huge pages that the
 * launcher asks for, and it keeps no sizes and no history. The root with the smaller id survives, so a root is a label.
 */
public final class UnionFindPeer implements Peer {
    /** Fills two thirds of the largest table that fits an array. */
    public static final long MAX_ACCOUNTS = 350_000_000;

    private static final int ENDS_PER_BLOCK = 256;
    private static final long FREE = -1;

    /** An id and its parent's position side by side, so that one cache line serves both. */
    private final long[] table;

    private final int shift;
    private final int[] positions = new int[ENDS_PER_BLOCK];
    private final long[] parents = new long[ENDS_PER_BLOCK];

    public UnionFindPeer(long accountLimit) {
        long slots = Long.highestOneBit(accountLimit * 3 / 2) << 1;
        table = new long[Math.toIntExact(2 * slots)];
        shift = Long.numberOfLeadingZeros(slots) + 1;
        Arrays.fill(table, FREE);
    }

    @Override
    public String name() {
        return "union-find";
    }

    @Override
    public Duration add(long[] ends) {
        long startNanos = System.nanoTime();
        for (int from = 0; from < ends.length; from += ENDS_PER_BLOCK) {
            addBlock(ends, from, Math.min(ENDS_PER_BLOCK, ends.length - from));
        }
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    @Override
    public Digest digest() {
        Digest digest = Digest.EMPTY;
        for (int position = 0; position < table.length; position += 2) {
            if (table[position + 1] != FREE) {
                digest = digest.plus(table[position], table[root(position)]);
            }
        }
        return digest;
    }

    @Override
    public void close() {}

    /** Java cannot prefetch, but the cache misses of a loop of plain loads overlap, which comes to the same. */
    private void addBlock(long[] ends, int from, int count) {
        for (int i = 0; i < count; i++) {
            positions[i] = 2 * (int) ((ends[from + i] * 0x9e3779b97f4a7c15L) >>> shift);
            parents[i] = table[positions[i] + 1];
        }
        for (int i = 0; i < count; i++) {
            positions[i] = (int) table[admit(ends[from + i], positions[i]) + 1];
        }
        for (int i = 0; i < count; i++) {
            parents[i] = table[positions[i] + 1];
        }
        for (int i = 0; i < count; i += 2) {
            int src = root((int) parents[i]);
            int dst = root((int) parents[i + 1]);
            int survivor = table[src] < table[dst] ? src : dst;
            table[(src ^ dst ^ survivor) + 1] = survivor;
        }
    }

    private int admit(long id, int home) {
        for (int position = home; ; position = (position + 2) & (table.length - 1)) {
            if (table[position + 1] == FREE) {
                table[position] = id;
                table[position + 1] = position;
            }
            if (table[position] == id) {
                return position;
            }
        }
    }

    private int root(int position) {
        int current = position;
        while (table[current + 1] != current) {
            int grandparent = (int) table[(int) table[current + 1] + 1];
            table[current + 1] = grandparent;
            current = grandparent;
        }
        return current;
    }
}
