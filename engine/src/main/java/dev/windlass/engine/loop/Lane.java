package dev.windlass.engine.loop;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Headroom;
import dev.windlass.api.Outbox;
import dev.windlass.engine.platform.Network;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What one thread sends and contributes in one window's superstep, over all the partitions that it runs. */
final class Lane {
    /**
     * The least size at which messages are posted. Even a spilled batch of them costs some heap, so tiny ones would
     * make spilling pointless.
     */
    private static final long MIN_PARCEL_BYTES = 1 << 10;

    private final Catalog catalog;
    private final int partitions;
    private final Mailbox mail;
    private final long outboxBytes;
    private final @Nullable SortingOutbox[] outboxes;
    private final long[] aggregates;
    private final Headroom headroom;
    private final LongSupplier clock;
    private boolean votedToContinue;

    Lane(Catalog catalog, WindowLoop.Limits limits, Mailbox mail, Headroom headroom) {
        this.headroom = headroom;
        this.clock = limits.clock();
        this.catalog = catalog;
        this.partitions = limits.partitions();
        this.mail = mail;
        this.outboxBytes = Math.min(
                Math.min(
                        Math.max(limits.bufferBytes() / 4, MIN_PARCEL_BYTES * partitions),
                        limits.parcelBytes() * partitions),
                Network.MAX_FRAME_BYTES / 4);
        this.outboxes = new SortingOutbox[catalog.channels().size()];
        this.aggregates = catalog.identities();
    }

    Outbox outbox(Channel channel) {
        int number = catalog.numberOf(channel);
        SortingOutbox outbox = outboxes[number];
        if (outbox == null) {
            outbox = new SortingOutbox(catalog.channels().get(number), number, partitions, mail, outboxBytes);
            outboxes[number] = outbox;
        }
        return outbox;
    }

    void contribute(Aggregate aggregate, long value) {
        catalog.contribute(aggregates, aggregate, value);
    }

    long clockMillis() {
        return clock.getAsLong();
    }

    Headroom headroom() {
        return headroom;
    }

    void voteToContinue() {
        votedToContinue = true;
    }

    /** Posts the messages that are still held, and sums up. */
    LoopTally finish() {
        long messages = 0;
        for (int number = 0; number < outboxes.length; number++) {
            SortingOutbox outbox = outboxes[number];
            long posted = outbox == null ? 0 : outbox.flush();
            messages += posted;
            votedToContinue |= posted > 0 && !catalog.channels().get(number).trailing();
        }
        return new LoopTally(messages, votedToContinue, aggregates);
    }
}
