package dev.windlass.files;

import org.jspecify.annotations.Nullable;

/** Splits text into rows, comments and blank lines among them. */
interface RowSource {
    /** Returns the next row, which is valid until the next call, or null at the end. */
    @Nullable
    Row next();

    /** Returns the line on which the latest row began, also if it could not be read. */
    long line();
}
