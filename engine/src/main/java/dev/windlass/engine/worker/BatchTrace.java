package dev.windlass.engine.worker;

import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.protocol.Batch;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs, at the level debug, where this node's time in a batch has gone. {@code windlass bench timeline} reads these lines. */
final class BatchTrace {
    private static final Logger LOG = LoggerFactory.getLogger(BatchTrace.class);

    /** What a node does in a batch besides its supersteps. */
    enum Chore {
        TAKING_INPUT,
        FINISHING,
        ENCODING,
        SYNCING,
        TELLING_STANDBYS
    }

    private final Batch batch;
    private final LongSupplier clock;
    private final long startedAt;
    private final StringBuilder supersteps = new StringBuilder();
    private final long[] choreMillis = new long[Chore.values().length];
    private long lapStartedAt;

    BatchTrace(Batch batch, LongSupplier clock) {
        this.batch = batch;
        this.clock = clock;
        startedAt = clock.getAsLong();
        lapStartedAt = startedAt;
    }

    /** Counts the time since the last note as spent on that chore. */
    @SuppressWarnings("EnumOrdinal")
    void noteDone(Chore chore) {
        if (LOG.isDebugEnabled()) {
            choreMillis[chore.ordinal()] += lap();
        }
    }

    void noteComputed() {
        if (LOG.isDebugEnabled()) {
            supersteps.append(' ').append(lap());
        }
    }

    void notePassed(Tally total) {
        if (LOG.isDebugEnabled()) {
            supersteps.append('+').append(lap()).append(':').append(total.messages());
        }
    }

    void end() {
        if (LOG.isDebugEnabled()) {
            LOG.debug(
                    "Pass {} of windows {} to {} took {} ms, with {} spare supersteps."
                            + " Input, finish, encoding, sync and standbys took {} ms. Computing+waiting:messages were{}",
                    batch.pass(),
                    batch.windows()[0],
                    batch.lastWindow(),
                    lapStartedAt - startedAt,
                    batch.spareTime().superstepsAfter(0),
                    choreMillis,
                    supersteps);
        }
    }

    private long lap() {
        long before = lapStartedAt;
        lapStartedAt = clock.getAsLong();
        return lapStartedAt - before;
    }
}
