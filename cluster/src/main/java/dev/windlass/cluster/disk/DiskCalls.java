package dev.windlass.cluster.disk;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The calls to the disk that are under way. A disk may answer its probe while other calls never return, such as reads or writes that
 * need new room, and the threads that wait for those cannot say so themselves.
 */
public final class DiskCalls {
    /** All parts of a node report their calls here. */
    public static final DiskCalls OF_PROCESS = new DiskCalls(System::nanoTime);

    private static final Duration HUNG_AFTER = Duration.ofSeconds(5);

    /** The most that the time between two looks counts for, so that a pause of the process is not blamed on its disk. */
    private static final Duration LONGEST_GAP = Duration.ofSeconds(1);

    private final Set<Call> running = ConcurrentHashMap.newKeySet();
    private final LongSupplier clockNanos;
    private long lastLookNanos;

    /** A clock that only {@link #isAnyHung} moves. */
    private volatile long watchedNanos;

    /** One call, which lasts until this is closed. */
    public final class Call implements AutoCloseable {
        private final long beganAtNanos = watchedNanos;

        private Call() {}

        @Override
        public void close() {
            running.remove(this);
        }
    }

    DiskCalls(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.lastLookNanos = clockNanos.getAsLong();
    }

    /** Notes the start of a call that a sound disk ends within a moment. */
    public Call begin() {
        Call call = new Call();
        running.add(call);
        return call;
    }

    /** Returns a stream whose writes to a file are watched. */
    public OutputStream watching(OutputStream file) {
        return new FilterOutputStream(file) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                try (var _ = begin()) {
                    out.write(bytes, offset, length);
                }
            }
        };
    }

    /** Tells whether some call has not returned for seconds. Call it at least once a second. */
    public synchronized boolean isAnyHung() {
        long now = clockNanos.getAsLong();
        long watched = watchedNanos + Math.min(now - lastLookNanos, LONGEST_GAP.toNanos());
        watchedNanos = watched;
        lastLookNanos = now;
        return running.stream().anyMatch(call -> watched - call.beganAtNanos >= HUNG_AFTER.toNanos());
    }
}
