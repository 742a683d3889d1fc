package dev.windlass.kafka;

import java.util.regex.Pattern;

/** Prepares other programs' messages for the log. */
public final class LogText {
    private static final int MAX_CHARS = 300;
    private static final Pattern NUMBER = Pattern.compile("[0-9][0-9.,]*");
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");

    private LogText() {}

    /** Returns a message without its numbers, so that messages about the same cause compare equal. */
    public static String withoutNumbers(String message) {
        return NUMBER.matcher(oneLine(message)).replaceAll("");
    }

    /** Shortens a message to one line. A message that quotes a record must not be able to forge a line of the log. */
    public static String oneLine(String message) {
        return CONTROL.matcher(message.substring(0, Math.min(message.length(), MAX_CHARS)))
                .replaceAll(" ");
    }
}
