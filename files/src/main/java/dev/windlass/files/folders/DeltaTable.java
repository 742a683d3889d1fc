package dev.windlass.files.folders;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The latest version of a Delta Lake table. A table that cannot be read just by reading its files' rows, such as one with deletion
 * vectors, is refused.
 *
 * @param files the absolute path of each data file, with the values of the columns by which the table is partitioned
 */
record DeltaTable(Path root, Map<Path, List<Part.Column>> files) {
    static final String EXPORT = "Export its rows to a new folder as plain Parquet, as Spark's df.write.parquet does";

    private static final String LOG = "_delta_log";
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

    static DeltaTable read(Path root) throws IOException {
        Replay replay = new Replay();
        DeltaLog.forEachAction(root.resolve(LOG), replay::apply);
        requireReadable(replay.protocol, replay.metadata);
        Map<Path, List<Part.Column>> files = new HashMap<>();
        replay.live.forEach((file, columns) -> {
            if (!file.deletionVector.isEmpty()) {
                throw unreadable("marks deleted rows in deletion vectors", "Run REORG TABLE with APPLY (PURGE). Or: ");
            }
            files.put(locate(root, file.path), columns);
        });
        return new DeltaTable(root, files);
    }

    /**
     * Identifies a data file by its path and its deletion vector, since a commit may add it with a new vector and remove it with the
     * old one, in either order.
     */
    private record File(String path, String deletionVector) {
        static File of(JsonNode action) {
            JsonNode vector = action.path("deletionVector");
            return new File(
                    FolderNames.unescaped(action.required("path").asString()),
                    vector.isObject()
                            ? vector.path("pathOrInlineDv").asString("") + "@"
                                    + vector.path("offset").asInt(0)
                            : "");
        }
    }

    private static final class Replay {
        final Map<File, List<Part.Column>> live = new HashMap<>();
        JsonNode protocol = MissingNode.getInstance();
        JsonNode metadata = MissingNode.getInstance();

        void apply(String name, JsonNode action) {
            switch (name) {
                case "add" -> live.put(File.of(action), columnsOf(action));
                case "remove" -> live.remove(File.of(action));
                case "protocol" -> protocol = action;
                case "metaData" -> metadata = action;
                default -> {}
            }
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

    private static Path locate(Path root, String path) {
        if (path.matches("(?s)[a-z][a-z0-9]*:/.*") && !path.startsWith("file:")) {
            throw unreadable("has files on another system, such as " + Excerpts.quote(path), "");
        }
        return root.resolve(path.replaceFirst("^file:(//(?=/))?", "")).normalize();
    }

    static CommandFailure unreadable(String cause, String otherRemedy) {
        return new CommandFailure("this Delta table " + cause + ", so it cannot be read. " + otherRemedy + EXPORT);
    }
}
