package dev.windlass.api.unstable;

import dev.windlass.api.Declaration;

/**
 * Declares that a job cannot address more than so many rows of a table or an archive in one partition. A cluster warns as one
 * comes near that, and refuses input before it is reached.
 *
 * @param part the name of the table or the archive
 * @param rowsInAll the limit for all partitions together, of which each gets an even share
 */
public record RowLimit(String part, int rows, long rowsInAll) implements Declaration.Unstable {
    public RowLimit(String part, int rows) {
        this(part, rows, Long.MAX_VALUE);
    }

    /** Returns the limit for one of so many partitions. */
    public int rowsInOneOf(int partitions) {
        return (int) Math.min(rows, rowsInAll / partitions);
    }

    @Override
    public String name() {
        return "limit of " + part;
    }
}
