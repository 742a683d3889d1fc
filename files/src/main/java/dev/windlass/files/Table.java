package dev.windlass.files;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An open file of any format, which is read once from its start to its end. */
interface Table extends Closeable {
    /** Tells whether the file is empty, or has only spaces and line ends. */
    boolean isBlank();

    /** Returns the last lines with any text that {@code --skip-lines} has left out. */
    default List<String> lastSkipped() {
        return List.of();
    }

    /** Tells whether the columns have names, as far as is known so far. */
    boolean hasHeader(Header finder);

    /** Settles the layout, before any rows are asked for. */
    Layout layout(Header finder);

    /**
     * Returns the next rows, or null at the end of the file. Later ones are read ahead, so every call must have the same
     * arguments.
     *
     * @param width the number of a record's fields
     */
    @Nullable
    Section next(Section.Reader reader, int width) throws IOException;

    /** Returns how far the reading has come, such as " (40%)", or nothing if the size is unknown. */
    String shareRead();
}
