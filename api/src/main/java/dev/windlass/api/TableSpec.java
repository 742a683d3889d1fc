package dev.windlass.api;

/**
 * Declares a {@link Table}, whose rows have {@code width} fields, the key's among them.
 *
 * @param mayStartEmpty whether a job may gain the table after it has stored data, as it may an {@linkplain ArchiveSpec archive}
 */
public record TableSpec(String name, int width, boolean mayStartEmpty) implements Declaration {
    public TableSpec(String name, int width) {
        this(name, width, false);
    }

    /** Returns the declaration of a table that earlier versions of the job did not have. */
    public TableSpec startingEmpty() {
        return new TableSpec(name, width, true);
    }
}
