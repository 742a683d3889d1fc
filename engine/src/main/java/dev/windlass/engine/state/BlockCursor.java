package dev.windlass.engine.state;

import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads single rows of a {@link PagedArchive}, and keeps the last few blocks that it has opened. One thread at a time uses it. */
final class BlockCursor {
    private static final int KEPT_BLOCKS = 8;

    private final IntFunction<Block> opener;
    private final @Nullable Block[] kept = new Block[KEPT_BLOCKS];
    private int opened;
    private Block current = new Block(0, 0, new Rows(1));

    /** The rows of an archive from {@code first} up to {@code end}. */
    record Block(int first, int end, RowView rows) {
        boolean has(int row) {
            return row >= first && row < end;
        }
    }

    /** {@code opener} gives the block that holds a row, and refuses a row that is not there. */
    BlockCursor(IntFunction<Block> opener) {
        this.opener = opener;
    }

    long get(int row, int field) {
        Block block = blockOf(row);
        return block.rows.get(row - block.first, field);
    }

    void appendBytesTo(int row, Rows out) {
        Block block = blockOf(row);
        out.appendBytesOf(block.rows, row - block.first);
    }

    private Block blockOf(int row) {
        if (!current.has(row)) {
            current = keptOrOpened(row);
        }
        return current;
    }

    private Block keptOrOpened(int row) {
        for (Block block : kept) {
            if (block != null && block.has(row)) {
                return block;
            }
        }
        Block block = opener.apply(row);
        kept[opened++ & (KEPT_BLOCKS - 1)] = block;
        return block;
    }
}
