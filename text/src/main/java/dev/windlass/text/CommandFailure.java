package dev.windlass.text;

import java.util.function.Supplier;

/** Ends a command with a message that tells the user what is wrong, and no stack trace. */
public final class CommandFailure extends RuntimeException {
    public CommandFailure(String message) {
        super(message);
    }

    public CommandFailure(String message, Throwable cause) {
        super(message, cause);
    }

    /** Runs code that examines a user's input, and turns its {@link IllegalArgumentException} into a failure. */
    public static <T> T onBadInput(Supplier<T> examiner) {
        try {
            return examiner.get();
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
    }
}
