package dev.windlass.engine.ingest;

import dev.windlass.engine.log.Extents;
import dev.windlass.engine.protocol.WindowCount;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;

/**
 * The state that the records of an input journal before a position add up to, apart from the input itself.
 *
 * @param unpublished how many records the first windows have that were not published then
 */
record InputCheckpoint(
        long position,
        List<Decision> decisions,
        List<Extents.Extent> extents,
        List<InputIndex.Bundles> bundles,
        List<WindowCount> unpublished) {
    static final StoredFormat<InputCheckpoint> FORMAT =
            new StoredFormat<>("input checkpoint", InputCheckpoint.class, "InputCheckpoint");

    static final InputCheckpoint NONE = new InputCheckpoint(0, List.of(), List.of(), List.of(), List.of());
}
