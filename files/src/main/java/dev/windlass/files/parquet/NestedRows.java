package dev.windlass.files.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.FieldAccessor;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads a Parquet file's rows as JSON objects, with every plain value as text. */
public final class NestedRows {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    private NestedRows() {}

    /** Reads only some fields, each named as {@code column.field}, and leaves out those that the file lacks. */
    public static void forEach(Path path, Set<String> fields, Consumer<JsonNode> consumer) throws IOException {
        try (HardwoodContext context = HadoopLz4.newContext();
                ParquetFileReader file =
                        ParquetFile.explained(() -> ParquetFileReader.open(InputFile.of(path), context))) {
            try (RowReader rows = ParquetFile.explained(() -> readerOf(path, file, fields))) {
                while (ParquetFile.explained(rows::hasNext)) {
                    consumer.accept(ParquetFile.explained(() -> {
                        rows.next();
                        return asJson(rows);
                    }));
                }
            }
        }
    }

    private static RowReader readerOf(Path path, ParquetFileReader file, Set<String> fields) throws IOException {
        Set<String> present = new LinkedHashSet<>();
        for (ColumnSchema column : file.getFileSchema().getColumns()) {
            List<String> names = column.fieldPath().elements();
            String field = names.size() < 2 ? "" : names.get(0) + "." + names.get(1);
            if (fields.contains(field)) {
                PageSizes.check(path, file, column.columnIndex());
                present.add(field);
            }
        }
        return file.buildRowReader()
                .projection(ColumnProjection.columns(present.toArray(String[]::new)))
                .build();
    }

    private static JsonNode asJson(@Nullable Object value) {
        return switch (value) {
            case null -> JSON.nullNode();
            case FieldAccessor struct -> {
                ObjectNode object = JSON.objectNode();
                for (int field = 0; field < struct.getFieldCount(); field++) {
                    String name = struct.getFieldName(field);
                    object.set(name, asJson(struct.getValue(name)));
                }
                yield object;
            }
            case PqMap map -> {
                ObjectNode object = JSON.objectNode();
                map.getEntries().forEach(entry -> object.set(entry.getStringKey(), asJson(entry.getValue())));
                yield object;
            }
            case PqList list -> {
                ArrayNode array = JSON.arrayNode();
                list.values().forEach(element -> array.add(asJson(element)));
                yield array;
            }
            default -> JSON.stringNode(value.toString());
        };
    }
}
