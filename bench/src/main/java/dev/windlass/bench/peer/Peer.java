package dev.windlass.bench.peer;

import dev.windlass.bench.check.Digest;
import java.io.IOException;
import java.time.Duration;

/** A system that keeps the components of a growing graph. */
public interface Peer extends AutoCloseable {
    String name();

    /** Adds one window, given as the ids of each link's two ends, and returns how long the work took. */
    Duration add(long[] ends) throws IOException;

    /** Digests the label of every account so far. This is not timed. */
    Digest digest() throws IOException;

    @Override
    void close();
}
