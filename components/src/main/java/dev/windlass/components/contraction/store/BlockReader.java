package dev.windlass.components.contraction.store;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.Rows;
import java.util.function.IntPredicate;

/** Reads an archive's rows one at a time, and fetches neighbouring rows together. */
public final class BlockReader {
    private static final int BLOCK_ROWS = 256;

    /** Searches come back to the same blocks. A prime, so that those a power of two apart do not displace each other. */
    private static final int KEPT_BLOCKS = 61;

    private final ArchiveView archive;
    private final Rows[] blocks = new Rows[KEPT_BLOCKS];
    private final int[] starts = new int[KEPT_BLOCKS];

    public BlockReader(ArchiveView archive) {
        this.archive = archive;
    }

    public int size() {
        return archive.size();
    }

    public boolean has(int row) {
        return row >= 0 && row < archive.size();
    }

    public long get(int row, int field) {
        return blockOf(row).get(row % BLOCK_ROWS, field);
    }

    /** Adds a copy of a row to others, and returns its number there. */
    public int copy(int row, Rows out) {
        return out.addCopy(blockOf(row), row % BLOCK_ROWS);
    }

    /** Returns the first row from {@code from} that matches, or else {@code to}. All rows after a match must match too. */
    public int firstMatch(int from, int to, IntPredicate matches) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (matches.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Like {@link #firstMatch} up to the end, but fetches fewer blocks if the match is near. */
    public int firstMatchNear(int from, IntPredicate matches) {
        long reach = 1;
        while (from + reach < size() && !matches.test((int) (from + reach))) {
            reach *= 2;
        }
        return firstMatch((int) (from + reach / 2), (int) Math.min(size(), from + reach), matches);
    }

    /** Appends a row's bytes to the last of other rows. */
    void appendBytes(int row, Rows out) {
        out.appendBytesOf(blockOf(row), row % BLOCK_ROWS);
    }

    private Rows blockOf(int row) {
        int start = row - row % BLOCK_ROWS;
        int place = row / BLOCK_ROWS % KEPT_BLOCKS;
        if (blocks[place] == null || starts[place] != start) {
            starts[place] = start;
            blocks[place] = archive.read(start, Math.min(start + BLOCK_ROWS, archive.size()));
        }
        return blocks[place];
    }
}
