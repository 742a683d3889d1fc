package dev.windlass.api;

import java.util.function.ToLongFunction;

/** {@link Stream#keyBy} as a loop of one exchange. A message is the receiver's address followed by the record. */
final class KeyByLoop<T> implements Loop {
    private final int partitions;
    private final Channel channel;
    private final Format<T> format;
    private final ToLongFunction<? super T> key;
    private final Rows received;

    KeyByLoop(LoopContext context, Channel channel, Format<T> format, ToLongFunction<? super T> key) {
        this.partitions = context.partitions();
        this.channel = channel;
        this.format = format;
        this.key = key;
        this.received = context.rows("received", format.width());
    }

    @Override
    public void entry(Superstep step) {
        Outbox outbox = step.outbox(channel);
        Rows message = new Rows(channel.width());
        for (Rows batch : step.input()) {
            for (int row = 0; row < batch.size(); row++) {
                int owner = Keys.partitionOf(key.applyAsLong(format.read(batch, row)), partitions);
                message.truncate(0);
                message.add(Keys.address(owner, 0));
                copyRecord(batch, row, 0, message, 1);
                outbox.sendCopy(message, 0);
            }
        }
    }

    @Override
    public void step(Superstep step) {
        for (Rows batch : step.inbox(channel)) {
            for (int row = 0; row < batch.size(); row++) {
                received.add();
                copyRecord(batch, row, 1, received, 0);
            }
        }
    }

    @Override
    public void finish(Finish finish) {
        finish.emit(received);
    }

    private void copyRecord(Rows from, int row, int fromField, Rows toLastRowOf, int toField) {
        for (int field = 0; field < format.width(); field++) {
            toLastRowOf.set(toLastRowOf.size() - 1, toField + field, from.get(row, fromField + field));
        }
        toLastRowOf.appendBytes(from.bytes(), from.bytesOffset(row), from.bytesLength(row));
    }
}
