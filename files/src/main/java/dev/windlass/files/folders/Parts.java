package dev.windlass.files.folders;

import static java.util.stream.Collectors.toMap;

import dev.windlass.files.export.ExportFolder;
import dev.windlass.files.parquet.ParquetFile;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expands a command's files and folders into the files that hold rows. A Delta table keeps files of deleted rows beside the live
 * ones, so each file is checked against the table that it lies in, even if a pattern such as {@code table/*.parquet} has named it,
 * or a symbolic link leads to it.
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

    private final RealPaths real = new RealPaths();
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
        parts.leaveOutLogsAndChanges();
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
                addFile(path, named, null);
            }
        } catch (CommandFailure e) {
            throw new CommandFailure(named + ": " + e.getMessage(), e);
        } catch (IOException | UncheckedIOException e) {
            throw new CommandFailure("cannot read " + named + ": " + e, e);
        }
    }

    private void addFile(Path path, String shown, @Nullable String namedFolder) throws IOException {
        boolean isRegular = Files.isRegularFile(path);
        List<Path> paths =
                isRegular ? List.of(absolute(path), real.ofEntry(path), path.toRealPath()) : List.of(absolute(path));
        Optional<DeltaTable> table = tableOfAny(isRegular && isParquet(path) ? foldersOf(paths) : List.of());
        if (table.isEmpty()) {
            found.add(new Part(shown, namedFolder, FolderNames.columnsOf(paths)));
            return;
        }
        paths.stream()
                .map(table.get().files()::get)
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresentOrElse(
                        data -> found.add(new Part(shown, namedFolder, data.columns())), () -> leftOut.add(shown));
    }

    /** A table's files need no suffix, and one that is still being written has no content to go by. */
    private static boolean isParquet(Path file) throws IOException {
        return file.toString().endsWith(".parquet") || (Files.isReadable(file) && ParquetFile.isAt(file));
    }

    private static List<Path> foldersOf(List<Path> files) {
        return files.stream().map(Path::getParent).filter(Objects::nonNull).toList();
    }

    private void addFolder(Path folder, String named) throws IOException {
        if (new ExportFolder(folder).isExport() && Files.isDirectory(folder.resolve("links"))) {
            throw new CommandFailure("%s is an export of a cluster, which only ingest loads whole. Its links are in %s"
                    .formatted(folder, folder.resolve("links")));
        }
        Path realFolder = real.ofFolder(folder);
        Optional<DeltaTable> table = tableOfAny(List.of(absolute(folder), realFolder));
        if (table.isPresent()) {
            addFilesOf(table.get(), folder, named);
            return;
        }
        if (!beingListed.add(realFolder)) {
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
                addFile(entry, entry.toString(), named);
            }
        }
        beingListed.remove(realFolder);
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
        Path start = real.ofFolder(folder);
        table.files().forEach((realFile, data) -> {
            Path file = data.listed().startsWith(start) ? data.listed() : realFile;
            if (start.equals(table.root()) || file.startsWith(start)) {
                Path shown = file.startsWith(start) ? folder.resolve(start.relativize(file)) : file;
                if (!Files.isRegularFile(shown)) {
                    throw new CommandFailure("the log of this Delta table lists " + shown + ", which is missing");
                }
                found.add(new Part(shown.toString(), named, data.columns()));
            }
        });
    }

    /** A table's log and changes may be read by themselves. Beside its rows, a pattern has named them by accident. */
    private void leaveOutLogsAndChanges() {
        List<DeltaTable> read = tables.values().stream()
                .flatMap(Optional::stream)
                .collect(toMap(DeltaTable::root, table -> table, (first, _) -> first))
                .values()
                .stream()
                .toList();
        found.removeIf(part ->
                read.stream().anyMatch(table -> table.keepsBesideItsRows(real.ofEntry(Path.of(part.file()))))
                        && leftOut.add(part.file()));
    }

    private Optional<DeltaTable> tableOfAny(List<Path> pathsOfFolder) throws IOException {
        for (Path folder : pathsOfFolder) {
            Optional<DeltaTable> table = tableOf(folder);
            if (table.isPresent()) {
                return table;
            }
        }
        return Optional.empty();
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
                table = Optional.of(DeltaTable.read(real.ofFolder(folder), real));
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

    /** Returns a path with the names by which it was reached. Only the system can tell where {@code ..} leads after a link. */
    private Path absolute(Path path) {
        Path whole = path.toAbsolutePath();
        Path plain = whole.normalize();
        return real.ofEntry(plain).equals(real.ofEntry(whole)) ? plain : real.ofEntry(whole);
    }
}
