package dev.windlass.engine.ingest;

import dev.windlass.engine.log.Extents;
import dev.windlass.engine.protocol.WindowCount;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;

/**
 * What the records of an input journal before a position come to, apart from the input itself.
 *
 * @param unpublished how many records the first windows have that were not published then
 */
record InputCheckpoint(
        long position,
        List<Decision> decisions,
        List<Extents.Extent> extents,
        List<InputIndex.Bundles> bundles,
        List<WindowCount> unpublished) {
    static final StoredFormat<InputCheckpoint> FORMAT = new StoredFormat<>("input checkpoint", InputCheckpoint.class, 2)
            .orOlder(new StoredFormat<>("input checkpoint", Format1.class, 1), Format1::upgrade);

    static final InputCheckpoint NONE = new InputCheckpoint(0, List.of(), List.of(), List.of(), List.of());

    /** As releases up to 0.2.0 stored it, with an extent for every window. */
    record Format1(long position, List<Decision> decisions, List<Extents.Extent> extents) {
        InputCheckpoint upgrade() {
            return new InputCheckpoint(position, decisions, extents, List.of(), List.of());
        }
    }
}
