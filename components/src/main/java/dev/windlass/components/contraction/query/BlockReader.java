package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.Rows;
import java.util.function.IntPredicate;

/** Reads an archive's rows one at a time, and fetches neighbouring rows together. */
final class BlockReader {
    private static final int BLOCK_ROWS = 256;

    private final ArchiveView archive;
    private Rows block = new Rows(1);
    private int blockStart;

    BlockReader(ArchiveView archive) {
        this.archive = archive;
    }

    int size() {
        return archive.size();
    }

    boolean has(int row) {
        return row >= 0 && row < archive.size();
    }

    long get(int row, int field) {
        int rowInBlock = fetch(row);
        return block.get(rowInBlock, field);
    }

    /** Adds a copy of a row to others, and returns its number there. */
    int copy(int row, Rows out) {
        int rowInBlock = fetch(row);
        return out.addCopy(block, rowInBlock);
    }

    /** Returns the first row from {@code from} that matches, or else {@code to}. All rows after a match must match too. */
    int firstMatch(int from, int to, IntPredicate matches) {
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
    int firstMatchNear(int from, IntPredicate matches) {
        long reach = 1;
        while (from + reach < size() && !matches.test((int) (from + reach))) {
            reach *= 2;
        }
        return firstMatch((int) (from + reach / 2), (int) Math.min(size(), from + reach), matches);
    }

    private int fetch(int row) {
        if (row < blockStart || row >= blockStart + block.size()) {
            blockStart = row - row % BLOCK_ROWS;
            block = archive.read(blockStart, Math.min(blockStart + BLOCK_ROWS, archive.size()));
        }
        return row - blockStart;
    }
}
