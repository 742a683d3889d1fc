package dev.windlass.text;

import java.util.function.Function;

/** Whole numbers. A wrong one is an {@link IllegalArgumentException} that a user can be shown. */
public final class Numbers {
    private Numbers() {}

    public static long parse(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(Excerpts.quote(text) + " is not a whole number of 64 bits", e);
        }
    }

    /** Returns a parser for the numbers from {@code min} to {@code max}, both included. */
    public static Function<String, Integer> between(int min, int max) {
        return text -> {
            long value = parse(text);
            if (value < min || value > max) {
                throw new IllegalArgumentException(value + " is not from " + min + " to " + max);
            }
            return (int) value;
        };
    }
}
