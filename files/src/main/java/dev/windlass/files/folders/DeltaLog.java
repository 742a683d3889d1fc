package dev.windlass.files.folders;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.windlass.files.parquet.NestedRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** Reads a Delta table's log: its latest whole checkpoint, if it has one, and every commit since. */
final class DeltaLog {
    private static final int VERSION_DIGITS = 20;

    /** Matches the name of a checkpoint file. It may have a part number and the count of parts, or a UUID. */
    private static final Pattern CHECKPOINT = Pattern.compile(
            "00([0-9]{18})\\.checkpoint(?:\\.[0-9]{10}\\.0([0-9]{9})|\\.[-\\p{XDigit}]{36})?\\.(?:parquet|json)");

    private static final Pattern ANY_VERSION = Pattern.compile("00([0-9]{18})\\.(json|checkpoint\\..*)");

    /**
     * The fields to read from a checkpoint. Statistics take most of one, and are not needed. Nor are its removed files, which belong
     * to no version.
     */
    private static final Set<String> FIELDS = Set.of(
            "add.path",
            "add.partitionValues",
            "add.deletionVector",
            "metaData.id",
            "metaData.schemaString",
            "metaData.configuration",
            "protocol.minReaderVersion",
            "protocol.readerFeatures",
            "sidecar.path");

    private record Checkpoint(long version, int parts) {}

    private DeltaLog() {}

    /** Passes each action of the log to a consumer, in the order in which they apply, as its name, such as {@code add}, and its fields. */
    static void forEachAction(Path log, BiConsumer<String, JsonNode> consumer) throws IOException {
        List<String> names;
        try (Stream<Path> files = Files.list(log)) {
            names = files.map(file -> String.valueOf(file.getFileName())).toList();
        }
        try {
            long next = 0;
            Optional<Map.Entry<Checkpoint, List<String>>> checkpoint = latestCheckpoint(names);
            if (checkpoint.isPresent()) {
                for (String part : checkpoint.get().getValue()) {
                    readCheckpoint(log.resolve(part), consumer);
                }
                next = checkpoint.get().getKey().version + 1;
            }
            long latest = latestVersion(names);
            for (; next <= latest; next++) {
                readCommit(log, next, consumer);
            }
        } catch (JacksonException e) {
            throw DeltaTable.unreadable("has a damaged log (" + e.getOriginalMessage() + ")", "");
        }
    }

    private static long latestVersion(List<String> names) {
        return names.stream()
                .map(ANY_VERSION::matcher)
                .filter(Matcher::matches)
                .mapToLong(name -> Long.parseLong(name.group(1)))
                .max()
                .orElse(-1);
    }

    private static Optional<Map.Entry<Checkpoint, List<String>>> latestCheckpoint(List<String> names) {
        return names.stream()
                .map(CHECKPOINT::matcher)
                .filter(Matcher::matches)
                .collect(groupingBy(
                        name -> new Checkpoint(
                                Long.parseLong(name.group(1)),
                                name.group(2) == null ? 1 : Integer.parseInt(name.group(2))),
                        mapping(Matcher::group, toList())))
                .entrySet()
                .stream()
                .filter(each -> each.getValue().size() >= each.getKey().parts)
                .max(Comparator.comparingLong(each -> each.getKey().version));
    }

    private static void readCommit(Path log, long version, BiConsumer<String, JsonNode> consumer) throws IOException {
        Path file = log.resolve(StringUtils.leftPad(Long.toString(version), VERSION_DIGITS, '0') + ".json");
        if (!Files.exists(file)) {
            throw DeltaTable.unreadable("lacks " + file.getFileName() + " in its log, and has no later checkpoint", "");
        }
        readLines(file, line -> hand(line, consumer));
    }

    /**
     * Reads a checkpoint's actions, including those in its <em>sidecars</em>, the further files in which it may keep its list of
     * data files.
     */
    private static void readCheckpoint(Path file, BiConsumer<String, JsonNode> consumer) throws IOException {
        List<String> sidecars = new ArrayList<>();
        Consumer<JsonNode> reader = row -> {
            if (row.path("sidecar").isObject()) {
                sidecars.add(FolderNames.unescaped(
                        row.path("sidecar").required("path").asString()));
            }
            hand(row, consumer);
        };
        if (file.toString().endsWith(".json")) {
            readLines(file, reader);
        } else {
            NestedRows.forEach(file, FIELDS, reader);
        }
        for (String sidecar : sidecars) {
            Path further = file.resolveSibling("_sidecars").resolve(sidecar.substring(sidecar.lastIndexOf('/') + 1));
            NestedRows.forEach(further, FIELDS, row -> hand(row, consumer));
        }
    }

    private static void readLines(Path file, Consumer<JsonNode> consumer) throws IOException {
        try (MappingIterator<JsonNode> lines =
                JsonMapper.shared().readerFor(JsonNode.class).readValues(file)) {
            while (lines.hasNextValue()) {
                consumer.accept(lines.nextValue());
            }
        }
    }

    private static void hand(JsonNode line, BiConsumer<String, JsonNode> consumer) {
        line.forEachEntry((name, action) -> {
            if (action.isObject()) {
                consumer.accept(name, action);
            }
        });
    }
}
