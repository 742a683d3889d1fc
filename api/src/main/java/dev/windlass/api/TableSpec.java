package dev.windlass.api;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Declares a {@link Table}, whose rows have {@code width} fields, the key's among them.
 *
 * @param mayStartEmpty whether a job may gain the table after it has stored data, as it may an {@linkplain ArchiveSpec archive}
 * @param packing how its rows are kept in less memory, given the number of partitions
 * @param allowsRemoval whether its keys may be {@linkplain Table#remove removed}
 */
public record TableSpec(
        String name,
        int width,
        boolean mayStartEmpty,
        @Nullable IntFunction<RowPacking> packing,
        boolean isNumbered,
        boolean allowsRemoval)
        implements Declaration {
    private static final int PACKED_WIDTH = 3;

    public TableSpec {
        if (packing != null && width != PACKED_WIDTH) {
            throw new IllegalArgumentException("The table '" + name + "' needs a key and two values to be packed");
        }
        if (isNumbered && width < 2) {
            throw new IllegalArgumentException("The table '" + name + "' needs a value to be numbered");
        }
        if (isNumbered && allowsRemoval) {
            throw new IllegalArgumentException("The table '" + name + "' is numbered, so it cannot lose keys");
        }
    }

    public TableSpec(
            String name,
            int width,
            boolean mayStartEmpty,
            @Nullable IntFunction<RowPacking> packing,
            boolean isNumbered) {
        this(name, width, mayStartEmpty, packing, isNumbered, false);
    }

    public TableSpec(String name, int width, boolean mayStartEmpty, @Nullable IntFunction<RowPacking> packing) {
        this(name, width, mayStartEmpty, packing, false);
    }

    public TableSpec(String name, int width) {
        this(name, width, false, null);
    }

    /** Returns the declaration of a table that earlier versions of the job did not have. */
    public TableSpec startingEmpty() {
        return new TableSpec(name, width, true, packing, isNumbered, allowsRemoval);
    }

    public TableSpec packedBy(IntFunction<RowPacking> packing) {
        return new TableSpec(name, width, mayStartEmpty, packing, isNumbered, allowsRemoval);
    }

    /**
     * Returns this declaration for a table in which each row's key equals its slot, so keys must be inserted as 0, 1, 2 and so on.
     * The keys and their index then take no memory.
     */
    public TableSpec numbered() {
        return new TableSpec(name, width, mayStartEmpty, packing, true, allowsRemoval);
    }

    /** Returns the declaration of a table whose keys may be {@linkplain Table#remove removed}. A job may turn this on at any time, but never off. */
    public TableSpec withRemoval() {
        return new TableSpec(name, width, mayStartEmpty, packing, isNumbered, true);
    }

    /**
     * Returns the helper table in which the engine records this table's vacant slots. Declaring a table {@link #withRemoval}
     * declares that too.
     */
    public TableSpec vacancies() {
        return new TableSpec(name + "-vacancies", 2).startingEmpty();
    }
}
