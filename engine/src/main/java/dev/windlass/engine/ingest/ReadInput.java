package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;
import java.util.List;

/**
 * Asks a partition for its input to a published window, from a position in its journal on.
 *
 * @param epoch one in which, or before which, the window was published
 */
public record ReadInput(long epoch, int partition, long window, long position) implements Request<ReadInput.Page> {
    /** Some megabytes of input. {@code next} is where to go on, or {@link #END}. */
    public record Page(List<Rows> batches, long next) {}

    public static final long END = -1;

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
