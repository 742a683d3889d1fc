package dev.windlass.engine.ingest;

import dev.windlass.engine.wire.Request;

/** Asks the owner of the partition for ordered submissions to reserve the next of its {@link Places}. */
public record TakePlace() implements Request<TakePlace.Taken> {
    public record Taken(long place) {}
}
