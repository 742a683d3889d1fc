package dev.windlass.server.http;

import dev.windlass.engine.Requester;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.io.EofException;

/** Ends a long read whose client has gone. It looks once a second, so a short read never pays for that. For the call's thread. */
final class WaitingReader implements Requester {
    private static final long LOOK_NANOS = Duration.ofSeconds(1).toNanos();

    private final BooleanSupplier hasLeft;
    private long lookedNanos = System.nanoTime();

    WaitingReader(BooleanSupplier hasLeft) {
        this.hasLeft = hasLeft;
    }

    @Override
    public void requireWaiting() {
        if (System.nanoTime() - lookedNanos >= LOOK_NANOS) {
            lookedNanos = System.nanoTime();
            if (hasLeft.getAsBoolean()) {
                throw new UncheckedIOException(new EofException("The client has left"));
            }
        }
    }
}
