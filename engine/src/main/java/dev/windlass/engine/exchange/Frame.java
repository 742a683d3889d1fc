package dev.windlass.engine.exchange;

import dev.windlass.api.Rows;
import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.wire.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of what one member sends to another in one hop of one superstep.
 *
 * @param index counts the frames from this sender in this hop, so that a repeated one is recognised
 * @param tally marks the last of them
 * @param mailHeldBack whether some member has too much mail for the {@link Stars}
 */
public record Frame(
        long epoch,
        Barrier barrier,
        int hop,
        int sender,
        int index,
        List<Load> loads,
        @Nullable Tally tally,
        boolean mailHeldBack)
        implements Request<Request.Done> {
    /** Messages for one partition on one channel. */
    record Load(int partition, int channel, Rows messages) {}

    boolean isLast() {
        return tally != null;
    }

    long loadBytes() {
        long bytes = 0;
        for (Load load : loads) {
            bytes += load.messages().encodedBytes();
        }
        return bytes;
    }

    @Override
    public Network.Lane lane() {
        return Network.Lane.BULK;
    }
}
