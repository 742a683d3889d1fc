package dev.windlass.engine.ingest;

import dev.windlass.engine.KeyState;
import dev.windlass.engine.wire.Request;

/** Asks an idempotency key's partition which verdict and {@link dev.windlass.engine.Turn} the key holds. */
public record ReadTurn(int partition, String key) implements Request<KeyState> {}
