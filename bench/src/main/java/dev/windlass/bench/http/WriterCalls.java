package dev.windlass.bench.http;

/** The calls of a named writer. Each returns once some node has answered. */
public interface WriterCalls {
    void mark(String writer, long timeMs) throws InterruptedException;

    void endWriter(String writer) throws InterruptedException;
}
