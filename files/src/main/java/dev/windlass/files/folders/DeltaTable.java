package dev.windlass.files.folders;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The latest version of a Delta Lake table. A table that cannot be read just by reading its files' rows, such as one with deletion
 * vectors, is refused.
 *
 * @param files the data files, by their {@linkplain RealPaths#ofEntry real paths}
 */
record DeltaTable(Path root, Map<Path, DataFile> files) {
    /** A file's absolute path as the log has it, and its values of the columns by which the table is partitioned. */
    record DataFile(Path listed, List<Part.Column> columns) {}

    static final String EXPORT = "Export its rows to a new folder as plain Parquet, as Spark's df.write.parquet does";

    private static final String LOG = "_delta_log";
    private static final String CHANGES = "_change_data";
    private static final int LATEST_READER_VERSION = 3;

    /**
     * The table features that need no refusal by name: each either does not affect the files' rows, or is detected where the table
     * really uses it.
     */
    private static final Set<String> KNOWN_FEATURES = Set.of(
            "columnMapping",
            "deletionVectors",
            "timestampNtz",
            "typeWidening",
            "typeWidening-preview",
            "v2Checkpoint",
            "vacuumProtocolCheck",
            "variantType",
            "variantType-preview");

    static boolean isAt(Path folder) {
        return Files.isDirectory(folder.resolve(LOG));
    }

    /** Tells whether a file holds this table's log or its feed of changes, and so none of its present rows. */
    boolean keepsBesideItsRows(Path realFile) {
        return realFile.startsWith(root.resolve(LOG)) || realFile.startsWith(root.resolve(CHANGES));
    }

    static DeltaTable read(Path root, RealPaths real) throws IOException {
        Replay replay = new Replay(root, real);
        DeltaLog.forEachAction(root.resolve(LOG), replay::apply);
        requireReadable(replay.protocol, replay.metadata);
        PartitionValues values = new PartitionValues(replay.metadata);
        Map<Path, DataFile> files = new HashMap<>();
        replay.live.forEach((file, added) -> {
            if (!file.deletionVector.isEmpty()) {
                throw unreadable("marks deleted rows in deletion vectors", "Run REORG TABLE with APPLY (PURGE). Or: ");
            }
            Path listed = locate(root, added.path)
                    .orElseThrow(
                            () -> unreadable("has files on another system, such as " + Excerpts.quote(added.path), ""));
            files.put(
                    real.ofEntry(listed),
                    new DataFile(
                            listed, added.columns.stream().map(values::typed).toList()));
        });
        return new DeltaTable(root, files);
    }

    /**
     * Identifies a data file by where it lies and by its deletion vector, since a commit may add it with a new vector and remove it
     * with the old one, in either order. Two actions may spell one file's path differently.
     */
    private record File(String place, String deletionVector) {}

    private record Added(String path, List<Part.Column> columns) {}

    private static final class Replay {
        final Map<File, Added> live = new HashMap<>();
        JsonNode protocol = MissingNode.getInstance();
        JsonNode metadata = MissingNode.getInstance();

        private final Path root;
        private final RealPaths real;

        Replay(Path root, RealPaths real) {
            this.root = root;
            this.real = real;
        }

        void apply(String name, JsonNode action) {
            switch (name) {
                case "add" -> live.put(fileOf(action), new Added(pathOf(action), columnsOf(action)));
                case "remove" -> live.remove(fileOf(action));
                case "protocol" -> protocol = action;
                case "metaData" -> metadata = action;
                default -> {}
            }
        }

        private File fileOf(JsonNode action) {
            JsonNode vector = action.path("deletionVector");
            String path = pathOf(action);
            return new File(
                    locate(root, path).map(real::ofEntry).map(Path::toString).orElse(path),
                    vector.isObject()
                            ? vector.path("pathOrInlineDv").asString("") + "@"
                                    + vector.path("offset").asInt(0)
                            : "");
        }

        private static String pathOf(JsonNode action) {
            return FolderNames.unescaped(action.required("path").asString());
        }

        private static List<Part.Column> columnsOf(JsonNode add) {
            return add.path("partitionValues").properties().stream()
                    .sorted(Map.Entry.comparingByKey())
                    .map(column -> new Part.Column(
                            column.getKey(),
                            column.getValue().isNull() ? "" : column.getValue().asString()))
                    .toList();
        }
    }

    private static void requireReadable(JsonNode protocol, JsonNode metadata) {
        if (protocol.isMissingNode() || metadata.isMissingNode()) {
            throw unreadable("has a log that does not describe it", "");
        }
        if (protocol.path("minReaderVersion").asInt(1) > LATEST_READER_VERSION) {
            throw unreadable("needs a newer reader", "");
        }
        for (JsonNode feature : protocol.path("readerFeatures")) {
            if (!KNOWN_FEATURES.contains(feature.asString())) {
                throw unreadable("needs the feature " + Excerpts.quote(feature.asString()), "");
            }
        }
        JsonNode mapping = metadata.path("configuration").path("delta.columnMapping.mode");
        if (mapping.isString() && !mapping.asString().equalsIgnoreCase("none")) {
            throw unreadable("has other names for its columns than its files have (column mapping)", "");
        }
    }

    /** Returns the absolute path of a file that the log names, unless that lies on another system. */
    private static Optional<Path> locate(Path root, String path) {
        String local = path.replaceFirst("(?i)^file:(//(localhost)?(?=/))?", "");
        return local.matches("(?is)[a-z][a-z0-9]*:/.*|//.*")
                ? Optional.empty()
                : Optional.of(root.resolve(local).normalize());
    }

    static CommandFailure unreadable(String cause, String otherRemedy) {
        return new CommandFailure("this Delta table " + cause + ", so it cannot be read. " + otherRemedy + EXPORT);
    }
}
