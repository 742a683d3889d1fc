package dev.windlass.kafka;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Checksums of the first and the last of some records, which tell them from others that have taken their offsets. */
record Marks(int first, int last) {
    static final Marks NONE = new Marks(0, 0);

    /** Five digits in a commit. */
    static final int MAX = 60_000_000;

    static Marks of(List<ConsumerRecord<byte[], byte[]>> records) {
        return records.isEmpty() ? NONE : new Marks(of(records.getFirst()), of(records.getLast()));
    }

    static int of(ConsumerRecord<byte[], byte[]> record) {
        CRC32 sum = new CRC32();
        sum.update(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(Position.after(record).epoch())
                .putLong(record.offset())
                .putLong(record.timestamp())
                .flip());
        sum.update(Objects.requireNonNullElse(record.value(), new byte[0]));
        return 1 + (int) (sum.getValue() % MAX);
    }

    static Marks unpack(long packed) {
        return new Marks((int) (packed % (MAX + 1)), (int) (packed / (MAX + 1)));
    }

    long packed() {
        return (long) last * (MAX + 1) + first;
    }

    boolean isEmpty() {
        return equals(NONE);
    }

    /** Returns the marks of these records and others that start no earlier. */
    Marks with(Marks others, boolean othersEndLater) {
        return isEmpty() ? others : new Marks(first, othersEndLater && !others.isEmpty() ? others.last : last);
    }
}
