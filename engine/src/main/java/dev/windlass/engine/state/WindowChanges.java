package dev.windlass.engine.state;

import dev.windlass.api.Rows;
import dev.windlass.engine.schema.Packed;
import java.util.List;

/** What one pass over a window did to one partition's carried state. Part of the stored format. */
public record WindowChanges(long window, List<TableChanges> tables, List<ArchiveChanges> archives) {
    /**
     * One table's changes.
     *
     * @param added the new rows, in slot order
     * @param updated the new values of older rows, with the slot in place of the key
     */
    public record TableChanges(
            String name, @Packed Rows added, @Packed Rows updated) {}

    /**
     * One archive's new rows: those of {@code added}, and then those of the blocks.
     *
     * @param blocks packed batches of rows, one after the other, just as an archive holds them
     * @param blockRows how many rows each of those has
     * @param blockBytes and how many bytes
     */
    public record ArchiveChanges(String name, @Packed Rows added, byte[] blocks, int[] blockRows, int[] blockBytes) {
        public ArchiveChanges(String name, Rows added) {
            this(name, added, new byte[0], new int[0], new int[0]);
        }
    }

    /** Returns about how much memory they take. */
    public long bytes() {
        return tables.stream()
                        .mapToLong(table -> table.added.encodedBytes() + table.updated.encodedBytes())
                        .sum()
                + archives.stream()
                        .mapToLong(archive -> archive.added.encodedBytes() + archive.blocks.length)
                        .sum();
    }

    public boolean isEmpty() {
        return tables.isEmpty() && archives.isEmpty();
    }
}
