package dev.windlass.api.keyed;

/** The folds of what all keys contributed in the previous round. A total starts again from its identity in each round. */
public interface Totals {
    long total(Total.OfLong total);

    /** The order of the fold is not fixed, so the last bits of a sum can differ from run to run. */
    double total(Total.OfDouble total);
}
