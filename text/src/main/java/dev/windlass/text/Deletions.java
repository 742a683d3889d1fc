package dev.windlass.text;

/**
 * Recognises the rows with which a feed of changes says that something was deleted. Input can only add, so such a row
 * would do the opposite of what it means.
 */
public final class Deletions {
    private Deletions() {}

    /** Tells whether a field or column of this name says what a row does. */
    public static boolean isOperation(String name) {
        return name.equalsIgnoreCase("op");
    }

    /** Throws an {@link IllegalArgumentException} if the value of an {@link #isOperation operation} is a deletion. */
    public static void refuse(String operation) {
        if (operation.equalsIgnoreCase("delete") || operation.equalsIgnoreCase("d")) {
            throw new IllegalArgumentException(
                    "op is " + Excerpts.quote(operation) + ", a deletion, but input can only be added");
        }
    }
}
