package dev.windlass.engine.ingest;

import dev.windlass.engine.KeyState;
import dev.windlass.engine.wire.Request;

/** Asks a key's partition which turn and verdict it holds. */
public record ReadTurn(int partition, String key) implements Request<KeyState> {}
