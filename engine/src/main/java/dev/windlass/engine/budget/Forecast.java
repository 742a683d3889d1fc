package dev.windlass.engine.budget;

/**
 * How much of one resource is left.
 *
 * @param inputBytes how much more input the cluster can take
 */
public record Forecast(Room room, long inputBytes) {
    /**
     * Room of less than 1/50 of the limit counts as none, so that a cluster is plainly full or not, whatever the size
     * of a batch.
     */
    private static final int LIMIT_PER_NEGLIGIBLE_BYTE = 50;

    /**
     * Forecasts how much more input fits. {@code settled} is the need without the pending input, and
     * {@code bytesPerInputByte} how fast input may raise it. A negligible remainder counts as no room.
     */
    static Forecast of(Room settled, long pendingBytes, double bytesPerInputByte) {
        Forecast exact = exact(settled, pendingBytes, bytesPerInputByte);
        long left = settled.limitBytes() - exact.room.neededBytes();
        return left <= settled.limitBytes() / LIMIT_PER_NEGLIGIBLE_BYTE ? new Forecast(exact.room, 0) : exact;
    }

    /** Like {@link #of}, but even a negligible remainder counts as room. */
    static Forecast exact(Room settled, long pendingBytes, double bytesPerInputByte) {
        long needed = settled.neededBytes() + (long) (pendingBytes * bytesPerInputByte);
        return new Forecast(new Room(settled.resource(), settled.node(), needed, settled.limitBytes()), (long)
                (Math.max(0, settled.limitBytes() - needed) / bytesPerInputByte));
    }

    /** Returns this forecast with {@code bytes} more needed, and with proportionally less room for input. */
    public Forecast reserving(long bytes) {
        if (bytes == 0) {
            return this;
        }
        long left = room.limitBytes() - room.neededBytes();
        return new Forecast(
                room.needing(bytes),
                left - bytes <= room.limitBytes() / LIMIT_PER_NEGLIGIBLE_BYTE
                        ? 0
                        : (long) ((double) inputBytes * (left - bytes) / left));
    }

    public Forecast orTighter(Forecast other) {
        boolean tighter =
                other.inputBytes == inputBytes ? other.room.share() > room.share() : other.inputBytes < inputBytes;
        return tighter ? other : this;
    }
}
