package dev.windlass.kafka.sink;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Limits the bytes that wait in a Kafka producer to about what the brokers have taken in the last few seconds. A record's wait
 * counts towards {@code delivery.timeout.ms}, so under a quota or on a slow network the last records of a large window would
 * otherwise time out at every attempt.
 */
final class SendPace {
    /** This many bytes may always wait in the producer. They are sent within the default time-out even at 2 kB/s. */
    static final int LEAST_BACKLOG_BYTES = 128 << 10;

    static final Duration PERIOD = Duration.ofSeconds(5);

    private final LongSupplier nanoTime;
    private final AtomicLong taken = new AtomicLong();
    private long sent;
    private long periodStartNanos;
    private long takenBeforePeriod;

    SendPace(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        periodStartNanos = nanoTime.getAsLong();
    }

    /** Tells whether another record may be sent now. */
    boolean hasRoom() {
        long takenNow = taken.get();
        long now = nanoTime.getAsLong();
        if (now - periodStartNanos > PERIOD.toNanos()) {
            periodStartNanos = now;
            takenBeforePeriod = takenNow;
        }
        return sent - takenNow < LEAST_BACKLOG_BYTES + (takenNow - takenBeforePeriod);
    }

    void noteSent(int bytes) {
        sent += bytes;
    }

    /** Notes that Kafka has acknowledged a record of some bytes. Any thread may call this. */
    void noteTaken(int bytes) {
        taken.addAndGet(bytes);
    }
}
