package dev.windlass.bench.load;

import java.time.Duration;

/** Sends small lookups at a fixed rate, by one protocol. */
public interface Asker extends AutoCloseable {
    /** Sends {@code rate} lookups a second for a while, and returns once all of them are answered. */
    LookupLoad.Outcome run(int rate, Duration length) throws InterruptedException;

    @Override
    void close();
}
