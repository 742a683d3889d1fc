package dev.windlass.engine.worker;

import dev.windlass.engine.loop.LoopTally;
import dev.windlass.engine.loop.Tally;
import dev.windlass.engine.protocol.Batch;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs, at the level debug, where this node's time in a batch has gone. */
final class BatchTrace {
    private static final Logger LOG = LoggerFactory.getLogger(BatchTrace.class);

    private final Batch batch;
    private final LongSupplier clock;
    private final long startedAt;
    private final StringBuilder supersteps = new StringBuilder();
    private long lapStartedAt;

    BatchTrace(Batch batch, LongSupplier clock) {
        this.batch = batch;
        this.clock = clock;
        startedAt = clock.getAsLong();
        lapStartedAt = startedAt;
    }

    void noteComputed() {
        if (LOG.isDebugEnabled()) {
            supersteps.append(' ').append(lap());
        }
    }

    void notePassed(Tally total) {
        if (LOG.isDebugEnabled()) {
            supersteps
                    .append('+')
                    .append(lap())
                    .append(':')
                    .append(total.loops().stream()
                            .mapToLong(LoopTally::messages)
                            .sum());
        }
    }

    void end() {
        if (LOG.isDebugEnabled()) {
            LOG.debug(
                    "Pass {} of windows {} to {} took {} ms, with {} spare supersteps. Its end took {} ms. Computing+waiting:messages were{}",
                    batch.pass(),
                    batch.windows()[0],
                    batch.lastWindow(),
                    clock.getAsLong() - startedAt,
                    batch.spareTime().superstepsAfter(0),
                    lap(),
                    supersteps);
        }
    }

    private long lap() {
        long before = lapStartedAt;
        lapStartedAt = clock.getAsLong();
        return lapStartedAt - before;
    }
}
