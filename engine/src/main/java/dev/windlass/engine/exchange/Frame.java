package dev.windlass.engine.exchange;

import dev.windlass.api.Rows;
import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.platform.Network;
import dev.windlass.engine.schema.Packed;
import dev.windlass.engine.wire.Request;
import java.util.List;
import java.util.Objects;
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
    /** Messages for one partition on one channel, which travel in one of two forms. */
    record Load(
            int partition,
            int channel,
            @Nullable Rows plain,
            @Packed @Nullable Rows packed) {
        /**
         * Rows of at least this many fields are packed, which shrinks them to about a third. Narrower ones take longer
         * to pack than to send: see journal/decisions/loop/the-solver-on-200-nodes.md.
         */
        private static final int LEAST_PACKED_WIDTH = 7;

        private static final int LEAST_PACKED_ROWS = 16;

        static Load of(int partition, int channel, Rows messages, boolean mayPack) {
            return mayPack && messages.width() >= LEAST_PACKED_WIDTH && messages.size() >= LEAST_PACKED_ROWS
                    ? new Load(partition, channel, null, messages)
                    : new Load(partition, channel, messages, null);
        }

        Rows messages() {
            return plain == null ? Objects.requireNonNull(packed) : plain;
        }
    }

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
