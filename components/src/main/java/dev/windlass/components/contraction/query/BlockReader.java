package dev.windlass.components.contraction.query;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.Rows;

/** Reads an archive's rows one at a time, and fetches neighbouring rows together. */
final class BlockReader {
    private static final int BLOCK_ROWS = 256;

    private final ArchiveView archive;
    private Rows block = new Rows(1);
    private int blockStart;

    BlockReader(ArchiveView archive) {
        this.archive = archive;
    }

    boolean has(int row) {
        return row >= 0 && row < archive.size();
    }

    long get(int row, int field) {
        if (row < blockStart || row >= blockStart + block.size()) {
            blockStart = row - row % BLOCK_ROWS;
            block = archive.read(blockStart, Math.min(blockStart + BLOCK_ROWS, archive.size()));
        }
        return block.get(row - blockStart, field);
    }
}
