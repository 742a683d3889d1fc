package dev.windlass.server.http;

import dev.windlass.engine.platform.Pulse;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.eclipse.jetty.util.component.AbstractLifeCycle;

/** Notices that this process has stood still, for long enough that its clients may have turned elsewhere. */
final class Pauses extends AbstractLifeCycle {
    /** The shortest pause that counts. It is half of the time after which the documented client gives up. */
    static final Duration LEAST = Duration.ofSeconds(2);

    /** Requests that came during a pause are read within this time of its end, and look new. */
    static final Duration CATCH_UP = Duration.ofSeconds(1);

    private final Pulse.Listener onBeat = (_, _) -> noteAwake();

    private final LongSupplier nanoTime;
    private long awakeAt;
    private long suspectUntil;

    Pauses(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.awakeAt = nanoTime.getAsLong();
        this.suspectUntil = awakeAt;
    }

    @Override
    protected void doStart() {
        Pulse.add(onBeat);
    }

    @Override
    protected void doStop() {
        Pulse.remove(onBeat);
    }

    /** Tells whether a request, whose first byte was read at the given time, may have waited through a pause. */
    synchronized boolean mayHaveHeld(long readAtNanos) {
        noteAwake();
        return readAtNanos - suspectUntil < 0;
    }

    synchronized void noteAwake() {
        long now = nanoTime.getAsLong();
        if (now - awakeAt >= LEAST.toNanos()) {
            suspectUntil = now + CATCH_UP.toNanos();
        }
        awakeAt = now;
    }
}
