package dev.windlass.files.folders;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads folders' names of the form {@code COLUMN=VALUE}, as Hive, Spark, DuckDB and pyarrow write them. */
final class FolderNames {
    private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

    private FolderNames() {}

    /**
     * Returns the columns that the folders above a file give it. It looks at all of those, on each of the file's absolute paths, so
     * the result is the same however the file is named. If a name repeats, the earlier path wins, and then the nearest folder.
     */
    static List<Part.Column> columnsOf(List<Path> pathsOfFile) {
        Map<String, Part.Column> columns = new LinkedHashMap<>();
        pathsOfFile.reversed().forEach(path -> addColumns(path, columns));
        return List.copyOf(columns.values());
    }

    private static void addColumns(Path absoluteFile, Map<String, Part.Column> columns) {
        for (int depth = 0; depth < absoluteFile.getNameCount() - 1; depth++) {
            String[] sides = absoluteFile.getName(depth).toString().split("=", 2);
            if (sides.length == 2 && !sides[0].isEmpty()) {
                String name = unescaped(sides[0]);
                columns.put(name, new Part.Column(name, sides[1].equals(NULL) ? "" : unescaped(sides[1])));
            }
        }
    }

    /** Decodes the %XX escapes in a folder's name. A plus, and any other percent sign, stands for itself. */
    static String unescaped(String text) {
        return URLDecoder.decode(text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
    }
}
