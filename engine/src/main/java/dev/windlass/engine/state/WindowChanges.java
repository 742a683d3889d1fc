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

    /** One archive's new rows. */
    public record ArchiveChanges(String name, @Packed Rows added) {}

    public boolean isEmpty() {
        return tables.isEmpty() && archives.isEmpty();
    }
}
