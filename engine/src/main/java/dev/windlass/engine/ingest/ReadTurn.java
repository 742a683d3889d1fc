package dev.windlass.engine.ingest;

import dev.windlass.engine.Turn;
import dev.windlass.engine.wire.Request;

/** Asks a key's partition which turn it holds. */
public record ReadTurn(int partition, String key) implements Request<Turn> {}
