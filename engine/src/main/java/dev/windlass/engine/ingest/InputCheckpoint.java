package dev.windlass.engine.ingest;

import dev.windlass.engine.log.Extents;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;

/** What the records of an input journal before a position come to, apart from the input itself. */
record InputCheckpoint(long position, List<Decision> decisions, List<Extents.Extent> extents) {
    static final StoredFormat<InputCheckpoint> FORMAT =
            new StoredFormat<>("input checkpoint", InputCheckpoint.class, 1);
}
