package dev.windlass.api;

/** Declares {@link Sets}. A job may gain them after it has stored data, as it may an {@linkplain ArchiveSpec archive}. */
public record SetsSpec(String name) implements Declaration {
    /** Returns the table in which the engine keeps their fences. Declaring the sets declares it too. */
    public TableSpec fences() {
        return new TableSpec(name + "-fences", 1 + Sets.LANES).startingEmpty();
    }
}
