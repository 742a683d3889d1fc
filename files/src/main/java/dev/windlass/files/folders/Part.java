package dev.windlass.files.folders;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One file to read.
 *
 * @param file its path, or - for standard input
 * @param folder the folder that was named in its place, if one was
 * @param columns those that have one value for the whole file, and so are not stored in it
 */
public record Part(String file, @Nullable String folder, List<Column> columns) {
    /** A column's name, and its value for the whole file. A null in the table is given as an empty value. */
    public record Column(String name, String value) {}

    public static Part alone(String file) {
        return new Part(file, null, List.of());
    }

    public List<String> names() {
        return columns.stream().map(Column::name).toList();
    }

    public List<String> values() {
        return columns.stream().map(Column::value).toList();
    }

    public Part without(Predicate<String> name) {
        return new Part(
                file,
                folder,
                columns.stream().filter(column -> !name.test(column.name)).toList());
    }
}
