package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;
import java.util.List;

/**
 * Asks a partition for its input to a published window, from a place in its journal on.
 *
 * @param epoch one in which, or before which, the window was published
 * @param skippedRows how many of the window's rows in the record at {@code position} have been read already
 * @param maxBytes about the most that the answer may hold
 */
public record ReadInput(long epoch, int partition, long window, long position, int skippedRows, long maxBytes)
        implements Request<ReadInput.Page> {
    /** Some input. {@code next} and {@code skippedRows} tell where to go on, unless the former is {@link #END}. */
    public record Page(List<Rows> batches, long next, int skippedRows) {}

    public static final long END = -1;

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
