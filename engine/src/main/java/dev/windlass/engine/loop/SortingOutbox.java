package dev.windlass.engine.loop;

import dev.windlass.api.Channel;
import dev.windlass.api.Combiner;
import dev.windlass.api.Outbox;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.engine.platform.Network;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sorts one thread's messages on one channel by partition, and combines and posts them whenever it holds enough. */
final class SortingOutbox implements Outbox {
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    /**
     * The most bytes of messages that are held before posting. They may all be for one partition, and must then fit
     * into one frame.
     */
    private static final int MAX_HELD_BYTES = Network.MAX_FRAME_BYTES / 3;

    private static final int LEAST_FULL_ROWS = 128;

    private final Channel channel;
    private final int channelNumber;
    private final Mailbox mail;
    private final long limitBytes;
    private final @Nullable Rows[] batches;
    private final int rowBytes;

    /**
     * The partition of the last message. Storing a number, unlike a reference to its batch, makes no work for the
     * garbage collector.
     */
    private int lastPartition;

    private long heldBytes;
    private long posted;

    /** How many messages have been posted in full batches since the last flush. They still count as held. */
    private long postedEarly;

    /** The size of what was held before the last message's bytes were added. */
    private long heldBeforeBytes;

    /** A first guess at each batch's size, from the previous round of posting. */
    private int expectedRows;

    private int expectedBytes;

    /**
     * A batch with this many rows has outgrown its expected size, and is posted by itself, which is cheaper than
     * copying it.
     */
    private int fullRows = Integer.MAX_VALUE;

    SortingOutbox(Channel channel, int channelNumber, int partitions, Mailbox mail, long limitBytes) {
        this.channel = channel;
        this.channelNumber = channelNumber;
        this.mail = mail;
        this.limitBytes = Math.min(limitBytes, MAX_HELD_BYTES);
        this.batches = new Rows[partitions];
        this.rowBytes = channel.width() * Long.BYTES;
    }

    @Override
    public void send(long first) {
        batchFor(first).add(first);
    }

    @Override
    public void send(long first, long second) {
        requireWidth(2);
        batchFor(first).add(first, second);
    }

    @Override
    public void send(long first, long second, long third) {
        requireWidth(3);
        batchFor(first).add(first, second, third);
    }

    @Override
    public void send(long first, long second, long third, long fourth) {
        requireWidth(4);
        batchFor(first).add(first, second, third, fourth);
    }

    @Override
    public void send(long first, long second, long third, long fourth, long fifth) {
        requireWidth(5);
        batchFor(first).add(first, second, third, fourth, fifth);
    }

    @Override
    public void sendCopy(RowView source, int row) {
        requireWidth(source.width());
        batchFor(source.get(row, 0)).addCopy(source, row);
        countBytes(source.bytesLength(row));
    }

    @Override
    public void appendBytes(byte[] source, int offset, int length) {
        Objects.requireNonNull(batches[lastPartition], "No message has been sent")
                .appendBytes(source, offset, length);
        countBytes(length);
    }

    /** Posts what is left, and returns how many messages have been posted in all. */
    long flush() {
        Combiner combiner = channel.combiner();
        long held = postedEarly;
        posted += postedEarly;
        postedEarly = 0;
        for (int partition = 0; partition < batches.length; partition++) {
            Rows batch = batches[partition];
            if (batch != null) {
                Rows messages = combiner == null ? batch : Combining.fold(combiner, channel.width(), List.of(batch));
                held += batch.size();
                int count = messages.size();
                mail.post(partition, channelNumber, messages);
                posted += count;
                batches[partition] = null;
            }
        }
        expectedRows = (int) (held * 9 / 8 / batches.length);
        expectedBytes = (int) ((heldBytes - held * rowBytes) * 9 / 8 / batches.length);
        fullRows = combiner == null && expectedRows >= LEAST_FULL_ROWS ? expectedRows : Integer.MAX_VALUE;
        heldBytes = 0;
        return posted;
    }

    private Rows batchFor(long firstField) {
        if (heldBytes >= limitBytes) {
            flush();
        }
        heldBytes += rowBytes;
        heldBeforeBytes = heldBytes;
        int partition = channel.routing().partitionOf(firstField, batches.length);
        Rows batch = batches[partition];
        if (batch == null || batch.size() == fullRows) {
            batch = startBatch(partition);
        }
        lastPartition = partition;
        return batch;
    }

    private Rows startBatch(int partition) {
        Rows full = batches[partition];
        Rows batch = new Rows(channel.width(), expectedRows);
        batch.reserveBytes(expectedBytes);
        if (full != null) {
            mail.post(partition, channelNumber, full);
            postedEarly += fullRows;
        }
        batches[partition] = batch;
        return batch;
    }

    private void requireWidth(int fields) {
        if (fields > channel.width()) {
            throw new IllegalArgumentException(
                    "A message on '" + channel.name() + "' has " + channel.width() + " fields, not " + fields);
        }
    }

    private void countBytes(int length) {
        heldBytes += length;
        if (heldBytes - heldBeforeBytes > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("A message on '" + channel.name() + "' is larger than 256 KiB");
        }
    }
}
