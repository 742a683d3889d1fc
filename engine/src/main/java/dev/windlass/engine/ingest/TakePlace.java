package dev.windlass.engine.ingest;

import dev.windlass.engine.wire.Request;

/** Asks the owner of the ordered partition for the next of its {@link Places}. */
public record TakePlace() implements Request<TakePlace.Taken> {
    public record Taken(long place) {}
}
