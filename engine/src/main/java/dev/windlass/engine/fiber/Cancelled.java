package dev.windlass.engine.fiber;

/** Unwinds a fiber whose {@link Scope} was cancelled. Only the scope catches it. */
final class Cancelled extends RuntimeException {
    Cancelled() {
        super(null, null, false, false);
    }
}
