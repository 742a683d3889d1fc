package dev.windlass.simulation.world;

/** A limit on a link or a disk, behind which operations wait in order. Until a limit is set, nothing waits. */
public final class Throttle {
    /** A real queue is bounded too: it drops what does not fit, and its senders slow down. */
    private static final long MAX_QUEUE_MICROS = 3_000_000;

    private final World world;
    private long microsPerOperation;
    private double microsPerByte;
    private long busyUntilMicros;

    Throttle(World world) {
        this.world = world;
    }

    public void limit(long operationsPerSecond, long bytesPerSecond) {
        microsPerOperation = 1_000_000 / operationsPerSecond;
        microsPerByte = 1e6 / bytesPerSecond;
    }

    public void lift() {
        microsPerOperation = 0;
        microsPerByte = 0;
        busyUntilMicros = 0;
    }

    /** Queues an operation, and returns how long it takes with its wait. */
    public long take(long bytes) {
        long waitMicros = Math.clamp(busyUntilMicros - world.micros(), 0, MAX_QUEUE_MICROS);
        long micros = waitMicros + Math.max(microsPerOperation, (long) (bytes * microsPerByte));
        busyUntilMicros = world.micros() + micros;
        return micros;
    }
}
