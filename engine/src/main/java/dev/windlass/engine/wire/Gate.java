package dev.windlass.engine.wire;

import dev.windlass.engine.EngineException;

/** Bounds the memory of the requests that a node has received and not yet answered. Any thread may call it. */
public interface Gate<Q> {
    /**
     * Counts a request that has just arrived. It must not wait.
     *
     * @throws EngineException to refuse the request
     */
    void enter(Q request);

    void leave(Q request);
}
