package dev.windlass.engine.state;

import dev.windlass.engine.page.ImageFile;
import java.util.List;

/** One partition's state as a published window left it, about to be written to a file. */
public record StateImage(Outline outline, ImageFile.Draft pieces) {
    /**
     * The part of an image that is not in its pieces.
     *
     * @param window the last window that it holds
     * @param floor the earliest window whose end state it holds
     * @param layout the names of its tables, archives and sets, in order
     */
    public record Outline(
            long window,
            long floor,
            List<String> layout,
            List<VersionedTable.Outline> tables,
            List<PagedArchive.Outline> archives,
            List<StoredSets.Outline> sets) {}
}
