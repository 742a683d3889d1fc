package dev.windlass.api;

/**
 * Fits the two values of most of a table's rows into one long. In memory such a row then takes 16 bytes instead of 24, and any other
 * takes 32. Nothing that is stored depends on it, so a job may change it at any time.
 */
public interface RowPacking {
    /** Stands for two values that do not fit. */
    long NO_FIT = -1;

    /** Returns a long that is not negative and gives both values back, or else {@link #NO_FIT}. Two zeros must give zero. */
    long pack(long first, long second);

    long first(long packed);

    long second(long packed);
}
