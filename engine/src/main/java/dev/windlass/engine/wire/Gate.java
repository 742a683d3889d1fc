package dev.windlass.engine.wire;

import dev.windlass.engine.memory.Reservation;

/** Bounds the memory of the requests that a node has received and not yet answered. Any thread may call it. */
@FunctionalInterface
public interface Gate<Q> {
    /**
     * Reserves memory for a request that has just arrived, until it is answered. It must not wait.
     *
     * @throws EngineException to refuse the request
     */
    Reservation enter(Q request);
}
