package dev.windlass.kafka.source.log;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Tells the last record that was read from another that has taken its place. A Kafka that is restored from a backup gives the same
 * offsets and leader epochs to new records.
 *
 * @param from the record is the last one between this offset and the position
 * @param checksum {@link #NO_RECORD} if there is none
 */
public record RecordChecksum(long from, int checksum) {
    public static final int NO_RECORD = 0;

    /** The bound on a record's checksum. Part of the stored format. */
    public static final int MAX_CHECKSUM = 60_000_000;

    /** How far back a record is looked for, since transactions leave offsets without any. */
    public static final int SEARCHED_OFFSETS = 100;

    public static RecordChecksum of(ConsumerRecord<byte[], byte[]> record) {
        CRC32 sum = new CRC32();
        sum.update(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(Position.after(record).epoch())
                .putLong(record.offset())
                .putLong(record.timestamp())
                .flip());
        sum.update(Objects.requireNonNullElse(record.value(), new byte[0]));
        return new RecordChecksum(record.offset(), 1 + (int) (sum.getValue() % MAX_CHECKSUM));
    }

    /** Returns the checksum of the last record that a log has between two offsets. */
    public static RecordChecksum in(Rereading log, long from, long until) throws InterruptedException {
        RecordChecksum[] last = {new RecordChecksum(from, NO_RECORD)};
        log.read(Math.max(from, log.logStart()), until, records -> {
            last[0] = records.isEmpty() ? last[0] : of(records.getLast());
        });
        return last[0];
    }

    /**
     * Tells whether the log's last record before {@code until} differs from the one that this checksum was taken
     * of.
     */
    public boolean isReplacedIn(Rereading log, long until) throws InterruptedException {
        return isReplacedBy(in(log, from, until));
    }

    public boolean isReplacedBy(RecordChecksum found) {
        return found.checksum != checksum && found.checksum != NO_RECORD;
    }

    public String word() {
        return from + ":" + checksum;
    }

    public static @Nullable RecordChecksum parse(String word) {
        String[] parts = word.split(":", -1);
        return word.isEmpty() ? null : new RecordChecksum(Long.parseLong(parts[0]), Integer.parseInt(parts[1]));
    }
}
