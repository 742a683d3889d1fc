package dev.windlass.service.lists;

/** A change to a watchlist was not its caller's to make, and was not made. The message can be shown to a client. */
public final class NotOwnerException extends RuntimeException {
    NotOwnerException(String message) {
        super(message);
    }
}
