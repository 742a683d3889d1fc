package dev.windlass.engine.log;

/** Names a sequence of records that is stored beside a {@link Journal}, and appears there whole or not at all. */
public sealed interface Attachment {
    /** Stands in for the journal's records about the windows up to the given one. */
    record Checkpoint(long window) implements Attachment {}

    /** A window's loop, as an attempt in some epoch saved it after that many barriers. */
    record Cut(long epoch, long window, int barriers) implements Attachment {}
}
