package dev.windlass.files.folders;

import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemLoopException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expands a command's files and folders into the files that hold rows. A Delta table keeps files of deleted rows beside the live
 * ones, so each file is checked against the table that it lies in, even if a pattern such as {@code table/*.parquet} has named it.
 */
public final class Parts {
    private static final String STANDARD_INPUT = "-";

    /** Matches the names of files in a folder that hold no rows: notes, descriptions, checksums, copies and unfinished files. */
    private static final Pattern NO_TABLE = Pattern.compile(
            "(readme|license|schema|metadata)(\\.(txt|json))?|.*manifest(\\.(txt|json))?|.*~"
                    + "|.*\\.(md|rst|html?|pdf|ya?ml|toml|xml|sql|py|ipynb|sh|crc|md5|sha[0-9]*|bak|orig|tmp|inprogress|_copying_)",
            Pattern.CASE_INSENSITIVE);

    private final List<Part> found = new ArrayList<>();

    /** For each folder that was asked about, the Delta table that it belongs to. */
    private final Map<Path, Optional<DeltaTable>> tables = new HashMap<>();

    private final Set<Path> beingListed = new HashSet<>();
    private final List<String> leftOut = new ArrayList<>();

    private Parts() {}

    /**
     * Returns the files in the order of their names.
     *
     * @param told is told of named files that are left out
     * @throws CommandFailure if it cannot be known which files hold a table's rows
     */
    public static List<Part> of(List<String> named, Consumer<String> told) {
        Parts parts = new Parts();
        named.forEach(parts::add);
        if (!parts.leftOut.isEmpty()) {
            String what = "%s%s: the log of its Delta table does not list it, so its rows were deleted or moved"
                    .formatted(
                            parts.leftOut.getFirst(),
                            parts.leftOut.size() == 1 ? "" : " and " + (parts.leftOut.size() - 1) + " more");
            if (parts.found.isEmpty()) {
                throw new CommandFailure(what + ". Name the table's folder");
            }
            told.accept("Leaving out " + what);
        }
        return parts.found.stream().sorted(Comparator.comparing(Part::file)).toList();
    }

    private void add(String named) {
        Path path = Path.of(named);
        try {
            if (named.equals(STANDARD_INPUT) || named.isEmpty()) {
                found.add(Part.alone(named));
            } else if (Files.isDirectory(path)) {
                int before = found.size();
                addFolder(path, named);
                if (found.size() == before) {
                    throw new CommandFailure(
                            "the folder has no files with rows. Names that start with . or _ hold none");
                }
            } else {
                addFile(path, named);
            }
        } catch (CommandFailure e) {
            throw new CommandFailure(named + ": " + e.getMessage(), e);
        } catch (IOException | UncheckedIOException e) {
            throw new CommandFailure("cannot read " + named + ": " + e, e);
        }
    }

    private void addFile(Path path, String named) throws IOException {
        Path file = absolute(path);
        Optional<DeltaTable> table =
                named.endsWith(".parquet") && Files.exists(file) ? tableOf(file.getParent()) : Optional.empty();
        List<Part.Column> columns = table.isPresent() ? table.get().files().get(file) : FolderNames.columnsOf(file);
        if (columns == null) {
            leftOut.add(named);
        } else {
            found.add(new Part(named, null, columns));
        }
    }

    private void addFolder(Path folder, String named) throws IOException {
        Optional<DeltaTable> table = tableOf(absolute(folder));
        if (table.isPresent()) {
            addFilesOf(table.get(), folder, named);
            return;
        }
        Path real = folder.toRealPath();
        if (!beingListed.add(real)) {
            throw new FileSystemLoopException(folder.toString());
        }
        for (Path entry : entriesOf(folder)) {
            if (Files.isDirectory(entry)) {
                addFolder(entry, named);
            } else if (NO_TABLE.matcher(String.valueOf(entry.getFileName())).matches()) {
                throw new CommandFailure(
                        entry + " is not named as a file of rows is, and its words could pass for links."
                                + " Move it, start its name with _, or name the table's files with a pattern");
            } else {
                found.add(new Part(entry.toString(), named, FolderNames.columnsOf(absolute(entry))));
            }
        }
        beingListed.remove(real);
    }

    private static List<Path> entriesOf(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.filter(entry -> !isHidden(entry)).toList();
        }
    }

    /**
     * Adds a Delta table's files within a folder. If that is the table's root, it includes files that the table lists elsewhere, as
     * a shallow clone does.
     */
    private void addFilesOf(DeltaTable table, Path folder, String named) {
        Path start = absolute(folder);
        table.files().forEach((file, columns) -> {
            if (start.equals(table.root()) || file.startsWith(start)) {
                Path shown = file.startsWith(start) ? folder.resolve(start.relativize(file)) : file;
                if (!Files.isRegularFile(shown)) {
                    throw new CommandFailure("the log of this Delta table lists " + shown + ", which is missing");
                }
                found.add(new Part(shown.toString(), named, columns));
            }
        });
    }

    /**
     * Returns the Delta table that a folder belongs to, if any. A hidden folder, such as that of a table's changes, is no part of
     * the table around it.
     */
    private Optional<DeltaTable> tableOf(@Nullable Path folder) throws IOException {
        if (folder == null) {
            return Optional.empty();
        }
        Optional<DeltaTable> table = tables.get(folder);
        if (table == null) {
            if (DeltaTable.isAt(folder)) {
                table = Optional.of(DeltaTable.read(folder));
            } else {
                refuseOtherTables(folder);
                boolean isApart = isHidden(folder)
                        && !String.valueOf(folder.getFileName()).contains("=");
                table = isApart ? Optional.empty() : tableOf(folder.getParent());
            }
            tables.put(folder, table);
        }
        return table;
    }

    private static void refuseOtherTables(Path folder) throws IOException {
        refuseIf(has(folder.resolve("metadata"), "*.metadata.json*"), "an Iceberg", folder);
        refuseIf(Files.isDirectory(folder.resolve(".hoodie")), "a Hudi", folder);
        refuseIf(
                has(folder.resolve("snapshot"), "snapshot-*") && Files.isDirectory(folder.resolve("manifest")),
                "a Paimon",
                folder);
    }

    private static boolean has(Path folder, String glob) throws IOException {
        if (!Files.isDirectory(folder) || !Files.isReadable(folder)) {
            return false;
        }
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder, glob)) {
            return entries.iterator().hasNext();
        }
    }

    private static void refuseIf(boolean isOne, String format, Path folder) {
        if (isOne) {
            throw new CommandFailure("%s is %s table, whose files may also hold deleted rows. %s"
                    .formatted(folder, format, DeltaTable.EXPORT));
        }
    }

    private static boolean isHidden(Path path) {
        String name = String.valueOf(path.getFileName());
        return name.startsWith(".") || name.startsWith("_");
    }

    private static Path absolute(Path path) {
        return path.toAbsolutePath().normalize();
    }
}
