package dev.windlass.cli.run;

import dev.windlass.api.Rows;
import dev.windlass.server.jobs.StoreColumns;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Where a job runs. A failure of the job is a {@link dev.windlass.text.CommandFailure}. */
interface Runner extends AutoCloseable {
    /** Takes the next window that has records. It may run later. */
    void add(long window, List<Rows> batches);

    /** Writes a store as CSV, as the last window left it. Nothing is written if the job fails. */
    void export(StoreColumns<?, ?> store, OutputStream out) throws IOException, InterruptedException;

    @Override
    void close() throws IOException;
}
