package dev.windlass.bench.load;

import java.time.Duration;

/** Sends small lookups at a fixed rate, by one protocol. */
public interface Asker extends AutoCloseable {
    /** Returns once all that it has sent are answered. */
    LookupLoad.Outcome run(int rate, Duration length) throws InterruptedException;

    @Override
    void close();
}
