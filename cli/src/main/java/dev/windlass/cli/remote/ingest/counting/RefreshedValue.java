package dev.windlass.cli.remote.ingest.counting;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A value that is read anew each second, or less often if that would take much of the time. For any thread. */
final class RefreshedValue<T> implements Supplier<T> {
    private static final long LEAST_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int USE_PER_READ = 10;

    private final Supplier<T> reader;
    private final LongSupplier nanos;
    private T value;
    private long dueNanos;

    RefreshedValue(T first, Supplier<T> reader, LongSupplier nanos) {
        this.reader = reader;
        this.nanos = nanos;
        value = first;
        dueNanos = nanos.getAsLong() + LEAST_NANOS;
    }

    @Override
    public synchronized T get() {
        long start = nanos.getAsLong();
        if (start - dueNanos >= 0) {
            value = reader.get();
            long end = nanos.getAsLong();
            dueNanos = end + Math.max(LEAST_NANOS, USE_PER_READ * (end - start));
        }
        return value;
    }
}
