package dev.windlass.server.input;

import dev.windlass.api.Rows;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;

/**
 * What is stored with a batch's verdict, so that a retry gets the same reply.
 *
 * @param accounts the denied ones that the batch named
 * @param prefixes likewise
 * @param invalidRecords a hash of the indexes of a job's invalid records, or 0. Release 0.3.0 passes over it
 */
public record VerdictNote(Rows accounts, List<String> prefixes, long invalidRecords) {
    public static final StoredFormat<VerdictNote> FORMAT =
            new StoredFormat<>("note on a verdict", VerdictNote.class, "DeniedNote");
}
