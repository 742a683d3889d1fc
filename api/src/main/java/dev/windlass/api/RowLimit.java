package dev.windlass.api;

/**
 * Declares that a job cannot address more than so many rows of a table or an archive in one partition. A cluster warns as one
 * comes near that, and refuses input before it is reached.
 *
 * @param part the name of the table or the archive
 */
public record RowLimit(String part, int rows) implements Declaration {
    @Override
    public String name() {
        return "limit of " + part;
    }
}
