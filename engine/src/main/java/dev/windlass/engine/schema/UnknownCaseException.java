package dev.windlass.engine.schema;

/** A choice between several kinds of message holds a kind that only a later release has. */
public final class UnknownCaseException extends IllegalStateException {
    UnknownCaseException(String message) {
        super("This release of Windlass does not know that kind of " + message
                + ". Run the release that wrote it, or a later one.");
    }
}
