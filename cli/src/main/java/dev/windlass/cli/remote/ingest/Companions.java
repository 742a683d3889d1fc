package dev.windlass.cli.remote.ingest;

import dev.windlass.cli.remote.ingest.sending.Pipeline;
import dev.windlass.cli.remote.ingest.sending.WatermarkLimit;
import dev.windlass.files.SortedRows;

/** Dated rows that are no links. Their batches go between those of an {@link Upload}, in the order of their first windows. */
interface Companions {
    /** Shows all rows, the links too, to the {@link WatermarkLimit} before any is sent, or returns false to leave that to the upload. */
    boolean survey(SortedRows links, WatermarkLimit watermarkLimit);

    /** Starts sending the batches that begin in a window or before it. */
    void addThrough(long window, Pipeline pipeline, WatermarkLimit watermarkLimit) throws InterruptedException;
}
