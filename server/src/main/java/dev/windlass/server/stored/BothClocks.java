package dev.windlass.server.stored;

import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/**
 * Tells the age of a copy that may be believed only for a time. One clock will not do: the monotonic one stands still while a machine
 * is suspended, and the wall clock may be set back.
 */
public record BothClocks(LongSupplier nanoTime, InstantSource wall) {
    public static final BothClocks SYSTEM = new BothClocks(System::nanoTime, InstantSource.system());

    /** What the two clocks showed. */
    public record Moment(long nanos, long millis) {}

    public Moment now() {
        return new Moment(nanoTime.getAsLong(), wall.millis());
    }

    /** Tells whether either clock says that so much time has passed. */
    public boolean isOlder(Moment moment, Duration age) {
        return nanoTime.getAsLong() - moment.nanos >= age.toNanos() || wall.millis() - moment.millis >= age.toMillis();
    }
}
